package statemachine

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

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
	if rejection := r.checkClusterVersion(findValueVersion(c.Command)); rejection != nil {
		return rejection
	}
	if c.Credential != nil && r.credentials.isRevoked(c.Credential) {
		return newRejection(reasonCredentialRevoked, "the credential with serial number %x is revoked", c.Credential.SerialNumber)
	}
	if rejection := r.checkNodeTrust(c); rejection != nil {
		return rejection
	}
	switch kind := c.Kind.(type) {
	case *fedfencev1.Command_Enroll:
		if r.store.patients.getPatient(c.patient).getKeyGeneration() != 0 {
			return newRejection(reasonAlreadyExists, "patient_id is already enrolled with another key: rotate the key instead")
		}
	case *fedfencev1.Command_Grant, *fedfencev1.Command_Revocation, *fedfencev1.Command_KeyAuthorization:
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
		return cmp.Or(r.checkDocument(c), r.checkModelHolders(kind.CreateStudy.ModelHolders))
	case *fedfencev1.Command_AmendTerms:
		return r.checkAmendTerms(c, kind.AmendTerms)
	case *fedfencev1.Command_RequestQuery:
		return r.checkQueryRequest(c.Actor, kind.RequestQuery)
	case *fedfencev1.Command_Rollback:
		return r.checkRollback(c.Actor, kind.Rollback)
	case *fedfencev1.Command_ExcludeMandates:
		return r.checkExclusion(c.Actor, kind.ExcludeMandates)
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
	case *fedfencev1.Command_MarkBenchmarkCluster:
		if r.Position != 0 {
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
	case c.consentStudy == protocol.AllStudies:
		return nil
	case c.grant == nil || r.getStudy(c.consentStudy) == nil:
		return r.checkStudyExists(c.consentStudy)
	}
	if rejection := r.checkAccountOpen(c.patient); rejection != nil {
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

func (r rules) checkEpoch(studyID uint32, epoch uint64) *fedfencev1.Rejection {
	if study := r.getStudy(studyID); study != nil && study.Epoch != epoch {
		return newRejection(reasonStaleEpoch, "epoch is %d, but study %d has epoch %d", epoch, studyID, study.Epoch)
	}
	return r.checkStudyExists(studyID)
}

// roundCommand is an OpenRound, a Publish or an AbortRound.
type roundCommand interface {
	GetStudyId() uint32
	GetEpoch() uint64
	GetRound() uint64
}

func (r rules) checkCoordinator(actor string, c roundCommand) *fedfencev1.Rejection {
	if rejection := r.checkEpoch(c.GetStudyId(), c.GetEpoch()); rejection != nil {
		return rejection
	}
	if r.getStudy(c.GetStudyId()).Coordinator != actor {
		return newRejection(reasonStaleEpoch, "%q does not hold epoch %d of study %d", actor, c.GetEpoch(), c.GetStudyId())
	}
	return nil
}

func (r rules) checkClock() *fedfencev1.Rejection {
	if !r.clockConfirmed {
		return newRejection(reasonClockUnconfirmed, "no ledger majority has confirmed the leader's clock, so expiry cannot be decided")
	}
	return nil
}

func (r rules) checkOpenRound(actor string, open *fedfencev1.OpenRound) *fedfencev1.Rejection {
	if rejection := r.checkCoordinator(actor, open); rejection != nil {
		return rejection
	}
	study := r.getStudy(open.StudyId)
	switch last, cause := study.LastRound, consent.CheckOpensRounds(study, r.TimeMs); {
	case last.GetState() == roundOpen:
		return newRejection(reasonWrongRound, "round %d of study %d is still open", last.Number, study.Id)
	case open.Round != last.GetNumber()+1:
		return newRejection(reasonWrongRound, "round is %d, expected %d", open.Round, last.GetNumber()+1)
	case cause != nil:
		return rejectInactiveStudy(study, cause)
	case r.clockConfirmed && r.TimeMs < study.StartTimeMs:
		return newRejection(reasonStudyNotActive, "study %d has start_time_ms %d, and ledger time is %d", study.Id, study.StartTimeMs, r.TimeMs)
	}
	return r.checkClock()
}

func (r rules) checkRoundOpen(studyID uint32, round uint64) *fedfencev1.Rejection {
	if !r.isRoundOpen(studyID, round) {
		return newRejection(reasonWrongRound, "round %d of study %d is not open", round, studyID)
	}
	return nil
}

func (r rules) checkRoundEnd(actor string, c roundCommand) *fedfencev1.Rejection {
	if rejection := r.checkCoordinator(actor, c); rejection != nil {
		return rejection
	}
	return r.checkRoundOpen(c.GetStudyId(), c.GetRound())
}

// checkPublish is the consent fence. It runs at the position that the version
// will pin, so no revocation can fall between the check and the publication.
func (r rules) checkPublish(actor string, publish *fedfencev1.Publish, manifest *roaring.Bitmap) *fedfencev1.Rejection {
	if rejection := r.checkRoundEnd(actor, publish); rejection != nil {
		return rejection
	}
	study, count := r.getStudy(publish.StudyId), manifest.GetCardinality()
	charge := consent.GetPrivacy(study.LastRound.Terms).Charge
	switch maxTotalWeight := count * uint64(study.Config.MaxWeight); {
	case publish.ParentVersion != study.HeadVersion:
		return newRejection(reasonWrongParent, "parent_version is %d, but the head of study %d is version %d", publish.ParentVersion, study.Id, study.HeadVersion)
	case count < uint64(study.Config.MinContributorCount):
		return newRejection(reasonTooFewContributors, "manifest has %d contributors, below min_contributor_count %d", count, study.Config.MinContributorCount)
	case publish.TotalWeight < count || publish.TotalWeight > maxTotalWeight:
		return newRejection(reasonInvalidArgument, "total_weight is %d, expected %d to %d", publish.TotalWeight, count, maxTotalWeight)
	case publish.Charge != charge:
		return newRejection(reasonInvalidArgument, "the noise was drawn for charge %d, but the terms of round %d have charge %d", publish.Charge, publish.Round, charge)
	case !consent.CanPay(study, study.LastRound.Terms, count*study.LastRound.Terms.Scope.Compensation):
		return newRejection(reasonInvalidArgument, "the compensation_budget of study %d cannot pay %d contributors", study.Id, count)
	case publish.MaxScaleExponent != study.Config.MaxScaleExponent:
		return newRejection(reasonInvalidArgument, "max_scale_exponent is %d, but study %d has %d", publish.MaxScaleExponent, study.Id, study.Config.MaxScaleExponent)
	}
	if rejection := cmp.Or(checkRoundKind(study, publish), r.checkClock()); rejection != nil {
		return rejection
	}
	if uncovered := r.findUncoveredMandates(study.Id, manifest, r.TimeMs); !uncovered.IsEmpty() {
		rejection := newRejection(reasonMandateNotCovering, "%d of %d mandates in the manifest do not cover round %d", uncovered.GetCardinality(), count, publish.Round)
		rejection.Uncovered = consent.MarshalBitmap(uncovered)
		return rejection
	}
	return r.checkModelHolders(publish.ModelHolders)
}

// findUncoveredMandates returns the mandates of manifest that do not cover the study's last round at timeMs.
func (r rules) findUncoveredMandates(studyID uint32, manifest *roaring.Bitmap, timeMs int64) *roaring.Bitmap {
	round, mandates := r.getStudy(studyID).LastRound, r.getMandates(studyID)
	uncovered := mandates.active.FindUncovered(manifest, consent.ConvertRoundFromProto(round), timeMs)
	// Retirement has removed these already. The fence checks budgets and exclusions itself, so that it does not depend on that.
	uncovered.Or(mandates.findExhausted(manifest, consent.GetPrivacy(round.Terms)))
	uncovered.Or(mandates.findExcluded(manifest))
	return uncovered
}

// checkModelHolders requires a majority of the voters, each in its current
// incarnation: an earlier incarnation's disk may be gone.
func (r rules) checkModelHolders(holders []*fedfencev1.ModelHolder) *fedfencev1.Rejection {
	var voterCount, holderCount int
	for _, member := range r.Membership.Members {
		if !member.Voter {
			continue
		}
		voterCount++
		if slices.ContainsFunc(holders, func(holder *fedfencev1.ModelHolder) bool {
			return holder.GetRaftId() == member.RaftId && holder.GetIncarnation() == member.Incarnation
		}) {
			holderCount++
		}
	}
	if holderCount <= voterCount/2 {
		return newRejection(reasonModelNotDurable, "model_holders names the current incarnation of %d of %d voters, expected a majority", holderCount, voterCount)
	}
	return nil
}

// FindEndedMandates returns the active mandates that the command would end now.
// It reads only memory, and so takes a resent revocation for a new one.
func (l *Ledger) FindEndedMandates(message *fedfencev1.Command) []*fedfencev1.MandateRef {
	if message.GetGrant() == nil && message.GetRevocation() == nil && message.GetRegistrarRevoke() == nil && message.GetRotateKey() == nil {
		return nil
	}
	c, rejection := parseCommand(l.options.Cluster, message)
	if rejection != nil {
		return nil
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
	c, rejection := parseCommand(l.options.Cluster, message)
	if rejection = cmp.Or(rejection, l.CheckProposal(message)); rejection != nil {
		return rejection
	}
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	return r.checkCommand(c)
}

// FindUncovered returns the mandates of manifest that do not cover the round at
// timeMs, or a rejection if epoch is stale or the round is not open.
func (l *Ledger) FindUncovered(studyID uint32, epoch, round uint64, manifest *roaring.Bitmap, timeMs int64) (*roaring.Bitmap, *fedfencev1.Rejection) {
	r := l.lockRules()
	defer r.store.tableMutex.RUnlock()
	if rejection := r.checkRound(studyID, epoch, round); rejection != nil {
		return nil, rejection
	}
	return r.findUncoveredMandates(studyID, manifest, max(timeMs, r.TimeMs)), nil
}

// CheckRound returns a rejection if epoch is stale or the round is not open. It takes no lock.
func (l *Ledger) CheckRound(studyID uint32, epoch, round uint64) *fedfencev1.Rejection {
	return rules{head: l.getHead()}.checkRound(studyID, epoch, round)
}

func (r rules) checkRound(studyID uint32, epoch, round uint64) *fedfencev1.Rejection {
	return cmp.Or(r.checkEpoch(studyID, epoch), r.checkRoundOpen(studyID, round))
}

// lockRules returns the rules of the current state with its tableMutex read-locked.
func (l *Ledger) lockRules() rules {
	s := l.current.Load()
	s.tableMutex.RLock()
	return rules{head: s.tableHead, store: s}
}
