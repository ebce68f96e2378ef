package statemachine

import (
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// operation is a command together with its meaning, so that the model parses nothing.
type operation struct {
	command *fedfencev1.Command
	// patient is -1 unless the command is a grant, a revocation or a key rotation.
	patient       int
	keyGeneration uint32
	// study is protocol.AllStudies for a key rotation, or a revocation of all mandates.
	study    uint32
	grant    *protocol.Grant
	manifest *roaring.Bitmap
	// timeMs is set once the operation is accepted.
	timeMs int64
}

// naiveLog is the specification of the state machine: the accepted operations,
// with position n at index n-1. It keeps no state, and scans for every answer.
type naiveLog []operation

func (log naiveLog) countOperations(matches func(operation) bool) (count int) {
	for _, o := range log {
		if matches(o) {
			count++
		}
	}
	return count
}

// findLastPosition returns the position of the last matching operation, or 0.
func (log naiveLog) findLastPosition(matches func(operation) bool) int {
	for i, o := range slices.Backward(log) {
		if matches(o) {
			return i + 1
		}
	}
	return 0
}

func (o operation) affectsConsent(patient int, study uint32) bool {
	return o.patient == patient && (o.study == study || o.study == protocol.AllStudies)
}

func (log naiveLog) getKeyGeneration(patient int) uint32 {
	return 1 + uint32(log.countOperations(func(o operation) bool { return o.patient == patient && o.command.GetRotateKey() != nil }))
}

func (log naiveLog) getPreviousPosition(patient int, study uint32) uint64 {
	return uint64(log.findLastPosition(func(o operation) bool { return o.affectsConsent(patient, study) }))
}

func (log naiveLog) getEpoch(study uint32) uint64 {
	return uint64(log.countOperations(func(o operation) bool { return o.study == study && o.command.GetAcquireEpoch() != nil }))
}

func (log naiveLog) getRoundNumber(study uint32) uint64 {
	return uint64(log.countOperations(func(o operation) bool { return o.study == study && o.command.GetOpenRound() != nil }))
}

func (log naiveLog) getHeadVersion(study uint32) uint64 {
	return uint64(log.countOperations(func(o operation) bool { return o.study == study && o.manifest != nil }))
}

// getOpenPosition returns the position of the study's open round, or 0.
func (log naiveLog) getOpenPosition(study uint32) int {
	position := log.findLastPosition(func(o operation) bool {
		return o.study == study && (o.command.GetOpenRound() != nil || o.manifest != nil || o.command.GetAbortRound() != nil || o.hasDecision(decisionSuspend))
	})
	if position == 0 || log[position-1].command.GetOpenRound() == nil {
		return 0
	}
	return position
}

// listGrants returns the position of each mandate of the study, by mandate index.
func (log naiveLog) listGrants(study uint32) (positions []int) {
	for i, o := range log {
		if o.grant != nil && o.study == study {
			positions = append(positions, i+1)
		}
	}
	return positions
}

// coversTerms applies the coverage rule at the end of the log.
func (log naiveLog) coversTerms(study, index uint32, terms *fedfencev1.Terms, timeMs int64) bool {
	grants := log.listGrants(study)
	if int(index) >= len(grants) {
		return false
	}
	o := log[grants[index]-1]
	return log.getPreviousPosition(o.patient, study) == uint64(grants[index]) && timeMs+250 < o.grant.ExpiryMs &&
		o.permitsTerms(terms) && !log.isExhausted(o.patient, study, terms) && !log.isRetired(grants[index], log.getOpenPosition(study))
}

func (o operation) permitsTerms(terms *fedfencev1.Terms) bool {
	return permitsScope(consent.ConvertScopeToProto(o.grant.Scope), terms.GetScope())
}

// coversOpenRound applies the rule both at the open position and now.
func (log naiveLog) coversOpenRound(study, index uint32, timeMs int64) bool {
	atOpen := log[:log.getOpenPosition(study)]
	terms := atOpen.getTerms(study)
	return atOpen.coversTerms(study, index, terms, atOpen[len(atOpen)-1].timeMs) && log.coversTerms(study, index, terms, timeMs) &&
		atOpen.findSignatureRequest(study, log.listGrants(study)[index]) == 0
}

// decideOperation returns the position of an earlier identical command, or else the
// reason to reject the operation, which is 0 to accept it.
func (log naiveLog) decideOperation(o operation, timeMs int64, clockConfirmed bool) (originalPosition int, reason fedfencev1.RejectionReason) {
	if position := log.findLastPosition(func(earlier operation) bool { return proto.Equal(earlier.command, o.command) }); position > 0 {
		return position, 0
	}
	switch kind := o.command.GetKind().(type) {
	case *fedfencev1.Command_Grant, *fedfencev1.Command_Revocation:
		if o.keyGeneration != log.getKeyGeneration(o.patient) {
			return 0, reasonStaleKeyGeneration
		}
		if o.grant != nil {
			return 0, log.decideGrant(o.grant)
		}
	case *fedfencev1.Command_Review:
		return 0, log.decideReview(kind.Review)
	case *fedfencev1.Command_AmendTerms:
		if kind.AmendTerms.GetTerms().GetVersion() != log.getNextTermsVersion(o.study) {
			return 0, reasonInvalidArgument
		}
	case *fedfencev1.Command_AcquireEpoch:
		if kind.AcquireEpoch.GetCurrentEpoch() != log.getEpoch(o.study) {
			return 0, reasonStaleEpoch
		}
	case *fedfencev1.Command_OpenRound:
		return 0, log.decideRoundCommand(o, kind.OpenRound, timeMs, clockConfirmed)
	case *fedfencev1.Command_Publish:
		return 0, log.decideRoundCommand(o, kind.Publish, timeMs, clockConfirmed)
	case *fedfencev1.Command_AbortRound:
		return 0, log.decideRoundCommand(o, kind.AbortRound, timeMs, true)
	}
	return 0, 0
}

func (log naiveLog) decideRoundCommand(o operation, c roundCommand, timeMs int64, clockConfirmed bool) fedfencev1.RejectionReason {
	isOpening, expectedRound := o.command.GetOpenRound() != nil, log.getRoundNumber(o.study)
	if isOpening {
		expectedRound++
	}
	switch {
	case c.GetEpoch() != log.getEpoch(o.study):
		return reasonStaleEpoch
	case isOpening != (log.getOpenPosition(o.study) == 0) || c.GetRound() != expectedRound:
		return reasonWrongRound
	case o.manifest != nil && o.command.GetPublish().GetParentVersion() != log.getHeadVersion(o.study):
		return reasonWrongParent
	case o.manifest != nil && o.manifest.IsEmpty():
		return reasonTooFewContributors
	case isOpening && !log.isRunning(o.study):
		return reasonStudyNotActive
	case o.manifest != nil && o.command.GetPublish().GetCharge() != log[:log.getOpenPosition(o.study)].getTerms(o.study).GetPrivacy().GetCharge():
		return reasonInvalidArgument
	case !clockConfirmed:
		return reasonClockUnconfirmed
	case o.manifest != nil && len(log.listUncoveredMandates(o, timeMs)) > 0:
		return reasonMandateNotCovering
	case o.manifest != nil && len(o.command.GetPublish().GetModelHolders()) == 0:
		return reasonModelNotDurable
	}
	return 0
}

func (log naiveLog) listUncoveredMandates(publish operation, timeMs int64) []uint32 {
	return slices.DeleteFunc(publish.manifest.ToArray(), func(index uint32) bool { return log.coversOpenRound(publish.study, index, timeMs) })
}

type contribution struct {
	study, index                          uint32
	version, pinnedPosition, compensation uint64
}

// listContributions returns the patient's contributions, newest first.
func (log naiveLog) listContributions(patient int) (contributions []contribution) {
	for i, o := range slices.Backward(log) {
		if o.manifest == nil {
			continue
		}
		terms := log[:log[:i].getOpenPosition(o.study)].getTerms(o.study)
		for index, position := range log.listGrants(o.study) {
			if log[position-1].patient == patient && o.manifest.ContainsInt(index) {
				contributions = append(contributions,
					contribution{o.study, uint32(index), log[:i+1].getHeadVersion(o.study), uint64(i + 1), terms.GetScope().GetCompensation()})
			}
		}
	}
	return contributions
}
