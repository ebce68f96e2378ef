package statemachine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxSerialNumberBytes is the limit of RFC 5280.
	maxSerialNumberBytes = 20
	// ownerHolderPrefix precedes Study.owner in the holder of the owner's certificates.
	ownerHolderPrefix = "researcher/"
	// registrarHolderPrefix precedes the actor of a redeemed enrollment code in the holder of its certificates.
	registrarHolderPrefix = "registrar/"
)

// credentialRegistry is what the ledger knows of client certificates. A published head's registry is immutable.
//
// Certificates are issued offline, so the ledger cannot know all of a holder's.
// After a revocation by name it therefore admits only those registered since.
type credentialRegistry struct {
	// revoked maps a serial number to its holder.
	revoked map[string]string
	// registered holds the known certificates that are not revoked, by serial number.
	registered map[string]*fedfencev1.Credential
	// nameRevocationCounts is by holder.
	nameRevocationCounts map[string]uint32
}

func validateSerialNumber(serial []byte) error {
	if len(serial) == 0 || len(serial) > maxSerialNumberBytes || serial[0] == 0 {
		return fmt.Errorf("serial_number is %.40x, expected 1 to %d bytes without leading zeros", serial, maxSerialNumberBytes)
	}
	return nil
}

func validateRevokeCredential(revoke *fedfencev1.RevokeCredential) error {
	err := protocol.ValidateText("holder", revoke.GetHolder(), 1, maxActorBytes)
	if len(revoke.GetSerialNumber()) > 0 {
		err = errors.Join(err, validateSerialNumber(revoke.SerialNumber))
	}
	return err
}

func validateCredential(credential *fedfencev1.Credential) error {
	if credential.GetExpiryMs() <= 0 {
		return fmt.Errorf("credential has expiry_ms %d, expected a positive Unix time in milliseconds", credential.GetExpiryMs())
	}
	return errors.Join(validateSerialNumber(credential.SerialNumber), protocol.ValidateText("holder", credential.Holder, 1, maxActorBytes))
}

func (r *credentialRegistry) isRevoked(credential *fedfencev1.Credential) bool {
	serial := credential.SerialNumber
	return r.revoked[string(serial)] != "" || r.nameRevocationCounts[credential.Holder] > 0 && r.registered[string(serial)].GetHolder() != credential.Holder
}

func (r *credentialRegistry) countRevocations(holder string) int {
	count := int(r.nameRevocationCounts[holder])
	for _, other := range r.revoked {
		if other == holder {
			count++
		}
	}
	return count
}

// describeOwner returns the fields owner_revoked and owner_expiry_ms of the owner's studies.
func (r *credentialRegistry) describeOwner(owner string) (isRevoked bool, expiryMs int64) {
	holder := ownerHolderPrefix + owner
	for _, credential := range r.registered {
		if credential.Holder == holder {
			expiryMs = max(expiryMs, credential.ExpiryMs)
		}
	}
	return expiryMs == 0 && r.countRevocations(holder) > 0, expiryMs
}

// checkCredential accepts nil, which is the credential of patients' and nodes' commands.
func (h *head) checkCredential(credential *fedfencev1.Credential) *fedfencev1.Rejection {
	switch {
	case credential == nil:
	case h.credentials.isRevoked(credential):
		return newRejection(reasonCredentialRevoked, "the credential with serial number %x is revoked", credential.SerialNumber)
	case h.ClusterVersion >= QuotaClusterVersion && h.TimeMs > credential.ExpiryMs:
		return newRejection(reasonCredentialRevoked,
			"the credential with serial number %x expired at %d, and ledger time is %d", credential.SerialNumber, credential.ExpiryMs, h.TimeMs)
	}
	return nil
}

// CheckCredential returns the rejection that a command with credential would get for it now, or nil. It takes no lock.
func (l *Ledger) CheckCredential(credential *fedfencev1.Credential) *fedfencev1.Rejection {
	return l.getHead().checkCredential(credential)
}

// checkCodeIssuer orders the redemption of an enrollment code against the revocation of its registrar.
func (r rules) checkCodeIssuer(message *fedfencev1.Command) *fedfencev1.Rejection {
	if count := message.RegistrarRevocationCount; count != nil && int(*count) != r.credentials.countRevocations(registrarHolderPrefix+message.Actor) {
		return newRejection(reasonCodeCancelled, "code was cancelled by the revocation of its registrar's credential")
	}
	return nil
}

func (r rules) checkRegistration(credential *fedfencev1.Credential) *fedfencev1.Rejection {
	serial := string(credential.SerialNumber)
	if r.credentials.revoked[serial] != "" {
		return newRejection(reasonAlreadyExists, "the credential with serial number %x is revoked, which cannot be undone", serial)
	}
	if known := r.credentials.registered[serial]; known != nil && known.Holder != credential.Holder {
		return newRejection(reasonAlreadyExists, "serial number %x is registered for %q, not for %q", serial, known.Holder, credential.Holder)
	}
	return nil
}

// updateCredentials changes a copy of the registry, and then the studies of holder.
func (t *transaction) updateCredentials(holder string, update func(*credentialRegistry)) {
	t.credentials = &credentialRegistry{maps.Clone(t.credentials.revoked), maps.Clone(t.credentials.registered), maps.Clone(t.credentials.nameRevocationCounts)}
	update(t.credentials)
	for _, entry := range t.studies {
		if t.HasCredentialRegistry() && ownerHolderPrefix+entry.study.Owner == holder {
			t.updateStudy(entry.study.Id, func(study *fedfencev1.Study) {
				study.OwnerRevoked, study.OwnerExpiryMs = t.credentials.describeOwner(study.Owner)
			})
		}
	}
}

func (t *transaction) registerCredential(credential *fedfencev1.Credential) {
	if t.credentials.registered[string(credential.SerialNumber)] != nil {
		return
	}
	t.setMessage(schema.RegistrationTable.NewKey().AddBytes(credential.SerialNumber), credential)
	t.updateCredentials(credential.Holder, func(r *credentialRegistry) { r.registered[string(credential.SerialNumber)] = credential })
}

func (t *transaction) revokeCredential(revoke *fedfencev1.RevokeCredential) {
	holder := revoke.Holder
	if known := t.credentials.registered[string(revoke.SerialNumber)]; known != nil {
		holder = known.Holder
	}
	t.updateCredentials(holder, func(r *credentialRegistry) {
		revokeSerialNumber := func(serial []byte) {
			r.revoked[string(serial)] = holder
			delete(r.registered, string(serial))
			t.setRow(schema.CredentialTable.NewKey().AddBytes(serial), []byte(holder))
			t.deleteRow(schema.RegistrationTable.NewKey().AddBytes(serial))
		}
		if len(revoke.SerialNumber) > 0 {
			revokeSerialNumber(revoke.SerialNumber)
			return
		}
		for _, credential := range r.registered {
			if credential.Holder == holder {
				revokeSerialNumber(credential.SerialNumber)
			}
		}
		r.nameRevocationCounts[holder]++
		t.setRow(schema.RevokedHolderTable.NewKey().AddBytes([]byte(holder)), binary.BigEndian.AppendUint32(nil, r.nameRevocationCounts[holder]))
	})
}

func loadCredentials(reader pebble.Reader) (*credentialRegistry, error) {
	r := &credentialRegistry{make(map[string]string), make(map[string]*fedfencev1.Credential), make(map[string]uint32)}
	return r, errors.Join(
		schema.ScanPrefix(reader, schema.CredentialTable.NewKey(), func(k schema.Key, value []byte) error {
			r.revoked[string(k[1:])] = string(value)
			return nil
		}),
		schema.ScanPrefix(reader, schema.RegistrationTable.NewKey(), func(k schema.Key, value []byte) error {
			credential := new(fedfencev1.Credential)
			r.registered[string(k[1:])] = credential
			return schema.ParseMessage(schema.RegistrationTable, value, credential)
		}),
		schema.ScanPrefix(reader, schema.RevokedHolderTable.NewKey(), func(k schema.Key, value []byte) error {
			if len(value) != 4 {
				return schema.NewMalformedRowError(schema.RevokedHolderTable)
			}
			r.nameRevocationCounts[string(k[1:])] = binary.BigEndian.Uint32(value)
			return nil
		}))
}

// IsCredentialRevoked reports whether the certificate is revoked, by serial number or by name.
func (l *Ledger) IsCredentialRevoked(credential *fedfencev1.Credential) bool {
	return l.getHead().credentials.isRevoked(credential)
}

// CountRevocations returns a number that grows with each revocation of a credential of holder.
func (l *Ledger) CountRevocations(holder string) int {
	return l.getHead().credentials.countRevocations(holder)
}

// CountAuditorRevocations is the sum of CountRevocations over all auditors and witnesses, who read the archive keys in the records.
func (l *Ledger) CountAuditorRevocations() (count uint32) {
	readsRecords := func(holder string) bool {
		return strings.HasPrefix(holder, "auditor/") || strings.HasPrefix(holder, "witness/")
	}
	r := l.getHead().credentials
	for holder, nameCount := range r.nameRevocationCounts {
		if readsRecords(holder) {
			count += nameCount
		}
	}
	for _, holder := range r.revoked {
		if readsRecords(holder) {
			count++
		}
	}
	return count
}

// ListRevokedCredentials returns one page of the revoked serial numbers and holders, each in ascending order.
func (l *Ledger) ListRevokedCredentials(firstSerialNumber []byte, pageLength int) *fedfencev1.ListRevokedCredentialsResponse {
	r, list := l.getHead().credentials, new(fedfencev1.ListRevokedCredentialsResponse)
	for _, serial := range slices.Sorted(maps.Keys(r.revoked)) {
		if len(list.SerialNumbers) == pageLength {
			list.NextSerialNumber = []byte(serial)
			return list
		} else if serial >= string(firstSerialNumber) {
			list.SerialNumbers = append(list.SerialNumbers, []byte(serial))
		}
	}
	holders := make(map[string]*fedfencev1.RevokedHolder)
	for _, name := range slices.Sorted(maps.Keys(r.nameRevocationCounts)) {
		holders[name] = &fedfencev1.RevokedHolder{Holder: name}
		list.Holders = append(list.Holders, holders[name])
	}
	for _, serial := range slices.Sorted(maps.Keys(r.registered)) {
		if holder := holders[r.registered[serial].Holder]; holder != nil {
			holder.ValidSerialNumbers = append(holder.ValidSerialNumbers, []byte(serial))
		}
	}
	return list
}
