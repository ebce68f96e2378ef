package studyfile_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/diff/fd"
	"gonum.org/v1/gonum/floats"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const mortalityStudy = `name: mortality
title: Mortality
terms: {purpose: research, currency: USD, compensation: 5, description: Test.}
schedule: {round_duration: 5s}
cohort_size: 2000
model: {architecture: logistic, label: death > 0, holdout: 0.2, ranges: {age: [40, 100]}}
`

type patient struct{ age, death float64 }

func generatePatients(intercept float64) []patient {
	patients, random := make([]patient, 2000), rand.New(rand.NewPCG(1, 0))
	for i := range patients {
		patients[i].age = 70 + 10*random.NormFloat64()
		if random.Float64() < 1/(1+math.Exp(-intercept-0.14*(patients[i].age-70))) {
			patients[i].death = 1
		}
	}
	return patients
}

// computeLogLoss takes the log odds at age 70, and their change per decade.
func computeLogLoss(patients []patient, coefficients []float64) (loss float64) {
	for _, p := range patients {
		loss += math.Log1p(math.Exp((1 - 2*p.death) * (coefficients[0] + coefficients[1]*(p.age-70)/10)))
	}
	return loss / float64(len(patients))
}

// simulateStudy runs all rounds with the arithmetic of devices and servers, and returns the arguments of computeLogLoss.
func simulateStudy(t *testing.T, request *fedfencev1.CreateStudyRequest, patients []patient, trainingCount int) []float64 {
	initial, err := tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig())
	require.NoError(t, err)
	file, config, charge, requested := initial.File, initial.Config, request.GetTerms().GetPrivacy().GetCharge(), request.GetInitialQuery()
	for version := uint64(0); ; version, requested = version+1, nil {
		model, err := tensor.ParseModel(file)
		require.NoError(t, err)
		spec, err := train.ParseSpec(model)
		require.NoError(t, err)
		if p, age := model.Parameters, spec.Features[0]; version == config.GetVersionLimit() {
			slope := (p[3] - p[2]) / age.Scale
			return []float64{float64(p[1] - p[0] + slope*(70-age.Mean)), float64(10 * slope)}
		}
		format := tensor.NewUpdateFormat(config, initial.ParameterCount, charge)
		var payloads [][]byte
		if requested != nil {
			format, payloads = tensor.NewQueryFormat(int(requested.GetValueCount()), charge), answerStatistics(t, requested, patients[:trainingCount])
		}
		for i := 0; i < trainingCount && requested == nil; i++ {
			data := map[string]train.FieldValues{"age": {"age": {float32(patients[i].age)}}, "death": {"death": {float32(patients[i].death)}}}
			update, err := mustSucceed(spec.Compile()).ComputeUpdate(t.Context(), model.Parameters, data, rand.New(rand.NewPCG(0, 0)))
			require.NoError(t, err)
			payload, err := model.EncodeUpdateWithIndicator(update.Delta, config.GetClipNorm())
			require.NoError(t, err)
			payloads = append(payloads, payload)
		}
		sum := tensor.Sum(privacy.SampleNoise(privacy.Seed{byte(version)}, charge, format.ParameterCount))
		for _, payload := range payloads {
			format.AddUpdate(sum, payload, 0, 1)
		}
		parent, err := tensor.ParseParent(file)
		require.NoError(t, err)
		file, err = parent.ComputeChild(requested, sum, uint64(len(patients)), format, tensor.DecayFedAdam(config.GetFedAdam(), version))
		require.NoError(t, err)
	}
}

func answerStatistics(t *testing.T, requested *fedfencev1.Query, patients []patient) (payloads [][]byte) {
	definition, err := query.ParseDefinition(requested.GetKind(), requested.GetDefinition(), int(requested.GetValueCount()))
	require.NoError(t, err)
	for _, p := range patients {
		values, err := definition.(*query.Statistics).ComputeValues(map[string][]string{"age": {fmt.Sprint(p.age)}})
		require.NoError(t, err)
		payload, err := tensor.EncodeQueryValues(values, true)
		require.NoError(t, err)
		payloads = append(payloads, payload)
	}
	return payloads
}

func loadMortalityStudy(t *testing.T, replacements ...string) (path string, _ *fedfencev1.CreateStudyRequest) {
	path, _ = writeStudy(t, strings.NewReplacer(replacements...).Replace(mortalityStudy))
	request, err := loadRequest(path)
	require.NoError(t, err)
	return path, request
}

func TestDefaultPrivateModelMatchesThePooledFit(t *testing.T) {
	for name, test := range map[string]struct {
		intercept float64
		ageRange  string
	}{"common outcome": {-1, "[40, 100]"}, "rare outcome": {-3.5, "[40, 100]"}, "range off center": {-1, "[40, 250]"}} {
		t.Run(name, func(t *testing.T) {
			const trainingCount = 1600
			patients := generatePatients(test.intercept)
			computeLoss := func(coefficients []float64) float64 { return computeLogLoss(patients[:trainingCount], coefficients) }
			pooled := []float64{0, 0}
			for range 300 {
				floats.AddScaled(pooled, -4, fd.Gradient(nil, computeLoss, pooled, nil))
			}
			_, request := loadMortalityStudy(t, "[40, 100]", test.ageRange)
			trained := simulateStudy(t, request, patients, trainingCount)
			t.Logf("odds ratio %.2f, pooled %.2f; loss %.4f, pooled %.4f", math.Exp(trained[1]), math.Exp(pooled[1]), computeLoss(trained), computeLoss(pooled))
			require.InEpsilon(t, math.Exp(pooled[1]), math.Exp(trained[1]), 0.25)
			require.InDelta(t, computeLoss(pooled), computeLoss(trained), 0.02)
		})
	}
}

func TestDefaultMinimumOfContributorsFollowsFromTheNoise(t *testing.T) {
	for expected, replacements := range map[uint32][]string{
		163: {"2000", "1000"},
		250: {"2000", "1000", "logistic", "mlp"},
		20:  {"Test.", "Test., privacy: {epsilon: 100}"},
		25:  {"2000", "50", "logistic", "mlp"},
	} {
		_, request := loadMortalityStudy(t, replacements...)
		require.Equal(t, expected, request.GetTerms().GetMinContributorCount(), replacements)
	}
}

func TestAmendmentKeepsTheDefaultsThatAStudyWasCreatedWith(t *testing.T) {
	path, created := loadMortalityStudy(t, "holdout: 0.2", "learning_rate: 0.1", "5s}",
		"5s, version_limit: 0}\nmin_contributors: 20\nfedadam: {learning_rate: 0.03, beta2: 0.99, tau: 0.0001, decay_versions: 0}")
	require.True(t, created.GetConfig().GetReservesQueryCost())
	created.Config.ReservesQueryCost = false
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(mortalityStudy, "holdout: 0.2, ", "", 1)), 0o600))
	file, err := studyfile.LoadFile(path)
	require.NoError(t, err)
	amendment, err := file.BuildAmendment(&fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}, created.GetInitialModel())
	require.NoError(t, err)
	require.Equal(t, created.GetConfig().String(), amendment.GetConfig().String())
	require.Equal(t, created.GetTerms().GetDocument(), amendment.GetTerms().GetDocument())
}

func TestDefaultVersionLimitReservesTheQueriesOfAPaper(t *testing.T) {
	for expected, replacements := range map[uint64][]string{
		27: nil,
		31: {"logistic, label: death > 0", "linear, label: pulse", "ranges: {", "ranges: {pulse: [40, 120], "},
		34: {"2000", "300"},
		9:  {"Test.", "Test., privacy: {max_contributions: 12}"},
	} {
		_, request := loadMortalityStudy(t, replacements...)
		require.Equal(t, expected, request.GetConfig().GetVersionLimit(), replacements)
	}
}

func TestDefaultVersionLimitReservesTheCompensationOfThoseQueries(t *testing.T) {
	// A round pays up to 2,020 patients, so the default budget pays 49, 33, 16 and 7 rounds. The ledger reserves the last one.
	for compensation, expected := range map[string]uint64{"10": 27, "15": 25, "30": 12, "70": 27} {
		_, request := loadMortalityStudy(t, "compensation: 5", "compensation: "+compensation)
		require.Equal(t, expected, request.GetConfig().GetVersionLimit(), compensation)
	}
}

func TestAmendedCompensationBudgetOnlyRaisesTheVersionLimit(t *testing.T) {
	path, created := loadMortalityStudy(t, "compensation: 5", "compensation: 30")
	require.EqualValues(t, 27, created.GetConfig().GetFedAdam().GetDecayVersions())
	for addition, expected := range map[string]uint64{"": 12, "compensation_budget: 3000000\n": 27, "compensation_budget: 800000\n": 12} {
		require.NoError(t, os.WriteFile(path, []byte(addition+strings.Replace(mortalityStudy, "compensation: 5", "compensation: 30", 1)), 0o600))
		file, err := studyfile.LoadFile(path)
		require.NoError(t, err)
		amendment, err := file.BuildAmendment(&fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}, created.GetInitialModel())
		require.NoError(t, err)
		require.Equal(t, expected, amendment.GetConfig().GetVersionLimit(), addition)
	}
}

func TestAmendmentKeepsTheEarlierVersionLimitAndLearningRate(t *testing.T) {
	withoutPrivacy := []string{"Test.}", "Test., privacy: none}\nclip_norm: 1"}
	for _, test := range []struct{ common, earlier []string }{
		{nil, nil}, {nil, []string{"5s}", "5s, version_limit: 34}"}},
		{withoutPrivacy, nil}, {withoutPrivacy, []string{"holdout:", "learning_rate: 0.1, holdout:"}},
	} {
		path, _ := loadMortalityStudy(t, test.common...)
		_, created := loadMortalityStudy(t, append(test.earlier, test.common...)...)
		study := &fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}
		amendment, err := mustSucceed(studyfile.LoadFile(path)).BuildAmendment(study, created.GetInitialModel())
		require.NoError(t, err)
		require.Equal(t, created.GetConfig().String(), amendment.GetConfig().String(), test)
	}
}
