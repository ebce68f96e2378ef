package protocol

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// MaxDeviceKeyCount is the number of devices that one mandate can name.
	MaxDeviceKeyCount = 8
	// MaxPayloadSize bounds the size of every valid patient payload.
	MaxPayloadSize = 8 << 10
	// AllStudies is the study ID of a revocation that ends all of a patient's mandates.
	AllStudies uint32 = 0
)

// Header begins every payload that a patient signs.
type Header struct {
	// Cluster is the exchange ID if NamesExchange is true of the payload.
	Cluster ClusterID
	// Nonce is random. It makes the write ID unique, and the payload unguessable from its hash.
	Nonce   ID
	Patient PatientID
	// KeyGeneration is 1 after enrollment, and grows with each key rotation.
	KeyGeneration uint32
}

// Payload is a *Grant, a *Revocation, a *NamedRevocation, a *KeyAuthorization, a *DeviceLink, a *DeviceRemoval or an *AuditRequest.
type Payload interface {
	GetHeader() Header
	// Marshal returns the bytes to sign, or an error that names an invalid field.
	Marshal() ([]byte, error)
}

// GetHeader implements Payload for the types that embed a Header.
func (h Header) GetHeader() Header { return h }

func (h Header) startPayload(tag string) []byte {
	out := append(startSigned(tag, h.Cluster), h.Nonce[:]...)
	out = append(out, h.Patient[:]...)
	return bigEndian.AppendUint32(out, h.KeyGeneration)
}

// Grant creates a mandate and supersedes the patient's previous one for the study.
type Grant struct {
	Header
	// Validity selects format 3. The zero value selects an earlier format.
	Validity Validity
	Study    uint32
	// PreviousPosition is the position of the patient's latest grant or
	// revocation that affects Study, or 0 if there is none.
	PreviousPosition uint64
	// TermsHash is that of the terms document that the patient read. The zero
	// value covers only studies from cluster version 1.
	TermsHash Hash
	// Scope must permit the scope of those terms, or the mandate covers no round.
	Scope Scope
	// ExpiryMs is ledger time in Unix milliseconds.
	ExpiryMs   int64
	DeviceKeys []PublicKey
}

// NamesDevice reports whether key is one of the grant's device keys.
func (g *Grant) NamesDevice(key PublicKey) bool {
	return slices.ContainsFunc(g.DeviceKeys, func(named PublicKey) bool { return bytes.Equal(named, key) })
}

// HasTermsHash reports whether the grant signs a terms document.
func (g *Grant) HasTermsHash() bool { return g.TermsHash != Hash{} }

func (g *Grant) validateGrant() error {
	if g.Study == AllStudies {
		return errors.New("grant names study 0: study IDs begin at 1")
	}
	if g.ExpiryMs <= 0 {
		return fmt.Errorf("grant has expiry %d, expected a positive Unix time in milliseconds", g.ExpiryMs)
	}
	if len(g.DeviceKeys) == 0 || len(g.DeviceKeys) > MaxDeviceKeyCount {
		return fmt.Errorf("grant has %d device keys, expected 1 to %d", len(g.DeviceKeys), MaxDeviceKeyCount)
	}
	for i, key := range g.DeviceKeys {
		if key.Algorithm() == 0 {
			return fmt.Errorf("device key %d: %w", i, errKeyFormat)
		}
	}
	return g.Scope.Validate()
}

// Marshal implements Payload.
func (g *Grant) Marshal() ([]byte, error) {
	if err := g.validateGrant(); err != nil {
		return nil, err
	}
	tag, termsHash := grantTag, g.TermsHash[:]
	if !g.HasTermsHash() && !g.Validity.IsSet() {
		tag, termsHash = scopeGrantTag, nil
	}
	out := g.startPayload(tag)
	if g.Validity.IsSet() {
		var err error
		if out, err = g.Validity.startPayload(g.Header, expiringGrantTag); err != nil {
			return nil, err
		}
	}
	out = bigEndian.AppendUint32(out, g.Study)
	out = bigEndian.AppendUint64(out, g.PreviousPosition)
	out = g.Scope.Append(append(out, termsHash...))
	out = bigEndian.AppendUint64(out, uint64(g.ExpiryMs))
	out = append(out, byte(len(g.DeviceKeys)))
	for _, key := range g.DeviceKeys {
		out = appendPrefixed(out, key)
	}
	return out, nil
}

func (g *Grant) readFields(in *cryptobyte.String, hasTermsHash bool) bool {
	var keyCount uint8
	if !in.ReadUint32(&g.Study) || !in.ReadUint64(&g.PreviousPosition) || hasTermsHash && !in.CopyBytes(g.TermsHash[:]) ||
		!readScope(in, &g.Scope) || !readInt64(in, &g.ExpiryMs) || !in.ReadUint8(&keyCount) {
		return false
	}
	g.DeviceKeys = make([]PublicKey, keyCount)
	for i := range g.DeviceKeys {
		if !readPrefixed(in, &g.DeviceKeys[i]) {
			return false
		}
	}
	return true
}

// Revocation ends the patient's mandate for one study, or for AllStudies.
// The patient's own has no precondition and no timestamp, so nothing can make it fail later.
type Revocation struct {
	Header
	Study uint32
	// GrantPosition, unless 0, selects a device revocation: it ends only the mandate
	// that was granted at this position, and one of that mandate's device keys signs it.
	GrantPosition uint64
}

// IsByDevice reports whether r is a device revocation.
func (r *Revocation) IsByDevice() bool { return r.GrantPosition != 0 }

// Marshal implements Payload.
func (r *Revocation) Marshal() ([]byte, error) {
	if !r.IsByDevice() {
		return bigEndian.AppendUint32(r.startPayload(revocationTag), r.Study), nil
	}
	if r.Study == AllStudies {
		return nil, errDeviceRevocation
	}
	return bigEndian.AppendUint64(bigEndian.AppendUint32(r.startPayload(deviceRevocationTag), r.Study), r.GrantPosition), nil
}

// AuditRequest authorizes reads of the patient's own audit.
type AuditRequest struct {
	Header
	// IssuedAtMs must be within AuditRequestLifetimeMs of ledger time.
	IssuedAtMs int64
}

// AuditRequestLifetimeMs bounds the time in which a captured AuditRequest can be replayed.
const AuditRequestLifetimeMs = 5 * 60 * 1000

// Marshal implements Payload.
func (a *AuditRequest) Marshal() ([]byte, error) {
	return bigEndian.AppendUint64(a.startPayload(auditRequestTag), uint64(a.IssuedAtMs)), nil
}

// ParsePayload parses and validates bytes that a patient signed. Device keys in
// the result alias data.
func ParsePayload(data []byte) (Payload, error) {
	if len(data) > MaxPayloadSize {
		return nil, fmt.Errorf("payload has %d bytes, above the limit of %d", len(data), MaxPayloadSize)
	}
	in := cryptobyte.String(data)
	var tag []byte
	var header Header
	if !readPrefixed(&in, &tag) || !in.CopyBytes(header.Cluster[:]) || !in.CopyBytes(header.Nonce[:]) ||
		!in.CopyBytes(header.Patient[:]) || !in.ReadUint32(&header.KeyGeneration) {
		return nil, fmt.Errorf("payload of %d bytes is truncated in its header", len(data))
	}
	validity, err := readValidity(&in, string(tag))
	if err != nil {
		return nil, err
	}
	var payload Payload
	var complete bool
	switch string(tag) {
	case expiringGrantTag, grantTag, scopeGrantTag:
		grant := &Grant{Header: header, Validity: validity}
		if payload, complete = grant, grant.readFields(&in, string(tag) != scopeGrantTag); complete {
			if string(tag) == grantTag && !grant.HasTermsHash() {
				return nil, fmt.Errorf("%s payload has a terms hash of zeros", tag)
			}
			if err := grant.validateGrant(); err != nil {
				return nil, err
			}
		}
	case revocationTag:
		revocation := &Revocation{Header: header}
		payload, complete = revocation, in.ReadUint32(&revocation.Study)
	case deviceRevocationTag:
		revocation := &Revocation{Header: header}
		payload, complete = revocation, in.ReadUint32(&revocation.Study) && in.ReadUint64(&revocation.GrantPosition)
		if complete && (revocation.Study == AllStudies || !revocation.IsByDevice()) {
			return nil, errDeviceRevocation
		}
	case namedRevocationTag:
		revocation := &NamedRevocation{Header: header}
		payload, complete = revocation, readString(&in, &revocation.StudyName)
		if err := revocation.validateName(); err != nil {
			return nil, fmt.Errorf("revoked study: %w", err)
		}
	case deviceLinkTag:
		link := &DeviceLink{Header: header, Validity: validity}
		payload, complete = link, readPrefixed(&in, &link.Key)
		if err := link.Key.Validate(); complete && err != nil {
			return nil, fmt.Errorf("device key: %w", err)
		}
	case deviceRemovalTag:
		removal := &DeviceRemoval{Header: header}
		if payload, complete = removal, readPrefixed(&in, &removal.Key); complete && removal.Key.Algorithm() == 0 {
			return nil, fmt.Errorf("device key: %w", errKeyFormat)
		}
	case keyAuthorizationTag, expiringAuthorizationTag:
		authorization := &KeyAuthorization{Header: header, Validity: validity}
		payload, complete = authorization, readPrefixed(&in, &authorization.Key)
		if err := authorization.Key.Validate(); complete && err != nil {
			return nil, fmt.Errorf("authorized key: %w", err)
		}
	case auditRequestTag:
		request := &AuditRequest{Header: header}
		payload, complete = request, readInt64(&in, &request.IssuedAtMs)
	default:
		return nil, fmt.Errorf("payload has the unknown domain tag %q", tag)
	}
	if !complete {
		return nil, fmt.Errorf("%s payload of %d bytes is truncated", tag, len(data))
	}
	if !in.Empty() {
		return nil, fmt.Errorf("%s payload has %d trailing bytes", tag, len(in))
	}
	return payload, nil
}

// ComputeWriteID returns the identity of a signed write. It excludes the
// signature, because ECDSA signatures are malleable.
func ComputeWriteID(payload []byte) Hash { return sha256.Sum256(payload) }
