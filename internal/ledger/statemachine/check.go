package statemachine

import (
	"cmp"
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Short names of generated constants.
const (
	reasonInvalidArgument    = fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT
	reasonBadSignature       = fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE
	reasonStaleKeyGeneration = fedfencev1.RejectionReason_REJECTION_REASON_STALE_KEY_GENERATION
	reasonGrantConflict      = fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT
	reasonNotFound           = fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND
	reasonAlreadyExists      = fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS
	reasonNotOwner           = fedfencev1.RejectionReason_REJECTION_REASON_NOT_OWNER
	reasonStudyNotActive     = fedfencev1.RejectionReason_REJECTION_REASON_STUDY_NOT_ACTIVE
	reasonStaleEpoch         = fedfencev1.RejectionReason_REJECTION_REASON_STALE_EPOCH
	reasonWrongRound         = fedfencev1.RejectionReason_REJECTION_REASON_WRONG_ROUND
	reasonWrongParent        = fedfencev1.RejectionReason_REJECTION_REASON_WRONG_PARENT
	reasonTooFewContributors = fedfencev1.RejectionReason_REJECTION_REASON_TOO_FEW_CONTRIBUTORS
	reasonMandateNotCovering = fedfencev1.RejectionReason_REJECTION_REASON_MANDATE_NOT_COVERING
	reasonModelNotDurable    = fedfencev1.RejectionReason_REJECTION_REASON_MODEL_NOT_DURABLE
	reasonClockUnconfirmed   = fedfencev1.RejectionReason_REJECTION_REASON_CLOCK_UNCONFIRMED
	reasonClusterVersion     = fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION
	reasonTermsChanged       = fedfencev1.RejectionReason_REJECTION_REASON_TERMS_CHANGED
	reasonCredentialRevoked  = fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED

	studyActive = fedfencev1.StudyState_STUDY_STATE_ACTIVE
	studyPaused = fedfencev1.StudyState_STUDY_STATE_PAUSED
	studyClosed = fedfencev1.StudyState_STUDY_STATE_CLOSED

	roundOpen      = fedfencev1.RoundState_ROUND_STATE_OPEN
	roundPublished = fedfencev1.RoundState_ROUND_STATE_PUBLISHED
	roundAborted   = fedfencev1.RoundState_ROUND_STATE_ABORTED
)

func newRejection(reason fedfencev1.RejectionReason, format string, arguments ...any) *fedfencev1.Rejection {
	return &fedfencev1.Rejection{Reason: reason, Message: fmt.Sprintf(format, arguments...)}
}

// rules decides whether a state accepts a command. Its methods change nothing,
// return nil to accept, and need the store's tableMutex.
type rules struct {
	*head
	store          *store
	clockConfirmed bool
}

func (r rules) checkCommand(c *command) *fedfencev1.Rejection {
	r.resolveStudyName(c)
	if rejection := cmp.Or(r.checkClusterVersion(findValueVersion(c.Command)), r.checkValidity(c)); rejection != nil {
		return rejection
	}
	if rejection := cmp.Or(r.checkCredential(c.Credential), r.checkCodeIssuer(c.Command), r.checkCodeConditions(c), r.checkNodeTrust(c)); rejection != nil {
		return rejection
	}
	switch kind := c.Kind.(type) {
	case *fedfencev1.Command_Enroll:
		if r.store.patients.getPatient(c.patient).getKeyGeneration() != 0 {
			return newRejection(reasonAlreadyExists, "patient_id is already enrolled with another key: rotate the key instead")
		}
	case *fedfencev1.Command_Grant, *fedfencev1.Command_Revocation, *fedfencev1.Command_KeyAuthorization,
		*fedfencev1.Command_DeviceLink, *fedfencev1.Command_DeviceRemoval:
		return r.checkWrite(c)
	case *fedfencev1.Command_RegistrarRevoke, *fedfencev1.Command_RotateKey:
		generation := r.store.patients.getPatient(c.patient).getKeyGeneration()
		if generation == 0 {
			return newRejection(reasonNotFound, "patient_id is not enrolled")
		}
		if requested := c.GetRotateKey().GetKeyGeneration(); requested != 0 && requested != generation+1 {
			return newRejection(reasonAlreadyExists, "rotation is to key generation %d, but the next one is %d", requested, generation+1)
		}
	case *fedfencev1.Command_CreateStudy:
		if r.findStudyByName(kind.CreateStudy.Name) != nil {
			return newRejection(reasonAlreadyExists, "a study named %q already exists", kind.CreateStudy.Name)
		}
		return cmp.Or(r.checkDocument(c),
			r.checkUnapprovedQuota(c.Actor, studyOverheadBytes+len(kind.CreateStudy.Terms.GetDocument()), kind.CreateStudy.ParameterCount),
			r.checkModelHolders(kind.CreateStudy.ModelHolders))
	case *fedfencev1.Command_AmendTerms:
		return r.checkAmendTerms(c, kind.AmendTerms)
	case *fedfencev1.Command_RequestQuery:
		return r.checkQueryRequest(c.Actor, kind.RequestQuery)
	case *fedfencev1.Command_Rollback:
		return r.checkRollback(c.Actor, kind.Rollback)
	case *fedfencev1.Command_ExcludeMandates:
		return r.checkExclusion(c.Command, kind.ExcludeMandates)
	case *fedfencev1.Command_SetStudyState:
		return r.checkOwner(c.Actor, kind.SetStudyState.StudyId)
	case *fedfencev1.Command_AcquireEpoch:
		return r.checkEpoch(kind.AcquireEpoch.GetStudyId(), kind.AcquireEpoch.GetCurrentEpoch())
	case *fedfencev1.Command_OpenRound:
		return r.checkOpenRound(c.Actor, kind.OpenRound)
	case *fedfencev1.Command_Publish:
		return r.checkPublish(c.Actor, kind.Publish, c.manifest)
	case *fedfencev1.Command_AbortRound:
		return r.checkRoundEnd(c.Actor, kind.AbortRound)
	case *fedfencev1.Command_Review:
		return r.checkReview(kind.Review)
	case *fedfencev1.Command_RegisterCredential:
		return r.checkRegistration(kind.RegisterCredential)
	case *fedfencev1.Command_LogArchiveEvent:
		return r.checkLogArchiveEvent(kind.LogArchiveEvent)
	case *fedfencev1.Command_MarkBenchmarkCluster:
		if !r.isUnused() {
			return newRejection(reasonAlreadyExists, "the ledger has %d records, but only an empty one can become a benchmark cluster", r.Position)
		}
	}
	return nil
}

// rejectInactiveStudy returns nil if cause is nil.
func rejectInactiveStudy(study *fedfencev1.Study, cause error) *fedfencev1.Rejection {
	if cause == nil {
		return nil
	}
	return newRejection(reasonStudyNotActive, "study %d: %v", study.Id, cause)
}

func (r rules) checkStudyExists(studyID uint32) *fedfencev1.Rejection {
	if r.getStudy(studyID) == nil {
		return newRejection(reasonNotFound, "study %d does not exist", studyID)
	}
	return nil
}

func (r rules) checkStudyNotClosed(studyID uint32) *fedfencev1.Rejection {
	if r.getStudy(studyID).GetState() == studyClosed {
		return newRejection(reasonStudyNotActive, "study %d is closed", studyID)
	}
	return r.checkStudyExists(studyID)
}

func (r rules) checkWrite(c *command) *fedfencev1.Rejection {
	generation := r.store.patients.getPatient(c.patient).getKeyGeneration()
	switch {
	case c.keyGeneration == 0 || c.keyGeneration > generation:
		return newRejection(reasonBadSignature, "no enrolled key matches the patient and key generation of the payload")
	case c.keyGeneration < generation:
		return newRejection(reasonStaleKeyGeneration, "key generation %d was replaced by a key rotation", c.keyGeneration)
	case c.revokedGrantPosition != 0:
		return r.checkDeviceRevocation(c)
	case c.GetDeviceLink() != nil:
		return r.checkDevicesNotRemoved(c.patient, c.deviceKey)
	case c.studyName != "" && c.consentStudy == unresolvedStudy:
		return newRejection(reasonNotFound, "study %q does not exist", c.studyName)
	case c.consentStudy == protocol.AllStudies:
		return nil
	case c.grant == nil || r.getStudy(c.consentStudy) == nil:
		return r.checkStudyExists(c.consentStudy)
	}
	if rejection := cmp.Or(r.checkAccountOpen(c.patient), r.checkReconciliation(c.patient)); rejection != nil {
		return rejection
	}
	if rejection := r.checkDevicesNotRemoved(c.patient, c.grant.DeviceKeys...); rejection != nil {
		return rejection
	}
	study := r.getStudy(c.consentStudy)
	if rejection := cmp.Or(rejectInactiveStudy(study, consent.CheckAcceptsGrants(study)), checkSignedTerms(c.grant, study.Terms)); rejection != nil {
		return rejection
	}
	if position := r.store.patients.getPatient(c.patient).getLastPosition(c.consentStudy); position != c.grant.PreviousPosition && !r.isFirstAfterRestore(c.grant, position) {
		rejection := newRejection(reasonGrantConflict, "grant names previous position %d, expected %d", c.grant.PreviousPosition, position)
		rejection.CurrentPosition = position
		return rejection
	}
	return nil
}

func (r rules) checkOwner(actor string, studyID uint32) *fedfencev1.Rejection {
	if study := r.getStudy(studyID); study != nil && study.Owner != actor {
		return newRejection(reasonNotOwner, "%q does not own study %d", actor, studyID)
	}
	return r.checkStudyNotClosed(studyID)
}

// FindEndedMandates returns the active mandates that the command would end now.
// It takes a resent revocation for a new one.
func (l *Ledger) FindEndedMandates(message *fedfencev1.Command) []*fedfencev1.MandateRef {
	if cmp.Or(message.GetGrant(), message.GetRevocation(), message.GetDeviceRemoval()) == nil && message.GetRegistrarRevoke() == nil && message.GetRotateKey() == nil {
		return nil
	}
	c, rejection := parseCommand(l.options.listClusters(), message)
	if rejection != nil {
		return nil
	}
	if message.GetDeviceRemoval() != nil {
		return l.findDeviceMandates(c)
	}
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	if r.checkCommand(c) != nil {
		return nil
	}
	return r.store.patients.getPatient(c.patient).listActiveMandates(c.consentStudy)
}

// CheckCommand returns the rejection that a new command would get now, or nil. It changes nothing.
func (l *Ledger) CheckCommand(message *fedfencev1.Command) *fedfencev1.Rejection {
	c, rejection := parseCommand(l.options.listClusters(), message)
	if rejection = cmp.Or(rejection, l.CheckProposal(message)); rejection != nil {
		return rejection
	}
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.checkCommand(c)
}

// lockRules returns the rules of the current state with its tableMutex read-locked.
func (l *Ledger) lockRules() rules {
	s := l.current.Load()
	s.tableMutex.RLock()
	return rules{head: s.tableHead, store: s}
}
