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
	case b.amended != nil && b.amended.minContributorCount <= uint32(b.CohortSize)/2:
		// Patients signed it, and would have to sign a lower one.
		return max(b.amended.minContributorCount, protocol.DefaultMinContributorCount)
	}
	plan := privacy.Plan{Charge: b.privacy.Charge, ParameterCount: b.model.CountTrainedValues(), CohortSize: uint32(b.CohortSize)}
	return max(plan.ComputeMinContributorCount(), protocol.DefaultMinContributorCount)
}

// chooseVersionLimit defaults to a limit under which training cannot spend the contribution that an evaluation needs.
func (b *builder) chooseVersionLimit() uint64 {
	switch {
	case b.Schedule.VersionLimit != nil:
		return uint64(*b.Schedule.VersionLimit)
	case !b.privacy.IsPrivate() || b.amended != nil && b.amended.config.GetVersionLimit() == 0:
		return 0
	}
	// A limit of 0 would be none. With one contribution each, only the patients outside the first cohort can evaluate.
	return max(1, b.privacy.Budget/b.privacy.Charge-1)
}

// reservesQueryCost is false if the budget pays too few rounds to spare one.
func (b *builder) reservesQueryCost(config *fedfencev1.RoundConfig, terms *fedfencev1.Terms) bool {
	if b.amended != nil {
		return b.amended.config.GetReservesQueryCost()
	}
	cost := consent.ComputeMaxRoundCost(config, terms)
	return cost > 0 && cmp.Or(config.GetCompensationBudget(), consent.DefaultCompensationBudget)/cost > 2
}

// addTrainingDefaults completes the request for a private study of a built-in architecture.
func (b *builder) addTrainingDefaults(request *fedfencev1.CreateStudyRequest) (err error) {
	maxContributions := b.privacy.Budget / b.privacy.Charge
	plan := train.PrivatePlan{
		Spec: b.spec, ClipNorm: b.getClipNorm(), Charge: b.privacy.Charge, CohortSize: uint32(b.CohortSize),
		VersionCount: uint32(min(cmp.Or(b.chooseVersionLimit(), maxContributions), maxContributions)),
	}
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
		b.spec.LearningRate = learningRate
		request.InitialModel, err = b.spec.BuildModel(b.Model.Seed)
	}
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
