package train

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
	"gonum.org/v1/gonum/stat/distuv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// These tests estimate synthetic rows from a study's versions, and from manifests that an auditor reads or a researcher infers.
const (
	participantCount, recordFeatureCount = 486, 13
	// A row counts as recovered if its label is right and each feature is within this many standard deviations.
	recoveryTolerance = 0.1
	// labelNormShare is the mean part of an update that is in the label's coordinate: the mean of 1/norm(1, features).
	labelNormShare = 0.281
	// maxAccuracyGain is the project's target for guesses of a balanced label.
	maxAccuracyGain = 0.05
)

type patientRow struct {
	features []float64
	label    int
}

func generateRows(random *rand.Rand) []patientRow {
	rows := make([]patientRow, participantCount)
	for i, rank := range random.Perm(len(rows)) {
		rows[i].label = rank % 2
		for range recordFeatureCount {
			rows[i].features = append(rows[i].features, random.NormFloat64())
		}
	}
	return rows
}

// drawManifests returns a matrix with a row per version, and a 1 in the column of each contributor.
func drawManifests(random *rand.Rand, cohortSize, contributionCount int) *mat.Dense {
	var cells []float64
	for range contributionCount {
		for cohort := range slices.Chunk(random.Perm(participantCount), cohortSize) {
			row := make([]float64, participantCount)
			for _, patient := range cohort {
				row[patient] = 1
			}
			cells = append(cells, row...)
		}
	}
	return mat.NewDense(len(cells)/participantCount, participantCount, cells)
}

// inferManifests returns the manifests that follow from the times of signing. One patient signs before each round, and
// the cohort has room for all, so each contributes to the next contributionCount versions. The indexes wrap, as in a longer study.
func inferManifests(contributionCount int) *mat.Dense {
	manifests := mat.NewDense(participantCount, participantCount, nil)
	for patient := range participantCount {
		for offset := range contributionCount {
			manifests.Set((patient+offset)%participantCount, patient, 1)
		}
	}
	return manifests
}

func newLogisticSpec() *Spec {
	spec := &Spec{LearningRate: 0.1, BatchSize: 1, EpochCount: 1, Label: Column{Name: "diagnosis", Scale: 1}, Classes: []string{"no", "yes"}}
	for i := range recordFeatureCount {
		spec.Features = append(spec.Features, Column{Name: fmt.Sprint(i), Scale: 1})
	}
	return spec
}

// publishVersions runs a study with one row per device.
// It returns each version's difference from its parent, multiplied by the number of contributors.
func publishVersions(t *testing.T, rows []patientRow, manifests *mat.Dense, charge uint64, seed byte) *mat.Dense {
	spec, versionCount := newLogisticSpec(), manifests.RawMatrix().Rows
	data := make([]map[string]FieldValues, len(rows))
	for i, row := range rows {
		values := FieldValues{spec.Label.Name: {float32(row.label)}}
		for j, feature := range spec.Features {
			values[feature.Name] = []float32{float32(row.features[j])}
		}
		data[i] = map[string]FieldValues{"": values}
	}
	study := newOfflineStudy(t, spec, &fedfencev1.RoundConfig{ClipNorm: 0.0001}, charge, seed)
	differences := mat.NewDense(versionCount, spec.mustCompile().countParameters(), nil)
	for version := range versionCount {
		var cohort []map[string]FieldValues
		for patient, isContributor := range manifests.RawRowView(version) {
			if isContributor == 1 {
				cohort = append(cohort, data[patient])
			}
		}
		parent := study.head.Parameters
		study.publishVersion(cohort)
		for i, value := range study.head.Parameters {
			differences.Set(version, i, float64(len(cohort))*float64(value-parent[i]))
		}
	}
	return differences
}

// estimateRows applies a linear estimator of the updates. A row's update is a multiple of (1, features)
// in the outputs' difference, which is positive for the second class.
func estimateRows(estimator mat.Matrix, differences *mat.Dense) []patientRow {
	var updates mat.Dense
	updates.Mul(estimator, differences)
	rows := make([]patientRow, participantCount)
	for i := range rows {
		update := updates.RawRowView(i)
		bias, weights := update[1]-update[0], update[2:]
		rows[i].features = floats.SubTo(make([]float64, recordFeatureCount), weights[recordFeatureCount:], weights[:recordFeatureCount])
		if floats.Scale(1/bias, rows[i].features); bias > 0 {
			rows[i].label = 1
		}
	}
	return rows
}

// newLeastSquaresEstimator has the least squared error of all linear estimators if ridge is the noise's variance divided by the updates'.
func newLeastSquaresEstimator(t *testing.T, manifests *mat.Dense, ridge float64) mat.Matrix {
	var gram, estimator mat.Dense
	gram.Mul(manifests.T(), manifests)
	for i := range participantCount {
		gram.Set(i, i, gram.At(i, i)+ridge)
	}
	require.NoError(t, estimator.Solve(&gram, manifests.T()))
	return &estimator
}

type estimateScore struct{ rowCount, labelCount, recoveredCount int }

func (s *estimateScore) addRows(actual, estimated []patientRow) {
	for i, row := range actual {
		if s.rowCount++; row.label != estimated[i].label {
			continue
		}
		if s.labelCount++; floats.Distance(row.features, estimated[i].features, math.Inf(1)) < recoveryTolerance {
			s.recoveredCount++
		}
	}
}

func (s *estimateScore) computeAccuracy() float64 { return float64(s.labelCount) / float64(s.rowCount) }

func TestVersionsWithoutPrivacyRevealEveryRow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	rows, manifests := generateRows(random), drawManifests(random, 100, 125)
	var score estimateScore
	score.addRows(rows, estimateRows(newLeastSquaresEstimator(t, manifests, 0), publishVersions(t, rows, manifests, 0, 0)))
	require.Equal(t, participantCount, score.recoveredCount)
}

// The study has the default budget, which every patient spends, and the smallest cohort that CheckUtility accepts.
func TestPrivateVersionsRevealNoRow(t *testing.T) {
	testprogram.SkipIfShort(t)
	const trialCount = 30
	budget, charge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	cohortSize := privacy.Plan{Charge: charge, ParameterCount: newLogisticSpec().mustCompile().countParameters()}.ComputeMinCohortSize()
	random := rand.New(rand.NewPCG(1, 0))
	manifests := drawManifests(random, int(cohortSize), privacy.DefaultMaxContributions)
	leastSquares := newLeastSquaresEstimator(t, manifests, 0)
	var participants, others, summed estimateScore
	for trial := range byte(trialCount) {
		rows := generateRows(random)
		differences := publishVersions(t, rows, manifests, charge, trial)
		estimated := estimateRows(leastSquares, differences)
		participants.addRows(rows, estimated)
		others.addRows(generateRows(random), estimated)
		// Least squares amplifies noise. The sum of a patient's versions is a stronger estimator here.
		summed.addRows(rows, estimateRows(manifests.T(), differences))
	}
	t.Logf("cohort %d: labels right for %.3f of participants (%.3f by sums) and %.3f of others",
		cohortSize, participants.computeAccuracy(), summed.computeAccuracy(), others.computeAccuracy())
	require.Zero(t, participants.recoveredCount+summed.recoveredCount)
	require.LessOrEqual(t, participants.computeAccuracy()-others.computeAccuracy(), maxAccuracyGain)

	// The whole budget shifts the sum by sqrt(2*rho) standard deviations of the noise.
	bound := distuv.UnitNormal.CDF(labelNormShare * math.Sqrt(2e-9*float64(budget)))
	require.LessOrEqual(t, summed.computeAccuracy(), bound+3*math.Sqrt(0.25/float64(summed.rowCount)))
}

// measureAccuracyGain returns the share of labels that ridge regression guesses right, minus one half.
func measureAccuracyGain(t *testing.T, epsilon float64, manifests *mat.Dense) float64 {
	const trialCount = 60
	_, charge, err := privacy.ComputeBudget(epsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	noiseRatio := privacy.ComputeNoiseDeviation(charge) / labelNormShare
	estimator, random := newLeastSquaresEstimator(t, manifests, noiseRatio*noiseRatio), rand.New(rand.NewPCG(1, 0))
	var score estimateScore
	for trial := range byte(trialCount) {
		rows := generateRows(random)
		score.addRows(rows, estimateRows(estimator, publishVersions(t, rows, manifests, charge, trial)))
	}
	t.Logf("epsilon %g: labels right for %.3f of participants", epsilon, score.computeAccuracy())
	require.Zero(t, score.recoveredCount)
	return score.computeAccuracy() - 0.5
}

// docs/reference/privacy.md states these accuracies.
func TestResearcherWhoKnowsSigningTimesGuessesTheStatedShareOfLabels(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	for epsilon, expectedGain := range map[float64]float64{privacy.DefaultEpsilon: 0.06, 2.2: 0.04} {
		t.Run(fmt.Sprint(epsilon), func(t *testing.T) {
			t.Parallel()
			require.InDelta(t, expectedGain, measureAccuracyGain(t, epsilon, inferManifests(privacy.DefaultMaxContributions)), 0.005)
		})
	}
}
