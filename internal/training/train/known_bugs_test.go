package train

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestKnownBugModelHasTheValuesOfOneSampleRow(t *testing.T) {
	const rowCount, viralLoad = 200, 740_000
	text := "viral_load,diagnosis,y\n" + strings.Repeat("20,asthma,0\n40,diabetes,1\n", rowCount/2-1) + fmt.Sprintf("30,asthma,0\n%d,huntington,1\n", viralLoad)
	model, spec := buildModel(t, Definition{Architecture: "logistic", SampleData: writeFile(t, text), Label: "y"}.AddPrivateDefaults())
	const message = "if devices no longer get the value, update sample-data-leaks-to-devices.md"
	require.Contains(t, model.Metadata[specMetadataKey], "huntington", message)
	// One dominant value x among n rows gives a deviation of about x / √n.
	require.InEpsilon(t, viralLoad, float64(spec.Features[len(spec.Features)-1].Scale)*math.Sqrt(rowCount), 0.15, message)
}

func TestKnownBugTrainedVersionOfAnOwnModelCountsAsUntrained(t *testing.T) {
	file, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight"}}, []float32{0}, nil)
	require.NoError(t, err)
	initial, err := tensor.PrepareStudy(file, &fedfencev1.RoundConfig{ClipNorm: 1})
	require.NoError(t, err)
	parent, err := tensor.ParseModel(initial.File)
	require.NoError(t, err)
	file, err = parent.ApplyAggregate(tensor.Sum{1000}, 1, tensor.NewUpdateFormat(initial.Config, initial.ParameterCount, 0), nil)
	require.NoError(t, err)
	trained, err := tensor.ParseModel(file)
	require.NoError(t, err)
	require.NotZero(t, trained.Parameters[0])
	require.False(t, HasTrainedWeights(trained), "if it is now recognized, update standardize-corrupts-own-trained-model.md")
}

func TestKnownBugPrivateDefaultsOverstateTheOddsRatioOfASmallCohort(t *testing.T) {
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

	definition := Definition{Architecture: "logistic", SampleData: writeFile(t, text.String()), Label: "outcome"}
	spec, err := definition.AddPrivateDefaults().BuildSpec("")
	require.NoError(t, err)
	table, err := spec.LoadFile(definition.SampleData)
	require.NoError(t, err)
	_, charge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	plan := PrivatePlan{spec, PrivateClipNorm, charge, cohortSize, privacy.DefaultMaxContributions}
	spec.LearningRate, spec.MaxInputNorm = plan.ComputeLearningRate(), plan.ComputeMaxInputNorm()
	var cohort []map[string]FieldValues
	for i := range cohortSize {
		cohort = append(cohort, readFields(spec, table.SliceRows(i, i+1)))
	}
	var meanSlope float64
	for seed := range byte(studyCount) {
		study := newOfflineStudy(t, spec, &fedfencev1.RoundConfig{ClipNorm: PrivateClipNorm, FedAdam: plan.NewFedAdam()}, charge, seed)
		for range privacy.DefaultMaxContributions {
			study.publishVersion(cohort)
		}
		weights := study.head.Parameters[2:] // The two biases come first.
		meanSlope += float64((weights[1]-weights[0])*10/spec.Features[0].Scale) / studyCount
	}
	t.Log("odds ratio", math.Exp(meanSlope), "pooled", math.Exp(pooledSlope))
	require.Greater(t, math.Exp(meanSlope-pooledSlope), 1.25, "if the bias is gone, update private-coefficients-too-extreme.md")
}
