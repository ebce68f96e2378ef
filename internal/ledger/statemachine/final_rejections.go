package statemachine

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"math"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The rejections of writes and commands without an expiry are stored permanently, by the rules of cluster version 3.

// From cluster version 3, these bound the stored rejections of one key generation of a patient, and of one certificate.
const (
	maxRejectedGrantCount = 1_000
	maxRejectedCallCount  = 10_000
)

// keepGrantRejected returns the final rejection of a new grant whose check gave rejection. Either may be nil.
//
// A client discards a rejected grant while its other attempts may be in flight. A suspension can end
// and terms can be reverted, so such an attempt would create a mandate that the patient does not know of.
// The ledger therefore stores each rejection whose cause can end, and repeats it. A restore
// needs none of them, because it changes the cluster ID. From cluster version 3, the same applies to
// a revocation of an unknown study, which could otherwise end a later grant of a study with that ID.
//
// A rejection beyond maxRejectedGrantCount is not stored, and gets reasonQuotaExceeded. That is
// not final: the server reports an unknown outcome, and the grant may apply once the cause ends.
func (t *transaction) keepGrantRejected(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	reason := rejection.GetReason()
	canCauseEnd := reason == reasonStudyNotActive || reason == reasonTermsChanged || reason == reasonNotFound || reason == reasonAwaitsReconciliation ||
		// A later write of the patient can get a previous position that no record has yet.
		reason == reasonGrantConflict && c.grant.PreviousPosition > t.Position && t.ClusterVersion >= QuotaClusterVersion
	if t.ClusterVersion < signedTermsVersion || !canCauseEnd && (rejection != nil || !t.store.hasRejectedGrant[c.patient]) {
		return rejection, nil
	}
	k, countKey := c.getRejectionKey(), getRejectedGrantCountKey(c.patient)
	var storedReason uint8
	var rowCount uint32
	if err := errors.Join(t.readRejectionRow(k, &storedReason), t.readRejectionRow(countKey, &rowCount)); err != nil {
		return nil, err
	}
	switch {
	case !canCauseEnd && storedReason != 0 && c.grant == nil:
		return newRejection(reasonNotFound, "this revocation was rejected before study %d existed, which is final: sign a new revocation", c.consentStudy), nil
	case !canCauseEnd && storedReason != 0:
		rejection = newRejection(fedfencev1.RejectionReason(storedReason), "this grant for study %d was rejected before, which is final: sign a new grant", c.grant.Study)
		if rejection.Reason == reasonGrantConflict {
			rejection.CurrentPosition = c.grant.PreviousPosition
		}
		return rejection, nil
	case !canCauseEnd:
		return nil, nil
	case storedReason == 0 && rowCount >= maxRejectedGrantCount:
		return newRejection(reasonQuotaExceeded, "this key has %d rejected grants, so the grant waits until this cause ends: %s", rowCount, rejection.Message), nil
	case storedReason == 0 && t.ClusterVersion >= QuotaClusterVersion:
		t.setRejectionRow(countKey, rowCount+1)
	}
	t.store.hasRejectedGrant[c.patient] = true
	t.setRejectionRow(k, uint8(reason))
	return rejection, nil
}

func (c *command) getRejectionKey() schema.Key {
	return schema.RejectedGrantTable.NewKey().AddBytes(c.patient[:]).AddBytes(c.identityKey[1:])
}

func getRejectedGrantCountKey(patient protocol.PatientID) schema.Key {
	return schema.GrantCountTable.NewKey().AddBytes(patient[:])
}

// IsWriteRejected reports whether a patient's write fails CheckCommand, or has a stored rejection.
func (l *Ledger) IsWriteRejected(message *fedfencev1.Command) (bool, error) {
	if rejection := l.CheckCommand(message); rejection != nil {
		return true, nil
	}
	c, _ := parseCommand(l.options.listClusters(), message) // It has passed CheckCommand.
	return readStore(l, func(s *store) (bool, error) {
		t, k := &transaction{rules: rules{store: s}}, c.getRejectionKey()
		if sender, _ := c.getSender(); c.hasExpiry() {
			k = c.getExpiringRejectionKey(sender)
		} else if hasFailed, err := t.hasFailedAuthentication(GetSignedWrite(message)); hasFailed || err != nil || c.grant == nil {
			return hasFailed, err
		}
		var storedReason uint8
		err := t.readRejectionRow(k, &storedReason)
		return storedReason != 0, err
	})
}

// deleteRejectedGrants follows a key rotation, after which the patient's earlier grants are stale forever.
func (t *transaction) deleteRejectedGrants(patient protocol.PatientID) {
	if t.ClusterVersion < QuotaClusterVersion || !t.store.hasRejectedGrant[patient] {
		return
	}
	prefix := schema.RejectedGrantTable.NewKey().AddBytes(patient[:])
	t.batchErr = cmp.Or(t.batchErr, t.batch.DeleteRange(prefix, prefix.GetPrefixEnd(), nil))
	countKey := getRejectedGrantCountKey(patient)
	t.setRejectionRow(countKey, uint32(0)) // For the later commands of this entry.
	t.deleteRow(countKey)
	delete(t.store.hasRejectedGrant, patient)
}

// IsStudyCall reports whether the command is a researcher's or a reviewer's.
func IsStudyCall(message *fedfencev1.Command) bool {
	switch message.Kind.(type) {
	case *fedfencev1.Command_CreateStudy, *fedfencev1.Command_AmendTerms, *fedfencev1.Command_SetStudyState,
		*fedfencev1.Command_Review, *fedfencev1.Command_Rollback, *fedfencev1.Command_ExcludeMandates, *fedfencev1.Command_RequestQuery:
		return true
	}
	return false
}

// NewVersionRejection returns a command that cluster version 2 rejects in every state. Its stored rejection stands
// for that of message, which needs a later version and cannot enter the log. Its encoding must never change.
func NewVersionRejection(message *fedfencev1.Command) *fedfencev1.Command {
	return &fedfencev1.Command{RequestId: message.RequestId, Actor: message.Actor, Kind: &fedfencev1.Command_SetStudyState{
		SetStudyState: &fedfencev1.SetStudyState{StudyId: 0, State: studyPaused, StartTimeMs: math.MaxInt64},
	}}
}

// keepCallRejected is keepGrantRejected for a researcher's or a reviewer's command. Otherwise
// a delayed attempt of a rejected call could, for example, end a later suspension.
func (t *transaction) keepCallRejected(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	// The client gets reasonModelNotDurable as a temporary error, and retries.
	if t.ClusterVersion < signedTermsVersion || rejection.GetReason() == reasonModelNotDurable {
		return rejection, nil
	}
	k, countKey := getRejectedCallKey(c.Command), getRejectedCallCountKey(c.Credential)
	var storedReason uint8
	var rowCount uint32
	if err := errors.Join(t.readRejectionRow(k, &storedReason), t.readRejectionRow(countKey, &rowCount)); err != nil {
		return nil, err
	}
	if rejection == nil && t.ClusterVersion >= QuotaClusterVersion {
		var versionReason uint8
		if err := t.readRejectionRow(getRejectedCallKey(NewVersionRejection(c.Command)), &versionReason); err != nil {
			return nil, err
		}
		if versionReason != 0 {
			storedReason = uint8(reasonClusterVersion)
		}
	}
	if c.GetRollback() != nil && rejection == nil && t.ClusterVersion >= QuotaClusterVersion {
		earlier := proto.CloneOf(c.Command)
		earlier.GetRollback().ModelHash = GetAbsentModelHash()
		if err := t.readRejectionRow(getRejectedCallKey(earlier), &storedReason); err != nil {
			return nil, err
		}
	}
	switch {
	case rowCount >= maxRejectedCallCount:
		// The count never falls, so this rejection is final without a row.
		return newRejection(reasonQuotaExceeded, "the ledger has rejected %d commands of the credential with serial number %x, "+
			"and accepts no further one: an operator can issue a new credential", rowCount, c.Credential.GetSerialNumber()), nil
	case rejection != nil:
		t.setRejectionRow(k, uint8(rejection.Reason))
		if storedReason == 0 && t.ClusterVersion >= QuotaClusterVersion {
			t.setRejectionRow(countKey, rowCount+1)
		}
	case storedReason != 0:
		return newRejection(fedfencev1.RejectionReason(storedReason), "request_id %x was rejected before, which is final: send a new request", c.RequestId), nil
	}
	return rejection, nil
}

// keepRegistrarCallRejected is keepGrantRejected for a registrar's command that precedes the patient's enrollment. It is a consent
// write, so maxRejectedCallCount never refuses a valid one. An enrollment code's rotation has a fixed request ID, and is exempt.
func (t *transaction) keepRegistrarCallRejected(c *command, rejection *fedfencev1.Rejection) (*fedfencev1.Rejection, error) {
	if t.ClusterVersion < QuotaClusterVersion || rejection != nil && rejection.Reason != reasonNotFound {
		return rejection, nil
	}
	k, countKey := getRejectedCallKey(c.Command), getRejectedCallCountKey(c.Credential)
	var storedReason uint8
	var rowCount uint32
	if err := errors.Join(t.readRejectionRow(k, &storedReason), t.readRejectionRow(countKey, &rowCount)); err != nil {
		return nil, err
	}
	switch {
	case rejection == nil && storedReason != 0:
		return newRejection(reasonNotFound, "request_id %x was rejected before patient_id was enrolled, which is final: send a new request", c.RequestId), nil
	case rejection == nil, storedReason != 0:
	case rowCount >= maxRejectedCallCount:
		return newRejection(reasonQuotaExceeded, "this credential has %d rejected commands, so the command waits until this cause ends: %s", rowCount, rejection.Message), nil
	default:
		t.setRejectionRow(k, uint8(reasonNotFound))
		t.setRejectionRow(countKey, rowCount+1)
	}
	return rejection, nil
}

func getRejectedCallCountKey(credential *fedfencev1.Credential) schema.Key {
	return schema.RejectionCountTable.NewKey().AddBytes(credential.GetSerialNumber())
}

func getRejectedCallKey(message *fedfencev1.Command) schema.Key {
	hash := sha256.Sum256(schema.AppendMessage(nil, schema.RemoveAttemptFields(message)))
	return schema.RejectedCallTable.NewKey().AddBytes(hash[:])
}

// setRejectionRow stores a value of fixed size, which the entry's later commands can read.
func (t *transaction) setRejectionRow(k schema.Key, value any) {
	if t.rejections == nil {
		t.rejections = make(map[string][]byte)
	}
	row, err := binary.Append(nil, binary.BigEndian, value)
	t.rejections[string(k)], t.batchErr = row, cmp.Or(t.batchErr, err)
	t.setRow(k, row)
}

// readRejectionRow leaves value unchanged if there is no row.
func (t *transaction) readRejectionRow(k schema.Key, value any) error {
	parseRow := func(row []byte) error {
		if size, err := binary.Decode(row, binary.BigEndian, value); err != nil || size != len(row) {
			return schema.NewMalformedRowError(schema.Table(k[0]))
		}
		return nil
	}
	if row, found := t.rejections[string(k)]; found {
		return parseRow(row)
	}
	if err := schema.ReadRow(t.store.db, k, parseRow); !errors.Is(err, ErrNotFound) {
		return err
	}
	return nil
}

func (s *store) loadRejectedGrants() error {
	if err := s.loadUnauthenticatedHashes(); err != nil {
		return err
	}
	s.hasRejectedGrant = make(map[protocol.PatientID]bool)
	return schema.ScanPrefix(s.db, schema.RejectedGrantTable.NewKey(), func(k schema.Key, _ []byte) error {
		if len(k) != 1+schema.PatientIDSize+len(protocol.Hash{}) {
			return schema.NewMalformedRowError(schema.RejectedGrantTable)
		}
		s.hasRejectedGrant[protocol.PatientID(k[1:])] = true
		return nil
	})
}
