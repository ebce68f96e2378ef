package train

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

func TestPrivateDefaultsGiveThePooledOddsRatioOfASmallCohort(t *testing.T) {
	const cohortSize, studyCount, logOddsRatio = 150, 5, 1.36
	var text strings.Builder
	var scores, labels [cohortSize]float64
	text.WriteString("age,outcome\n")
	for i := range cohortSize {
		scores[i] = math.Sqrt2 * math.Erfinv((2*float64(i)+1)/cohortSize-1)
		if math.Mod(float64(i)*(math.Phi-1), 1) < 1/(1+math.Exp(-logOddsRatio*scores[i])) {
			labels[i] = 1
		}
		fmt.Fprintf(&text, "%.2f,%.0f\n", 60+10*scores[i], labels[i])
	}
	var pooledSlope, pooledIntercept float64
	for range 500 {
		var slopeGradient, interceptGradient float64
		for i, score := range scores {
			residual := labels[i] - 1/(1+math.Exp(-pooledSlope*score-pooledIntercept))
			slopeGradient, interceptGradient = slopeGradient+residual*score, interceptGradient+residual
		}
		pooledSlope, pooledIntercept = pooledSlope+slopeGradient/cohortSize, pooledIntercept+interceptGradient/cohortSize
	}

	meanSlope := 10 * trainMeanSlopes(t, text.String(), cohortSize, studyCount, 0)[0]
	t.Log("odds ratio", math.Exp(meanSlope), "pooled", math.Exp(pooledSlope))
	require.InDelta(t, pooledSlope, meanSlope, math.Log(1.25))
}

func TestPrivateCoefficientsOfManyFeaturesAreUnbiasedInASmallCohort(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		featureCount, cohortSize, sampleCount int
		correlation                           float64
	}{{8, 150, 16, 0}, {16, 150, 16, 0}, {32, 500, 3, 0}, {8, 60, 32, 0.3}, {16, 60, 32, 0.3}} {
		require.InDelta(t, 1, measureSlopeRatio(t, test.featureCount, test.cohortSize, test.sampleCount, 0, test.correlation), 0.2, "%+v", test)
	}
}

func TestKnownBugPrivateCoefficientsOfManyIndependentFeaturesAreTooSmallInASmallCohort(t *testing.T) {
	t.Parallel()
	ratio := measureSlopeRatio(t, 16, 60, 32, 0, 0)
	require.Greater(t, ratio, 0.0, "the model has learned nothing")
	require.Less(t, ratio, 0.75, "if the bias is gone, update private-coefficients-too-extreme.md")
}

func TestKnownBugPrivateCoefficientsOfARareOutcomeAreTooSmallInASmallCohort(t *testing.T) {
	t.Parallel()
	ratio := measureSlopeRatio(t, 8, 250, 8, -3.5, 0)
	require.Greater(t, ratio, 0.0, "the model has learned nothing")
	require.Less(t, ratio, 0.75, "if the bias is gone, update private-coefficients-too-extreme.md")
}

// measureSlopeRatio returns the mean ratio of the trained slopes to the true ones, which are equal. The features are normal, and each pair has the given correlation.
func measureSlopeRatio(t *testing.T, featureCount, cohortSize, sampleCount int, intercept, correlation float64) (slopeRatio float64) {
	trueSlope, random := 1.36/math.Sqrt(float64(featureCount)*(1+float64(featureCount-1)*correlation)), rand.New(rand.NewPCG(1, 0))
	for sample := range sampleCount {
		var text strings.Builder
		for i := range featureCount {
			fmt.Fprintf(&text, "x%d,", i)
		}
		text.WriteString("outcome\n")
		for range cohortSize {
			logit, commonPart := intercept, 0.0
			if correlation > 0 {
				commonPart = math.Sqrt(correlation) * random.NormFloat64()
			}
			for range featureCount {
				value := commonPart + math.Sqrt(1-correlation)*random.NormFloat64()
				logit += trueSlope * value
				fmt.Fprintf(&text, "%.2f,", value)
			}
			fmt.Fprintln(&text, random.Float64() < 1/(1+math.Exp(-logit)))
		}
		slopeRatio += stat.Mean(trainMeanSlopes(t, text.String(), cohortSize, 1, byte(sample)), nil) / trueSlope / float64(sampleCount)
	}
	t.Log("features", featureCount, "patients", cohortSize, "ratio to the true slope", slopeRatio)
	return slopeRatio
}

// trainMeanSlopes returns each feature's log odds ratio per unit, averaged over studyCount
// studies with the private defaults. text is a CSV file with one row for each of cohortSize devices.
func trainMeanSlopes(t *testing.T, text string, cohortSize, studyCount int, firstSeed byte) []float64 {
	definition := Definition{Architecture: "logistic", SampleData: writeFile(t, text), Label: "outcome"}
	spec, err := definition.AddPrivateDefaults().BuildSpec("")
	require.NoError(t, err)
	table, err := spec.LoadFile(definition.SampleData)
	require.NoError(t, err)
	_, charge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	plan := PrivatePlan{spec, PrivateClipNorm, charge, uint32(cohortSize), privacy.DefaultMaxContributions}
	spec.LearningRate, spec.MaxInputNorm, spec.NormalizesResiduals = plan.ComputeLearningRate(), plan.ComputeMaxInputNorm(), plan.NormalizesResiduals()
	var cohort []map[string]FieldValues
	for i := range cohortSize {
		cohort = append(cohort, readFields(spec, table.SliceRows(i, i+1)))
	}
	slopes := make([]float64, len(spec.Features))
	for seed := range byte(studyCount) {
		study := newOfflineStudy(t, spec, &fedfencev1.RoundConfig{ClipNorm: PrivateClipNorm, FedAdam: plan.NewFedAdam()}, charge, firstSeed+seed)
		for range privacy.DefaultMaxContributions {
			study.publishVersion(cohort)
		}
		weights := study.head.Parameters[2:] // The two biases come first.
		for i, feature := range spec.Features {
			slopes[i] += float64((weights[len(slopes)+i]-weights[i])/feature.Scale) / float64(studyCount)
		}
	}
	return slopes
}
