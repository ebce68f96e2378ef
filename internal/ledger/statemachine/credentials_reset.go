package statemachine

import (
	"maps"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// resetCredentials forgets the certificates of the authority that a restore replaces. It keeps those of
// researchers who had no valid one, whose studies stay stopped until a new certificate is registered.
// Every other study keeps its owner_expiry_ms until a certificate of its owner is registered or revoked.
func (t *transaction) resetCredentials() {
	if t.ClusterVersion < QuotaClusterVersion {
		return
	}
	previous := t.credentials
	forgetRow := func(holder string, table schema.Table, key string) bool {
		if owner, isOwner := strings.CutPrefix(holder, ownerHolderPrefix); isOwner {
			if _, expiryMs := previous.describeOwner(owner); expiryMs <= t.TimeMs {
				return false
			}
		}
		t.deleteRow(table.NewKey().AddBytes([]byte(key)))
		return true
	}
	t.updateCredentials("", func(r *credentialRegistry) {
		maps.DeleteFunc(r.revoked, func(serial, holder string) bool { return forgetRow(holder, schema.CredentialTable, serial) })
		maps.DeleteFunc(r.registered, func(serial string, credential *fedfencev1.Credential) bool {
			return forgetRow(credential.Holder, schema.RegistrationTable, serial)
		})
		maps.DeleteFunc(r.nameRevocationCounts, func(holder string, _ uint32) bool { return forgetRow(holder, schema.RevokedHolderTable, holder) })
	})
}
