package statemachine

import (
	"errors"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// keepGrantRejected returns the final rejection of a new grant whose check gave rejection. Either may be nil.
//
// A client discards a rejected grant while its other attempts may be in flight. A suspension can end
// and terms can be reverted, so such an attempt would create a mandate that the patient does not know of.
// The ledger therefore stores each rejection whose cause can end, and repeats it. A restore
// needs none of them, because it changes the cluster ID.
func (t *transaction) keepGrantRejected(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	reason := rejection.GetReason()
	canCauseEnd := reason == reasonStudyNotActive || reason == reasonTermsChanged || reason == reasonNotFound
	if t.ClusterVersion < signedTermsVersion || !canCauseEnd && (rejection != nil || !t.store.hasRejectedGrant[c.patient]) {
		return rejection, nil
	}
	k := rejectedGrantTable.newKey().addBytes(c.patient[:]).addBytes(c.identityKey[1:])
	if canCauseEnd {
		if t.rejectedGrants == nil {
			t.rejectedGrants = make(map[string]fedfencev1.RejectionReason)
		}
		t.store.hasRejectedGrant[c.patient], t.rejectedGrants[string(k)] = true, reason
		t.setRow(k, []byte{byte(reason)})
		return rejection, nil
	}
	reason, err := t.findGrantRejection(k)
	if reason == 0 {
		return nil, err
	}
	return newRejection(reason, "this grant for study %d was rejected before, which is final: sign a new grant", c.grant.Study), err
}

// findGrantRejection returns 0 if the grant with the row key k was never rejected.
func (t *transaction) findGrantRejection(k key) (fedfencev1.RejectionReason, error) {
	reason := t.rejectedGrants[string(k)]
	err := readRow(t.store.db, k, func(value []byte) error {
		if len(value) != 1 {
			return newMalformedRowError(rejectedGrantTable)
		}
		reason = fedfencev1.RejectionReason(value[0])
		return nil
	})
	if errors.Is(err, ErrNotFound) {
		err = nil
	}
	return reason, err
}

func (s *store) loadRejectedGrants() error {
	s.hasRejectedGrant = make(map[protocol.PatientID]bool)
	return scanPrefix(s.db, rejectedGrantTable.newKey(), func(k key, _ []byte) error {
		if len(k) != 1+patientIDSize+len(protocol.Hash{}) {
			return newMalformedRowError(rejectedGrantTable)
		}
		s.hasRejectedGrant[protocol.PatientID(k[1:])] = true
		return nil
	})
}
