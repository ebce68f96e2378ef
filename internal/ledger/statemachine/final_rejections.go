package statemachine

import (
	"crypto/sha256"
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
		t.store.hasRejectedGrant[c.patient] = true
		t.storeRejection(k, reason)
		return rejection, nil
	}
	reason, err := t.findRejection(k)
	if reason == 0 {
		return nil, err
	}
	return newRejection(reason, "this grant for study %d was rejected before, which is final: sign a new grant", c.grant.Study), err
}

// isStudyCall reports whether the command is a researcher's or a reviewer's.
func (c *command) isStudyCall() bool {
	switch c.Kind.(type) {
	case *fedfencev1.Command_CreateStudy, *fedfencev1.Command_AmendTerms, *fedfencev1.Command_SetStudyState,
		*fedfencev1.Command_Review, *fedfencev1.Command_Rollback, *fedfencev1.Command_ExcludeMandates, *fedfencev1.Command_RequestQuery:
		return true
	}
	return false
}

// keepCallRejected is keepGrantRejected for a researcher's or a reviewer's command. Otherwise
// a delayed attempt of a rejected call could, for example, end a later suspension.
func (t *transaction) keepCallRejected(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	// The client gets reasonModelNotDurable as a temporary error, and retries.
	if t.ClusterVersion < signedTermsVersion || rejection.GetReason() == reasonModelNotDurable {
		return rejection, nil
	}
	hash := sha256.Sum256(appendMessage(nil, removeAttemptFields(c.Command)))
	k := rejectedCallTable.newKey().addBytes(hash[:])
	if rejection != nil {
		t.storeRejection(k, rejection.Reason)
		return rejection, nil
	}
	reason, err := t.findRejection(k)
	if reason == 0 {
		return nil, err
	}
	return newRejection(reason, "request_id %x was rejected before, which is final: send a new request", c.RequestId), err
}

func (t *transaction) storeRejection(k key, reason fedfencev1.RejectionReason) {
	if t.rejections == nil {
		t.rejections = make(map[string]fedfencev1.RejectionReason)
	}
	t.rejections[string(k)] = reason
	t.setRow(k, []byte{byte(reason)})
}

// findRejection returns 0 if the command with the row key k was never rejected.
func (t *transaction) findRejection(k key) (fedfencev1.RejectionReason, error) {
	reason := t.rejections[string(k)]
	err := readRow(t.store.db, k, func(value []byte) error {
		if len(value) != 1 {
			return newMalformedRowError(table(k[0]))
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
