package statemachine

import (
	"bytes"
	"math"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func (s script) getStudy() *fedfencev1.Study { return s.ledger.ListStudies()[privateStudy-1] }

func (s script) restartLedger() {
	require.NoError(s.t, s.ledger.Close())
	s.openLedger(s.t)
}

// commitOperation is requireAccepted for a command that the naive model lacks. Later commands must bypass the model too.
func (s script) commitOperation(o operation) *fedfencev1.Record {
	s.t.Helper()
	result := s.applyCommand(s.t, o.command, true)
	require.Nil(s.t, result.GetRejection())
	return result.GetRecord()
}

func (s script) newOpening() operation {
	study := s.getStudy()
	open := &fedfencev1.OpenRound{StudyId: study.Id, Epoch: study.Epoch, Round: study.LastRound.GetNumber() + 1}
	return s.newRequest(study.Id, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: open}})
}

// openVersion is newPublication without the naive model.
func (s script) openVersion(mandates ...uint32) operation {
	if s.getStudy().LastRound.GetState() != roundOpen {
		s.commitOperation(s.newOpening())
	}
	study := s.getStudy()
	return s.newRequest(study.Id, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
		StudyId: study.Id, Epoch: study.Epoch, Round: study.LastRound.Number, ParentVersion: study.HeadVersion, ModelHolders: holders,
		ModelHash: bytes.Repeat([]byte{1}, 32), Manifest: consent.MarshalBitmap(roaring.BitmapOf(mandates...)),
		TotalWeight: uint64(len(mandates)), Charge: study.LastRound.Terms.Privacy.GetCharge(),
	}}})
}

func (s script) newConfigAmendment(change func(*fedfencev1.RoundConfig)) operation {
	amend := &fedfencev1.AmendTerms{StudyId: privateStudy, Config: proto.CloneOf(s.getStudy().Config)}
	change(amend.Config)
	return s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amend}})
}

// newApproval names all that is pending in the study.
func (s script) newApproval(studyID uint32) operation {
	study := s.ledger.ListStudies()[studyID-1]
	review := &fedfencev1.Review{StudyId: studyID, Decision: decisionApprove, TermsHash: study.PendingTerms.GetHash(), Config: study.PendingConfig}
	return s.newRequest(studyID, &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: review}})
}

func (s script) approveConfig(change func(*fedfencev1.RoundConfig)) {
	s.commitOperation(s.newConfigAmendment(change))
	s.commitOperation(s.newApproval(privateStudy))
}

func TestAmendedConfigNeedsItsReviewAndSparesTheOpenRound(t *testing.T) {
	s := newScript(t)
	publication := s.openVersion(0)
	s.commitOperation(s.newConfigAmendment(func(c *fedfencev1.RoundConfig) { c.ClipNorm = 2 }))
	staleApproval := s.newApproval(privateStudy)
	s.commitOperation(s.newConfigAmendment(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.DurationMs = 3, 50 }))
	s.requireRejected(staleApproval, reasonTermsChanged, "differs from the pending_config")
	s.commitOperation(s.newApproval(privateStudy))
	s.restartLedger()
	s.commitOperation(publication)
	s.commitOperation(s.openVersion(0))
	versions, err := s.ledger.ListVersions(privateStudy, 1, 2)
	require.NoError(t, err)
	require.Equal(t, []float64{1, 3}, []float64{versions[0].Config.ClipNorm, versions[1].Config.ClipNorm})
	require.EqualValues(t, 1, versions[1].TermsVersion)
	require.EqualValues(t, 50, s.getStudy().LastRound.CloseTimeMs-s.getStudy().LastRound.OpenTimeMs)

	for message, change := range map[string]func(*fedfencev1.RoundConfig){
		"duration_ms is 0":              func(c *fedfencev1.RoundConfig) { c.DurationMs = 0 },
		"cohort_size is 0":              func(c *fedfencev1.RoundConfig) { c.CohortSize = 0 },
		"max_weight is 2":               func(c *fedfencev1.RoundConfig) { c.MaxWeight = 2 },
		"device_learning_rate is NaN":   func(c *fedfencev1.RoundConfig) { c.DeviceLearningRate = math.NaN() },
		"set or unset fed_adam":         func(c *fedfencev1.RoundConfig) { c.FedAdam = tensor.NewFedAdam() },
		"11 updates at 5 each costs 55": func(c *fedfencev1.RoundConfig) { c.CompensationBudget = 54 },
	} {
		s.requireRejected(s.newConfigAmendment(change), reasonInvalidArgument, message)
	}
}

func TestSumOfALargerCohortFitsItsScale(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: 10, MaxWeight: maxUpdateWeight}
	config.MaxScaleExponent = tensor.ChooseMaxScaleExponent(config)
	larger := proto.CloneOf(config)
	larger.CohortSize = consent.MaxBitmapCardinality
	larger = buildAmendedConfig(&fedfencev1.Study{Config: config, Terms: initialTerms}, &fedfencev1.AmendTerms{Config: larger})
	largestSum := math.Ldexp(float64(consent.GetMaxContributorCount(larger))*maxUpdateWeight*tensor.MaxQuantized, int(larger.MaxScaleExponent))
	require.Less(t, largestSum, float64(math.MaxInt64))
}

func TestNoRoundOpensThatTheBudgetCannotPay(t *testing.T) {
	s := newScript(t)
	for patient := 1; patient <= 2; patient++ {
		s.requireAccepted(s.newWrite(t, patient, privateStudy, &scopes[0], 1<<40))
	}
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.CohortSize, c.CompensationBudget = 1, 14 })
	s.requireRejected(s.openVersion(0, 1, 2), reasonInvalidArgument, "cannot pay 3 contributors")
	s.commitOperation(s.openVersion(0))
	s.restartLedger()
	s.requireRejected(s.newOpening(), reasonStudyNotActive, "cannot pay a full round")

	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.CompensationBudget = 15 })
	publication := s.openVersion(1, 2)
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.CompensationBudget = 10 })
	s.commitOperation(publication)
	require.Equal(t, map[string]uint64{"USD": 15}, s.getStudy().CompensationPaid)
}

func TestApprovalMustNameABudgetAboveTheDefault(t *testing.T) {
	s, scope := newScript(t), scopes[0]
	const id = privateStudy + 1
	scope.Compensation = 100_000_000
	terms := encodeTerms(1, newTerms(scope, initialPrivacy, ""))
	s.requireRejected(s.newCreation(id, terms), reasonInvalidArgument, "compensation_budget is 1000000 minor units")
	creation := s.newCreation(id, terms)
	creation.command.GetCreateStudy().Config.CompensationBudget = 1e10
	scope.Currency = "KWD"
	amend := &fedfencev1.AmendTerms{StudyId: id, Terms: encodeTerms(2, newTerms(scope, initialPrivacy, ""))}
	for _, submission := range []operation{creation, s.newRequest(id, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amend}})} {
		s.commitOperation(submission)
		withoutConfig := s.newApproval(id)
		withoutConfig.command.GetReview().Config = nil
		s.requireRejected(withoutConfig, reasonTermsChanged, "differs from the pending_config")
		s.commitOperation(s.newApproval(id))
	}
}

func TestUpgradeCountsEarlierPaymentsAndSetsNoBudget(t *testing.T) {
	m := newBusyMachine(t)
	require.Empty(t, m.ledger.ListStudies()[0].CompensationPaid)
	m.upgradeLedger(t)
	study := m.ledger.ListStudies()[0]
	require.Equal(t, map[string]uint64{"USD": study.HeadVersion * 2 * scopes[0].Compensation}, study.CompensationPaid)
	require.Zero(t, study.Config.CompensationBudget)
}

// The reviewer got the rejection, while another attempt with the same bytes was still in flight.
func TestRejectedReviewStaysRejected(t *testing.T) {
	s := newScript(t)
	amendment := encodeTerms(0, newTerms(scopes[1], initialPrivacy, ""))
	s.requireAccepted(s.newAmendment(privateStudy, amendment))
	approval, reinstatement := s.newApproval(privateStudy), s.newReview(privateStudy, decisionReinstate, false)
	s.requireAccepted(s.newAmendment(privateStudy, encodeTerms(0, newTerms(scopes[2], initialPrivacy, ""))))
	s.requireRejected(approval, reasonTermsChanged, "read them again")
	s.requireRejected(reinstatement, reasonStudyNotActive, "not suspended")
	s.requireAccepted(s.newAmendment(privateStudy, amendment))
	s.requireAccepted(s.newReview(privateStudy, decisionSuspend, false))
	s.restartLedger()
	s.requireRejected(approval, reasonTermsChanged, "rejected before")
	s.requireRejected(reinstatement, reasonStudyNotActive, "rejected before")
	s.requireAccepted(s.newReview(privateStudy, decisionReinstate, false))
}

func TestAmendmentKeepsTheAdaptedClipNorm(t *testing.T) {
	s := newScript(t)
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.ReportsClipping, c.TargetClippedShare = 1000, true, 0.5 })
	s.commitOperation(s.newConfigAmendment(func(c *fedfencev1.RoundConfig) { c.CohortSize = 7 }))
	publication := s.openVersion(0)
	publication.command.GetPublish().NextClipNorm = 600
	s.commitOperation(publication)
	s.commitOperation(s.newApproval(privateStudy))
	require.Equal(t, []float64{600, 7}, []float64{s.getStudy().Config.ClipNorm, float64(s.getStudy().Config.CohortSize)})

	publication = s.openVersion(0)
	publication.command.GetPublish().NextClipNorm = 400
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.CohortSize = 8 })
	s.commitOperation(publication)
	require.EqualValues(t, 400, s.getStudy().Config.ClipNorm)
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.TargetClippedShare = 2, 0 })
	require.EqualValues(t, 2, s.getStudy().Config.ClipNorm)
}

func TestTwoAmendmentsInOneRoundSetTheAdaptedClipNorm(t *testing.T) {
	s := newScript(t)
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.ReportsClipping, c.TargetClippedShare = 1000, true, 0.5 })
	publication := s.openVersion(0)
	publication.command.GetPublish().NextClipNorm = 600
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.TargetClippedShare = 2, 0 })
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.TargetClippedShare = 2, 0.5 })
	s.approveConfig(func(c *fedfencev1.RoundConfig) { c.ClipNorm, c.TargetClippedShare, c.CohortSize = 1000, 0.5, 8 })
	s.commitOperation(publication)
	require.Equal(t, []float64{2, 8}, []float64{s.getStudy().Config.ClipNorm, float64(s.getStudy().Config.CohortSize)})
}
