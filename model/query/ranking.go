package query

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// MetricMeanObserved is the share of a binary classifier's records that have the outcome.
const MetricMeanObserved = "mean_observed"

// Ranking spends a whole round on a binary classifier's AUC and on the outcome's prevalence. Several rounds on one model pool their results.
//
// The records without the outcome give a histogram of their predictions. Those with it give one too, or else only the sum of their ranks.
// That has far less noise for a rare outcome, but needs Edges near the quantiles of the first histogram.
type Ranking struct {
	RecordLimit
	// Edges divide the predicted probabilities into bins, each of which includes its upper edge.
	Edges     []float64 `json:"edges"`
	SumsRanks bool      `json:"sums_ranks,omitzero"`
	// EarlierRounds have the published counts of the versions just before, which ContinueRanking copies. Devices ignore them.
	EarlierRounds []RankingRound `json:"earlier_rounds,omitempty"`
}

// RankingRound has the counts that follow the record count, and the variance of the noise in each.
type RankingRound struct {
	Counts   []float64 `json:"counts"`
	Variance float64   `json:"variance"`
	// ParameterHash identifies the model that the round scored.
	ParameterHash string `json:"parameter_hash,omitempty"`
}

func hashParameters(parameters []float32) string {
	digest := sha256.New()
	_ = binary.Write(digest, binary.LittleEndian, parameters) // A hash does not fail.
	return hex.EncodeToString(digest.Sum(nil))
}

// listRankings returns those of a Ranking or of Subgroups, and nil for any other definition.
func listRankings(definition Definition) []*Ranking {
	switch d := definition.(type) {
	case *Ranking:
		return []*Ranking{d}
	case *Subgroups:
		return d.Rankings
	}
	return nil
}

// removeRoundsOfOtherModels keeps the EarlierRounds that scored the parameters in file.
// A training round or a rollback can come between the plan of a query and its round.
func removeRoundsOfOtherModels(rankings []*Ranking, file []byte) error {
	if len(rankings) == 0 {
		return nil
	}
	model, err := tensor.ParseModel(file)
	if err != nil {
		return err
	}
	hash := hashParameters(model.Parameters)
	for _, r := range rankings {
		r.EarlierRounds = slices.DeleteFunc(r.EarlierRounds, func(round RankingRound) bool { return round.ParameterHash != hash })
	}
	return nil
}

// GetKind implements Definition.
func (r *Ranking) GetKind() string { return KindRanking }

func (r *Ranking) countBins() int { return len(r.Edges) + 1 }

// CountValues implements Definition.
func (r *Ranking) CountValues() int {
	if r.SumsRanks {
		return 1 + r.countBins() + 2
	}
	return 1 + 2*r.countBins()
}

func (r *Ranking) validateFields() error {
	if count := len(r.Edges); count == 0 || count >= MaxBinCount || !slices.IsSorted(r.Edges) || !(r.Edges[0] > 0 && r.Edges[count-1] < 1) {
		return fmt.Errorf("ranking has %d edges, expected 1 to %d in ascending order, between 0 and 1", count, MaxBinCount-1)
	}
	for _, round := range r.EarlierRounds {
		if len(round.Counts) != r.CountValues()-1 || round.Variance < 0 {
			return fmt.Errorf("earlier round has %d counts and the variance %v, expected %d and at least 0", len(round.Counts), round.Variance, r.CountValues()-1)
		}
	}
	return nil
}

func (r *Ranking) computeScale() float64 { return r.computeVectorScale(maxSquaredRecordNorm) }

func (r *Ranking) computeRank(bin int) float64 { return (float64(bin) + 0.5) / float64(r.countBins()) }

// ComputeValues implements ScoreDefinition.
func (r *Ranking) ComputeValues(scores Scores) ([]float64, error) {
	values := make([]float64, r.CountValues())
	if scores.RecordCount <= 0 {
		return values, nil
	}
	if err := scores.checkPredictions(2); err != nil {
		return nil, err
	}
	for _, prediction := range scores.Predictions {
		r.addPrediction(values, prediction.Probabilities[1], float64(prediction.ActualClass))
	}
	return scaleValues(values, r.computeScale()*r.computeRecordWeight(scores.RecordCount)), nil
}

// addPrediction takes an outcome of 0 or 1, or its expectation.
func (r *Ranking) addPrediction(values []float64, probability, outcome float64) {
	bin, _ := slices.BinarySearch(r.Edges, probability)
	values[0], values[1+bin] = values[0]+1, values[1+bin]+recordNorm*(1-outcome)
	if positives := values[1+r.countBins():]; r.SumsRanks {
		positives[0], positives[1] = positives[0]+recordNorm*outcome*r.computeRank(bin), positives[1]+recordNorm*outcome*(1-r.computeRank(bin))
	} else {
		positives[bin] += recordNorm * outcome
	}
}

func (r *Ranking) fillReport(report *Report, _ noisySum, sums []noisySum) {
	var rounds [][]noisySum
	for _, round := range r.EarlierRounds {
		counts := make([]noisySum, len(round.Counts))
		for i, count := range round.Counts {
			counts[i] = noisySum{value: count, variance: round.Variance}
		}
		rounds = append(rounds, counts)
	}
	rounds = append(rounds, scaleSums(sums, 1.0/recordNorm))
	pooled := make([]noisySum, len(sums))
	for _, counts := range rounds {
		for i, count := range counts {
			pooled[i] = addSums(pooled[i], count)
		}
	}
	negatives, positives := pooled[:r.countBins()], pooled[r.countBins():]
	prevalence := estimateShare(addSums(positives...), addSums(negatives...))
	var area *Estimate
	if !r.SumsRanks {
		area = estimateAUC(negatives, positives)
	}
	// The edges of the first rounds may be so far from the quantiles that those rounds only widen the margin.
	for first := 0; r.SumsRanks && first < len(rounds); first++ {
		if candidate := r.estimateMeanRank(rounds[first:]); area == nil || candidate != nil && candidate.Margin < area.Margin {
			area = candidate
		}
	}
	if area != nil {
		area = probabilityRange.clampEstimate(area)
	}
	report.Metrics, report.PooledRoundCount = []NamedEstimate{{MetricAUC, area}, {MetricMeanObserved, prevalence}}, len(rounds)
}

// estimateMeanRank returns the AUC. The histogram bounds the error of the ranks that devices assumed, and the margin includes that bound.
func (r *Ranking) estimateMeanRank(rounds [][]noisySum) *Estimate {
	var ratio noisyRatio
	var errorBound, quantileVariance float64
	roundCount := float64(len(rounds))
	for _, counts := range rounds {
		negatives, total := counts[:r.countBins()], addSums(counts[:r.countBins()]...)
		if !total.isSignificant() {
			return nil
		}
		quantile, minError, maxError := 0.0, 0.0, 0.0
		for bin, count := range negatives {
			minError = min(minError, quantile-r.computeRank(bin))
			quantile += count.value / total.value
			maxError = max(maxError, quantile-r.computeRank(bin))
		}
		offset := (minError + maxError) / 2
		ratio = ratio.addTerm(counts[len(negatives)], 1+offset, 1).addTerm(counts[len(negatives)+1], offset, 1)
		errorBound += (maxError - offset) / roundCount
		quantileVariance += total.scaleSum(0.5 / (total.value * roundCount)).variance
	}
	if !ratio.denominator.isSignificant() {
		return nil
	}
	area := ratio.widenMargin(&Estimate{Value: probabilityRange.clampValue(ratio.numerator.value / ratio.denominator.value)}, probabilityRange)
	return &Estimate{area.Value, math.Hypot(area.Margin, privacy.MarginDeviations*math.Sqrt(quantileVariance)) + errorBound}
}

// buildNextRound returns the Ranking that pools its result with sums, which follow the record count of r's result.
func (r *Ranking) buildNextRound(sums []noisySum, parameterHash string) *Ranking {
	next, round := *r, RankingRound{Variance: sums[0].scaleSum(1.0 / recordNorm).variance, ParameterHash: parameterHash}
	for _, sum := range sums {
		round.Counts = append(round.Counts, math.Round(100*sum.value/recordNorm)/100)
	}
	if next.EarlierRounds = append(slices.Clip(r.EarlierRounds), round); r.SumsRanks && addSums(sums[:r.countBins()]...).isSignificant() {
		next.Edges = interpolateQuantiles(r.Edges, round.Counts[:r.countBins()])
	}
	return &next
}

// interpolateQuantiles returns edges that would give all bins equal counts. Within an inner bin the log odds count as
// uniform. The outer bins have exponential tails, whose scale is a tenth of the distance between them.
func interpolateQuantiles(edges, counts []float64) (quantiles []float64) {
	const tailScale, maxLogOdds = 0.1, 30
	logOdds, cumulative := make([]float64, len(edges)), make([]float64, len(counts))
	for i, edge := range edges {
		logOdds[i] = math.Log(edge / (1 - edge))
	}
	for i, count := range counts {
		cumulative[i] = max(count, 0)
	}
	floats.CumSum(cumulative, cumulative)
	last, total := len(edges)-1, cumulative[len(counts)-1]
	scale := tailScale * (logOdds[last] - logOdds[0])
	for i := range edges {
		var value float64
		target := total * float64(i+1) / float64(len(counts))
		switch bin, _ := slices.BinarySearch(cumulative, target); bin {
		case 0:
			value = logOdds[0] + scale*math.Log(target/cumulative[0])
		case len(edges):
			value = logOdds[last] - scale*math.Log((total-target)/(total-cumulative[last]))
		default:
			value = logOdds[bin-1] + (logOdds[bin]-logOdds[bin-1])*(target-cumulative[bin-1])/(cumulative[bin]-cumulative[bin-1])
		}
		quantiles = append(quantiles, 1/(1+math.Exp(-min(max(value, -maxLogOdds), maxLogOdds))))
	}
	slices.Sort(quantiles) // Rounding may exchange equal neighbors.
	return quantiles
}

// ContinueRanking returns the query that pools planned, a Ranking or Subgroups of them, with the result in the
// metadata of a version that has parameters. It returns planned itself unless that result is of the same kind, groups and RecordLimit.
func ContinueRanking(planned ScoreDefinition, metadata map[string]string, parameters []float32) ScoreDefinition {
	definition, result, err := parseVersionResult(metadata)
	if err != nil || definition.getRecordLimit() != planned.getRecordLimit() {
		return planned
	}
	sums, hash := decodeSums(definition, result)[1:], hashParameters(parameters)
	if previous, isRanking := definition.(*Ranking); isRanking && planned.GetKind() == KindRanking {
		return previous.buildNextRound(sums, hash)
	}
	previous, wasGrouped := definition.(*Subgroups)
	if grouped, isGrouped := planned.(*Subgroups); !wasGrouped || !isGrouped || !previous.hasSameRankings(grouped) {
		return planned
	}
	for i, groupSums := range previous.splitSums(sums) {
		previous.Rankings[i] = previous.Rankings[i].buildNextRound(groupSums[1:], hash)
	}
	return previous
}

func (r *Ranking) predictValues(assumptions Assumptions) ([]float64, error) {
	values := make([]float64, r.CountValues())
	if err := assumptions.Scores.checkPredictions(2); err != nil {
		return nil, err
	}
	for _, prediction := range assumptions.Scores.Predictions {
		r.addPrediction(values, prediction.Probabilities[1], prediction.Probabilities[1])
	}
	return scaleValues(values, r.computeScale()/values[0]), nil
}
