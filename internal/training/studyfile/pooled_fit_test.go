package studyfile_test

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// row has standardized features, and a label of 0 or 1.
type row struct {
	features []float64
	label    float64
}

// cohort has the rows of each patient.
type cohort [][]row

// predictRisk takes the intercept, followed by one coefficient per feature.
func predictRisk(coefficients, features []float64) float64 {
	return 1 / (1 + math.Exp(-coefficients[0]-floats.Dot(coefficients[1:], features)))
}

// generateCohort ends a patient's rows at the first event, or after periodCount rows.
func generateCohort(seed uint64, patientCount, periodCount int, coefficients ...float64) cohort {
	patients, random := make(cohort, patientCount), rand.New(rand.NewPCG(seed, 0))
	for i := range patients {
		next := row{features: make([]float64, len(coefficients)-1)}
		for j := range next.features {
			next.features[j] = random.NormFloat64()
		}
		for len(patients[i]) < periodCount && next.label == 0 {
			if random.Float64() < predictRisk(coefficients, next.features) {
				next.label = 1
			}
			patients[i] = append(patients[i], next)
		}
	}
	return patients
}

// fitPooled returns the maximum-likelihood coefficients, by Newton's method.
func (c cohort) fitPooled() []float64 {
	rows, size := slices.Concat(c...), 1+len(c[0][0].features)
	coefficients := make([]float64, size)
	for range 15 {
		step, hessian := mat.NewVecDense(size, nil), mat.NewSymDense(size, nil)
		for _, r := range rows {
			inputs, risk := mat.NewVecDense(size, append([]float64{1}, r.features...)), predictRisk(coefficients, r.features)
			step.AddScaledVec(step, r.label-risk, inputs)
			hessian.SymRankOne(hessian, risk*(1-risk), inputs)
		}
		floats.Add(coefficients, mustSucceed(step, step.SolveVec(hessian, step)).RawVector().Data)
	}
	return coefficients
}

// loadStudy returns the defaults for c. The ranges give each feature the mean 0 and the scale 1.
func (c cohort) loadStudy(t *testing.T, replacements ...string) *fedfencev1.CreateStudyRequest {
	var ranges []string
	for i := range c[0][0].features {
		ranges = append(ranges, fmt.Sprintf("x%02d: [-3, 3]", i))
	}
	_, request := loadMortalityStudy(t, append(replacements, "compensation: 5", "compensation: 1", "2000", fmt.Sprint(len(c)),
		"holdout: 0.2", `standardize: false, fields: {all: ["*"]}`, "age: [40, 100]", strings.Join(ranges, ", "))...)
	return request
}

func (c cohort) listDeviceData() (devices []map[string]train.FieldValues) {
	for _, rows := range c {
		columns := train.FieldValues{}
		for _, r := range rows {
			columns["death"] = append(columns["death"], float32(r.label))
			for i, value := range r.features {
				name := fmt.Sprintf("x%02d", i)
				columns[name] = append(columns[name], float32(value))
			}
		}
		devices = append(devices, map[string]train.FieldValues{"all": columns})
	}
	return devices
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (c cohort) fitModel(request *fedfencev1.CreateStudyRequest, seed byte) *tensor.Model {
	return fitDevices(c.listDeviceData(), request, seed)
}

// fitDevices runs every round with the training, clipping, noise and optimizer of devices and servers.
func fitDevices(devices []map[string]train.FieldValues, request *fedfencev1.CreateStudyRequest, seed byte) *tensor.Model {
	initial := mustSucceed(tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig()))
	model, config, charge := mustSucceed(tensor.ParseModel(initial.File)), initial.Config, request.GetTerms().GetPrivacy().GetCharge()
	network, random := mustSucceed(mustSucceed(train.ParseSpec(model)).Compile()), rand.New(rand.NewPCG(0, 0))
	for version := range config.GetVersionLimit() {
		format := tensor.NewUpdateFormat(config, initial.ParameterCount, charge)
		sum, totalWeight, indicators := format.NewSum(), uint64(0), tensor.IndicatorSums{}
		for _, data := range devices {
			update := mustSucceed(network.ComputeUpdate(context.Background(), model.Parameters, data, random))
			weight := min(update.Weight, format.MaxWeight)
			totalWeight += uint64(weight)
			if !format.HasClippingIndicator {
				payload, exponent, err := model.EncodeUpdate(update.Delta, format.ClipNorm, format.MaxScaleExponent, charge > 0)
				format.AddUpdate(sum, mustSucceed(payload, err), exponent, int64(weight))
				continue
			}
			payload := mustSucceed(model.EncodeUpdateWithIndicator(update.Delta, format.ClipNorm))
			format.AddUpdate(sum, payload, 0, 1)
			format.AddIndicator(&indicators, format.ReadIndicator([][]byte{payload}))
		}
		if charge > 0 {
			noise := privacy.SampleNoise(privacy.Seed{byte(version), seed}, charge, len(sum)+1)
			for i := range sum {
				sum[i] += noise[i]
			}
			if share, _ := format.EstimateShares(sum, noise, indicators, totalWeight); config.GetTargetClippedShare() > 0 {
				config.ClipNorm = tensor.AdaptClipNorm(config, share)
			}
		}
		model = mustSucceed(tensor.ParseModel(mustSucceed(model.ApplyAggregate(sum, totalWeight, format, tensor.DecayFedAdam(config.GetFedAdam(), version)))))
	}
	return model
}

// fitFederated returns the coefficients of fitModel.
func (c cohort) fitFederated(request *fedfencev1.CreateStudyRequest, seed byte) []float64 {
	model := c.fitModel(request, seed)
	spec := mustSucceed(train.ParseSpec(model))
	coefficients, weights := []float64{float64(model.Parameters[1] - model.Parameters[0])}, model.Parameters[2:]
	for i, feature := range spec.Features {
		coefficients = append(coefficients, float64((weights[len(spec.Features)+i]-weights[i])/feature.Scale))
	}
	return coefficients
}

// computeSlope returns the least-squares factor from the pooled coefficients to the federated ones, without the intercepts.
func computeSlope(federated, pooled []float64) float64 {
	return floats.Dot(federated[1:], pooled[1:]) / floats.Dot(pooled[1:], pooled[1:])
}

func TestDefaultCoefficientsMatchThePooledFitAtAnyPrevalence(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	t.Parallel()
	for prevalence, intercept := range map[float64]float64{0.005: -5.99, 0.05: -3.54, 0.25: -1.40} {
		t.Run(fmt.Sprint(prevalence), func(t *testing.T) {
			slopes, eventShares := make([]float64, 20), make([]float64, 20)
			var fits sync.WaitGroup
			for seed := range slopes {
				patients := generateCohort(uint64(seed), 20_000, 1, intercept, 0.9, 0.6, 0.4, 0.3, 0)
				eventShares[seed] = patients.computeMean(func(r row) float64 { return r.label })
				request := patients.loadStudy(t)
				fits.Go(func() {
					slopes[seed] = computeSlope(patients.fitFederated(request, byte(seed)), patients.fitPooled())
				})
			}
			fits.Wait()
			t.Logf("slopes: %.3f", slices.Sorted(slices.Values(slopes)))
			require.InEpsilon(t, prevalence, floats.Sum(eventShares)/20, 0.05)
			require.GreaterOrEqual(t, floats.Count(func(slope float64) bool { return math.Abs(slope-1) <= 0.15 }, slopes), 18)
		})
	}
}

func (c cohort) computeMean(getValue func(row) float64) (mean float64) {
	rows := slices.Concat(c...)
	for _, r := range rows {
		mean += getValue(r) / float64(len(rows))
	}
	return mean
}

// repeatRows gives each patient the same row count times.
func (c cohort) repeatRows(count int) cohort {
	for i := range c {
		c[i] = slices.Repeat(c[i], count)
	}
	return c
}

func TestDefaultModelPredictsTheObservedRiskWithSeveralRowsPerPatient(t *testing.T) {
	t.Parallel()
	periods := generateCohort(1, 2000, 12, -3.2, 0.5, 0.7)
	for name, test := range map[string]struct {
		patients     cohort
		replacements []string
	}{
		"periods":                        {patients: periods},
		"equal rows":                     {patients: generateCohort(1, 2000, 1, -1.5, 0.5, 0.7).repeatRows(30)},
		"equal rows with a rare outcome": {patients: generateCohort(1, 2000, 1, -3.3, 0.5, 0.7).repeatRows(30)},
		"periods with a clip norm":       {periods, []string{"Test.}", "Test.}\nclip_norm: 1"}},
		"periods without the share":      {periods, []string{"Test.}", "Test.}\nreports_clipping: false"}},
		"periods with a target share":    {periods, []string{"Test.}", "Test.}\ntarget_clipped_share: 0.02"}},
		"periods without privacy":        {periods, []string{"Test.}", "Test., privacy: none}\nclip_norm: 1", "5s}", "5s, version_limit: 300}"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			federated := test.patients.fitFederated(test.patients.loadStudy(t, test.replacements...), 0)
			require.InDelta(t, 1, test.patients.computeRiskRatio(federated), 0.15)
			require.InDelta(t, 1, computeSlope(federated, test.patients.fitPooled()), 0.2)
		})
	}
}

// computeRiskRatio returns the mean predicted risk over the observed one.
func (c cohort) computeRiskRatio(coefficients []float64) float64 {
	return c.computeMean(func(r row) float64 { return predictRisk(coefficients, r.features) }) / c.computeMean(func(r row) float64 { return r.label })
}

// The noise of a single run is as large as the tolerance, so this takes the median of several.
func TestSmallCohortPredictsTheObservedRiskWithAnyRowCount(t *testing.T) {
	t.Parallel()
	for name, generate := range map[string]func(seed uint64) cohort{
		"one row":    func(seed uint64) cohort { return generateCohort(seed, 200, 1, -1.5, 0.5, 0.7) },
		"12 periods": func(seed uint64) cohort { return generateCohort(seed, 200, 12, -3.2, 0.5, 0.7) },
		"60 periods": func(seed uint64) cohort { return generateCohort(seed, 200, 60, -4.8, 0.5, 0.7) },
		"equal rows": func(seed uint64) cohort { return generateCohort(seed, 200, 1, -1.5, 0.5, 0.7).repeatRows(30) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ratios := make([]float64, 11)
			for seed := range ratios {
				patients := generate(uint64(seed))
				ratios[seed] = patients.computeRiskRatio(patients.fitFederated(patients.loadStudy(t), byte(seed)))
			}
			slices.Sort(ratios)
			t.Logf("predicted over observed risk: %.2f", ratios)
			require.InDelta(t, 1, ratios[len(ratios)/2], 0.15)
		})
	}
}

func TestDefaultSlopesOfARareOutcomeConverge(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	const seedCount = 6
	var meanRatio float64
	for seed := range uint64(seedCount) {
		patients := generateCohort(seed, 20_000, 1, -5.99, 0.9, 0.6, 0.4, 0.3, 0)
		fitted, pooled := patients.fitFederated(patients.loadStudy(t), byte(seed))[1:], patients.fitPooled()[1:]
		meanRatio += floats.Dot(fitted, pooled) / floats.Dot(pooled, pooled) / seedCount
	}
	t.Logf("slopes over the pooled ones: %.3f", meanRatio)
	require.InDelta(t, 1, meanRatio, 0.03)
}

func TestDefaultMLPFitsARareOutcome(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	patients := generateCohort(0, 20_000, 1, -5.99, 0.9, 0.6, 0.4, 0.3, 0)
	model, pooled := patients.fitModel(patients.loadStudy(t, "logistic", "mlp"), 0), patients.fitPooled()
	pooledLoss := patients.computeMean(func(r row) float64 { return -math.Log(math.Abs(1 - r.label - predictRisk(pooled, r.features))) })
	var records [][]string
	for _, r := range slices.Concat(patients...) {
		records = append(records, strings.Fields(strings.Trim(fmt.Sprintf("%.5f", r.features), "[]")+fmt.Sprint(" ", r.label)))
	}
	spec := mustSucceed(train.ParseSpec(model))
	table := mustSucceed(spec.LoadRecords([]string{"x00", "x01", "x02", "x03", "x04", "death"}, records, nil))
	loss := spec.NewEvaluator(table).EvaluateParameters(model.Parameters).Scores.Metrics[query.MetricLoss]
	t.Logf("loss over that of the pooled logistic fit: %.3f", loss/pooledLoss)
	require.Less(t, loss, 1.08*pooledLoss)
}

func TestAmendmentKeepsTheRowWeightingAndTheInitialization(t *testing.T) {
	path, created := loadMortalityStudy(t, "logistic", "mlp")
	file := mustSucceed(studyfile.LoadFile(path))
	earlier := proto.CloneOf(created)
	require.NoError(t, file.ConvertToClusterVersion3(earlier))
	spec := mustSucceed(train.ParseSpec(mustSucceed(tensor.ParseModel(earlier.GetInitialModel()))))
	require.Nil(t, spec.RowScale)
	spec.HasSmallInitialWeights = false
	earlier.InitialModel = mustSucceed(spec.BuildModel(0))
	for _, request := range []*fedfencev1.CreateStudyRequest{created, earlier} {
		study := &fedfencev1.Study{Terms: request.GetTerms(), Config: request.GetConfig()}
		require.Equal(t, request.GetConfig().String(), mustSucceed(file.BuildAmendment(study, request.GetInitialModel())).GetConfig().String())
	}
}
