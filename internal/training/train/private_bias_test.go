package train

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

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
	require.InDelta(t, pooledSlope, meanSlope, math.Log(1.25))
}
