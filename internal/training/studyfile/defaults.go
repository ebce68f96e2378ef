package studyfile

import (
	"cmp"
	"fmt"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// minStandardizedVersionCount is the shortest training that can spare a version for statistics.
const minStandardizedVersionCount = 10

// amendedStudy has the values that an amendment keeps for absent keys, although a new study could get others.
type amendedStudy struct {
	initialModel        []byte
	config              *fedfencev1.RoundConfig
	minContributorCount uint32
	terms               *protocol.Terms
}

// getSpec returns the zero value unless the study has a valid built-in model.
func (a *amendedStudy) getSpec() *train.Spec {
	metadata, _ := tensor.ReadMetadata(a.initialModel)
	spec, _ := train.DecodeSpec(metadata)
	return cmp.Or(spec, new(train.Spec))
}

// builder chooses the defaults that depend on other keys.
type builder struct {
	*definition
	// amended is nil for a new study.
	amended *amendedStudy
	model   *tensor.Model
	// spec is nil unless the model has a built-in architecture.
	spec    *train.Spec
	privacy protocol.Privacy
}

func (b *builder) chooseMinContributorCount() uint32 {
	switch {
	case b.MinContributorCount != nil:
		return uint32(*b.MinContributorCount)
	case !b.privacy.IsPrivate():
		return protocol.DefaultMinContributorCount
	case b.amended != nil:
		// Patients signed it, and would have to sign a lower one. A cohort_size that cannot reach it is refused.
		return b.amended.minContributorCount
	}
	plan := privacy.Plan{Charge: b.privacy.Charge, ParameterCount: b.model.CountTrainedValues(), CohortSize: uint32(b.CohortSize)}
	count := plan.ComputeMinContributorCount()
	if len(b.Terms.Eligibility) > 0 {
		count = min(count, plan.CohortSize/3) // Twice this count must remain after dropout.
	}
	return max(count, protocol.DefaultMinContributorCount)
}

// planVersionCount defaults to a count under which training cannot spend the contributions that queries need.
func (b *builder) planVersionCount() uint64 {
	switch {
	case b.Schedule.VersionLimit != nil:
		return uint64(*b.Schedule.VersionLimit)
	case !b.privacy.IsPrivate() || b.amended != nil && b.amended.config.GetVersionLimit() == 0:
		return 0
	}
	// A limit of 0 would be none. With one contribution each, only the patients outside the first cohort can evaluate.
	contributionCount := b.privacy.Budget / b.privacy.Charge
	return max(1, contributionCount-b.countReservedQueries(contributionCount))
}

// chooseVersionLimit lowers a default planVersionCount, so that training also leaves the compensation of those queries.
// The optimizer's schedule stays that of the whole plan, which an amendment of the compensation budget completes.
func (b *builder) chooseVersionLimit() uint64 {
	limit := b.planVersionCount()
	cost := consent.GetMaxContributorCount(&fedfencev1.RoundConfig{CohortSize: uint32(b.CohortSize)}) * uint64(b.Terms.Compensation)
	if cost == 0 || limit == 0 || b.Schedule.VersionLimit != nil {
		return limit
	}
	var approved *fedfencev1.RoundConfig
	if b.amended != nil {
		approved = b.amended.config
	}
	paidCount := cmp.Or(uint64(b.CompensationBudget), approved.GetCompensationBudget(), consent.DefaultCompensationBudget) / cost
	// The ledger itself reserves one round. An amendment does not shorten the training for the others.
	if reservedCount := b.countReservedQueries(paidCount); reservedCount > 1 {
		return min(limit, max(paidCount-reservedCount, approved.GetVersionLimit()))
	}
	return limit
}

// countReservedQueries returns at least 1, for an evaluation, and otherwise at most a quarter of the roundCount that a budget allows.
func (b *builder) countReservedQueries(roundCount uint64) uint64 {
	// A paper has statistics, coefficients, an evaluation, and subgroups or curves. The AUC of a rare outcome takes further rounds.
	const paperQueryCount, rankingRoundCount = 4, 4
	// minResolution is a cohort of 400 at the default budget. In a smaller one, those queries would show little but noise.
	const minResolution = 49
	count := uint64(paperQueryCount)
	switch {
	case b.amended != nil && b.amended.reservesOneQuery():
		return 1
	case b.spec == nil || b.spec.Preset != "" || float64(b.CohortSize) < minResolution*privacy.ComputeNoiseDeviation(b.privacy.Charge):
		return 1
	case len(b.spec.Classes) == 2:
		count += rankingRoundCount
	}
	return max(1, min(count, roundCount/4))
}

// reservesOneQuery reports whether the study has the version limit that earlier releases chose. An amendment does not shorten its training.
func (a *amendedStudy) reservesOneQuery() bool {
	signed := a.terms.Privacy
	return signed.IsPrivate() && a.config.GetVersionLimit() >= signed.Budget/signed.Charge-1
}

// reservesQueryCost is false if the budget pays too few rounds to spare one.
func (b *builder) reservesQueryCost(config *fedfencev1.RoundConfig, terms *fedfencev1.Terms) bool {
	if b.amended != nil {
		return b.amended.config.GetReservesQueryCost()
	}
	cost := consent.ComputeMaxRoundCost(config, terms)
	return cost > 0 && cmp.Or(config.GetCompensationBudget(), consent.DefaultCompensationBudget)/cost > 2
}

func (b *builder) newPrivatePlan() train.PrivatePlan {
	maxContributions := b.privacy.Budget / b.privacy.Charge
	return train.PrivatePlan{
		Spec: b.spec, ClipNorm: b.getClipNorm(), Charge: b.privacy.Charge, CohortSize: uint32(b.CohortSize),
		VersionCount: uint32(min(cmp.Or(b.planVersionCount(), maxContributions), maxContributions)),
	}
}

// addTrainingDefaults completes the request for a private study of a built-in architecture.
func (b *builder) addTrainingDefaults(request *fedfencev1.CreateStudyRequest) (err error) {
	plan := b.newPrivatePlan()
	request.Config.FedAdam = plan.NewFedAdam()
	learningRate, assumesScales := plan.ComputeLearningRate(), b.Model.SampleData == "" && b.Model.Ranges != nil
	if b.amended != nil {
		request.Config.FedAdam = cmp.Or(proto.CloneOf(b.amended.config.GetFedAdam()), request.Config.GetFedAdam())
		learningRate, err = b.computeAmendedLearningRate()
	} else if assumesScales && *cmp.Or(b.Model.Standardizes, new(true)) && plan.VersionCount >= minStandardizedVersionCount {
		if request.InitialQuery, err = plan.NewStandardizingQuery(); err != nil {
			return fmt.Errorf("model needs 'standardize: false', because the standardizing %w", err)
		}
	}
	if err == nil && b.isBuiltIn() && b.Model.LearningRate == 0 {
		b.spec.LearningRate, b.spec.MaxInputNorm, b.spec.NormalizesResiduals = learningRate, plan.ComputeMaxInputNorm(), plan.NormalizesResiduals()
		request.InitialModel, err = b.spec.EncodeModel(b.model.Parameters, b.model.Metadata)
	}
	return err
}

// addRowWeighting makes a built-in model weight all rows equally. An amendment keeps the study's weighting.
func (b *builder) addRowWeighting(request *fedfencev1.CreateStudyRequest) (err error) {
	config, weighsRowsEqually := request.GetConfig(), true
	var scale *train.RowScale
	switch {
	case b.spec == nil:
		return nil
	case b.amended != nil:
		if weighsRowsEqually, scale = b.amended.getSpec().WeighsRowsEqually, b.amended.getSpec().RowScale; weighsRowsEqually {
			config.MaxWeight = b.getMaxWeight(max(b.amended.config.GetMaxWeight(), 1))
		}
	case b.spec.Preset != "":
		weighsRowsEqually = false
	case !b.privacy.IsPrivate():
		config.MaxWeight = b.getMaxWeight(uint32(b.spec.BatchSize))
	case config.GetFedAdam() == nil:
		// FedAvg is the mean of the patients' models. Only FedAdam takes the same steps at any scale of the updates.
		weighsRowsEqually = false
	default:
		learningRate := cmp.Or(config.GetDeviceLearningRate(), float64(b.spec.LearningRate))
		scale = &train.RowScale{GradientBound: float32(config.GetClipNorm() / learningRate), Gain: float32(1 / config.GetFedAdam().GetLearningRate())}
	}
	request.InitialModel, err = train.SetRowWeighting(request.GetInitialModel(), weighsRowsEqually, scale)
	return err
}

// computeAmendedLearningRate keeps the gradient norm from which the study's updates are clipped.
func (b *builder) computeAmendedLearningRate() (float32, error) {
	_, spec, err := parseModel(b.amended.initialModel)
	if err != nil {
		return 0, err
	}
	config := b.amended.config
	learningRate := cmp.Or(config.GetDeviceLearningRate(), float64(cmp.Or(spec, b.spec).LearningRate))
	if config.GetTargetClippedShare() == 0 {
		learningRate *= b.getClipNorm() / config.GetClipNorm()
	}
	return float32(learningRate), nil
}

// addFedAvgLearningRate completes the request for a study without privacy. An amendment keeps the lower default of earlier releases.
func (b *builder) addFedAvgLearningRate(request *fedfencev1.CreateStudyRequest) (err error) {
	if b.spec == nil || !b.isBuiltIn() || b.Model.LearningRate != 0 || b.amended != nil && b.amended.getSpec().LearningRate == b.spec.LearningRate {
		return nil
	}
	b.spec.LearningRate = b.spec.ComputeFedAvgLearningRate()
	request.InitialModel, err = b.spec.EncodeModel(b.model.Parameters, b.model.Metadata)
	return err
}
