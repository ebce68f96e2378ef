package query

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"gonum.org/v1/gonum/stat/distuv"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// The edges assume log odds with a deviation of 1.2 around -6. Correlated or skewed columns give others.
func TestPooledRanksCoverTheAUCWhateverTheFirstEdgesAre(t *testing.T) {
	testprogram.SkipIfShort(t)
	t.Parallel()
	const patientCount, binCount, roundCount, seedCount = 20_000, 100, 4, 100
	computeProbability := func(logOdds float64) float64 { return 1 / (1 + math.Exp(-logOdds)) }
	planned := &Ranking{RecordLimit: oneRecord, SumsRanks: true}
	for i := 1.0; i < binCount; i++ {
		planned.Edges = append(planned.Edges, computeProbability(-6+1.2*distuv.UnitNormal.Quantile(i/binCount)))
	}
	for _, actual := range []distuv.Normal{{Mu: -6, Sigma: 1.2}, {Mu: -6.8, Sigma: 1.8}, {Mu: -5.5, Sigma: 0.6}} {
		random := rand.New(rand.NewPCG(1, 1))
		probabilities, outcomes := make([]float64, patientCount), make([]float64, patientCount)
		var rankSum, eventCount, hitCount float64
		for i := range probabilities {
			if probabilities[i] = computeProbability(actual.Quantile((float64(i) + 0.5) / patientCount)); random.Float64() < probabilities[i] {
				outcomes[i], rankSum, eventCount = 1, rankSum+float64(i)-eventCount, eventCount+1
			}
		}
		var margins []float64
		for range seedCount {
			var report *Report
			var metadata map[string]string
			for range roundCount {
				ranking := ContinueRanking(planned, metadata, nil).(*Ranking)
				sums := make([]float64, ranking.CountValues())
				for i, probability := range probabilities {
					ranking.addPrediction(sums, probability, outcomes[i])
				}
				report, metadata = publishSums(t, ranking, scaleValues(sums, ranking.computeScale()), patientCount, defaultNoise, random)
			}
			area := report.Metrics[0]
			if margins = append(margins, area.Margin); math.Abs(area.Value-rankSum/eventCount/(patientCount-eventCount)) <= area.Margin {
				hitCount++
			}
		}
		slices.Sort(margins)
		t.Logf("%v: %v events, %v of %d covered, median margin %.3f", actual, eventCount, hitCount, seedCount, margins[seedCount/2])
		assert.GreaterOrEqual(t, hitCount, 0.93*seedCount, actual)
		assert.Less(t, margins[seedCount/2], 0.12, actual)
	}
}
