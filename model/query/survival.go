package query

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Survival asks for a Kaplan-Meier curve, or one for each group.
type Survival struct {
	RecordLimit
	FollowUp
	Outcome Variable  `json:"outcome"`
	By      *Grouping `json:"by,omitempty"`
}

// SurvivalCurve has one point for the end of each interval.
type SurvivalCurve struct {
	Group  string          `json:"group,omitempty"`
	Points []SurvivalPoint `json:"points"`
}

// SurvivalPoint describes one interval. A record that is censored within it counts as at risk by the fraction that it completed.
type SurvivalPoint struct {
	Time        float64  `json:"time"`
	AtRiskCount Estimate `json:"at_risk"`
	EventCount  Estimate `json:"events"`
	// Survival is nil if too few records remain.
	Survival *Interval `json:"survival"`
}

// GetKind implements Definition.
func (s *Survival) GetKind() string { return KindSurvival }

// CountValues implements Definition. For each group and interval, the vector has the events, and the records that are censored at its end.
func (s *Survival) CountValues() int { return 1 + 2*len(s.IntervalEnds)*s.By.CountGroups() }

// ListColumnNames implements RecordDefinition.
func (s *Survival) ListColumnNames() []string {
	if s.By == nil {
		return []string{s.Outcome.Name, s.TimeColumn}
	}
	return []string{s.Outcome.Name, s.TimeColumn, s.By.Name}
}

func (s *Survival) validateFields() error {
	err := cmp.Or(s.Outcome.validateEvent(), s.validateIntervals(), checkDistinctNames("column", s.ListColumnNames()))
	if err != nil || s.By == nil {
		return err
	}
	return s.By.validateGroups()
}

func (s *Survival) computeScale() float64 { return s.computeVectorScale(maxSquaredRecordNorm) }

// ComputeValues implements RecordDefinition. It leaves out a record without an outcome, or with a missing or negative time.
func (s *Survival) ComputeValues(cellsByColumn map[string][]string) ([]float64, error) {
	records, indexes, err := parseCompleteRecords(cellsByColumn, []Variable{s.Outcome, {Name: s.TimeColumn}})
	if err != nil {
		return nil, err
	}
	if s.By != nil && len(cellsByColumn[s.By.Name]) != len(cellsByColumn[s.TimeColumn]) {
		return nil, fmt.Errorf("column %q is absent, or does not have %d cells", s.By.Name, len(cellsByColumn[s.TimeColumn]))
	}
	return s.sumRecords(records, func(i int) int { return s.By.findGroup(cellsByColumn[s.By.Name][indexes[i]]) }), nil
}

// sumRecords takes the outcome and the time of each record. With By, findGroup returns the group of the record at an index.
func (s *Survival) sumRecords(records [][]float64, findGroup func(index int) int) []float64 {
	values := make([]float64, s.CountValues())
	for i, record := range records {
		if record[1] < 0 {
			continue
		}
		counts := values[1:]
		if values[0]++; s.By != nil {
			counts = counts[2*len(s.IntervalEnds)*findGroup(i):]
		}
		index, fraction, isEvent := s.locateTime(record[1], record[0] == 1)
		if isEvent {
			counts[2*index] += recordNorm
		} else if counts[2*index+1] += recordNorm * fraction; index > 0 {
			counts[2*index-1] += recordNorm * (1 - fraction)
		}
	}
	return scaleValues(values, s.computeScale()*s.computeRecordWeight(int(values[0])))
}

func (s *Survival) fillReport(report *Report, _ noisySum, sums []noisySum) {
	for group, counts := range slices.Collect(slices.Chunk(scaleSums(sums, 1.0/recordNorm), 2*len(s.IntervalEnds))) {
		if s.By.isReported(group, addSums(counts...)) {
			report.Curves = append(report.Curves, SurvivalCurve{s.By.formatGroup(group), s.estimateCurve(counts)})
		}
	}
}

func (s *Survival) estimateCurve(counts []noisySum) []SurvivalPoint {
	points, noiseVariance := make([]SurvivalPoint, len(s.IntervalEnds)), counts[0].variance
	// greenwoodSum is the sampling variance of the logarithm of survival. It is also its derivative by any count of a later interval.
	survival, greenwoodSum, squaredDerivativeSum, isKnown := 1.0, 0.0, 0.0, true
	for i, time := range s.IntervalEnds {
		events, atRisk, survivors := counts[2*i], addSums(counts[2*i:]...), addSums(counts[2*i+1:]...)
		points[i] = SurvivalPoint{Time: time, AtRiskCount: atRisk.estimateCount(), EventCount: events.estimateCount()}
		switch {
		case isKnown && survivors.isSignificant():
			survival *= survivors.value / atRisk.value
			greenwoodSum += 1/survivors.value - 1/atRisk.value
			eventDerivative := greenwoodSum - 1/survivors.value
			squaredDerivativeSum += eventDerivative*eventDerivative + greenwoodSum*greenwoodSum
			laterSum := float64(len(counts)-2*i-2) * greenwoodSum * greenwoodSum
			deviation := math.Sqrt(s.computeDesignEffect()*max(greenwoodSum, 0) + noiseVariance*(squaredDerivativeSum+laterSum))
			points[i].Survival = newSurvivalInterval(survival, deviation, noiseVariance > 0)
		case isKnown && noiseVariance == 0 && (events.isSignificant() || survival == 0):
			survival, points[i].Survival = 0, new(Interval)
		default:
			isKnown = false
		}
	}
	makeMonotonic(points)
	return points
}

// newSurvivalInterval takes the standard error of the logarithm of survival. Noise is Gaussian on that scale, and may put the
// estimate above 1. Without noise, the interval is on the log-log scale, which suits few events.
func newSurvivalInterval(survival, deviation float64, hasNoise bool) *Interval {
	margin := normalQuantile * deviation
	if hasNoise || survival >= 1 {
		return &Interval{min(survival, 1), min(survival, 1) * math.Exp(-margin), min(survival*math.Exp(margin), 1)}
	}
	exponent := math.Exp(-margin / math.Log(survival))
	return &Interval{survival, math.Pow(survival, exponent), math.Pow(survival, 1/exponent)}
}

// makeMonotonic removes the increases that noise gives a curve. Each value becomes the mean of the lowest one up to it and the highest from it on.
func makeMonotonic(points []SurvivalPoint) {
	var values []float64
	for _, point := range points {
		if point.Survival != nil {
			values = append(values, point.Survival.Value)
		}
	}
	for i := range values {
		interval, value := points[i].Survival, (slices.Min(values[:i+1])+slices.Max(values[i:]))/2
		*interval = Interval{value, min(interval.Lower, value), max(interval.Upper, value)}
	}
}

func (s *Survival) predictValues(assumptions Assumptions) ([]float64, error) {
	values, hazards, groupCount := make([]float64, s.CountValues()), assumptions.Hazards, max(1, s.By.CountGroups()-1)
	if len(hazards) != len(s.IntervalEnds) {
		hazards = slices.Repeat([]float64{0.25 / float64(len(s.IntervalEnds))}, len(s.IntervalEnds))
	}
	values[0] = 1
	for group := range groupCount {
		counts, atRisk := values[1+2*len(hazards)*group:][:2*len(hazards)], recordNorm/float64(groupCount)
		for i, hazard := range hazards {
			counts[2*i], atRisk = atRisk*hazard, atRisk*(1-hazard)
		}
		counts[len(counts)-1] = atRisk
	}
	return scaleValues(values, s.computeScale()), nil
}
