package statemachine

import (
	"crypto/sha256"
	"errors"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// Release 1716145b proposes reject_grant for a write that failed authentication. This build proposes none. It applies
// those of a stored Raft log or a rolling upgrade as that release does, and keeps their rejections final.
const (
	maxUnauthenticatedGrantCount = 10_000
	// unauthenticatedCountName takes the role of a serial number in schema.RejectionCountTable, and is longer than any.
	unauthenticatedCountName = "unauthenticated grants"
)

// getRejectionLimit gives writes without a signer_key half of the limit, so that they cannot exhaust it for the others.
func getRejectionLimit(hasSignerKey bool) uint32 {
	if hasSignerKey {
		return maxUnauthenticatedGrantCount
	}
	return maxUnauthenticatedGrantCount / 2
}

// hashSignedGrant omits the signature, of which a payload can have many. The server has verified it against SignerKey, if that is set.
func hashSignedGrant(grant *fedfencev1.SignedPayload) []byte {
	hash := sha256.Sum256(fmt.Appendf(nil, "fedfence rejected grant %x %x", grant.Payload, grant.SignerKey))
	return hash[:]
}

func validateRejectedHash(hash []byte) error {
	if len(hash) != sha256.Size && len(hash) != sha256.Size+1 {
		return fmt.Errorf("reject_grant has %d bytes, expected %d or %d", len(hash), sha256.Size, sha256.Size+1)
	}
	return nil
}

func (t *transaction) storeUnauthenticatedGrant(value []byte) (*fedfencev1.Rejection, error) {
	hash, hasSignerKey := value[:sha256.Size], len(value) == sha256.Size
	k, countKey := schema.RejectedCallTable.NewKey().AddBytes(hash), getUnauthenticatedCountKey()
	var storedReason uint8
	var rowCount uint32
	if err := errors.Join(t.readRejectionRow(k, &storedReason), t.readRejectionRow(countKey, &rowCount)); err != nil {
		return nil, err
	}
	if storedReason == 0 {
		if rowCount >= getRejectionLimit(hasSignerKey) {
			return newRejection(reasonQuotaExceeded, "the ledger has stored %d unauthenticated grants", rowCount), nil
		}
		t.store.addUnauthenticatedHash(hash)
		t.setRejectionRow(k, uint8(reasonBadSignature))
		t.setRejectionRow(countKey, rowCount+1)
	}
	return newRejection(reasonBadSignature, "the grant has failed authentication"), nil
}

func (s *store) addUnauthenticatedHash(hash []byte) {
	s.unauthenticatedHashes.Store(string(hash), true)
	s.hasUnauthenticatedHashes.Store(true)
}

func (s *store) loadUnauthenticatedHashes() error {
	return schema.ScanPrefix(s.db, schema.RejectedCallTable.NewKey(), func(k schema.Key, row []byte) error {
		if len(row) == 1 && row[0] == uint8(reasonBadSignature) {
			s.addUnauthenticatedHash(k[1:])
		}
		return nil
	})
}

func getUnauthenticatedCountKey() schema.Key {
	return schema.RejectionCountTable.NewKey().AddBytes([]byte(unauthenticatedCountName))
}

// hasFailedAuthentication reads no row if grant is nil.
func (t *transaction) hasFailedAuthentication(grant *fedfencev1.SignedPayload) (bool, error) {
	if grant == nil || !t.store.hasUnauthenticatedHashes.Load() {
		return false, nil
	}
	hash := hashSignedGrant(grant)
	if _, mayHaveRow := t.store.unauthenticatedHashes.Load(string(hash)); !mayHaveRow {
		return false, nil
	}
	var storedReason uint8
	err := t.readRejectionRow(schema.RejectedCallTable.NewKey().AddBytes(hash), &storedReason)
	return storedReason != 0, err
}
