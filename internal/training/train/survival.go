package train

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

const maxIntervalCount = 1000

// Survival makes a model predict the hazard of an event in each interval of time. The label says whether the event ended the follow-up.
type Survival struct {
	// TimeColumn has the time of the event or of censoring. It is the last feature, and no input.
	TimeColumn string `json:"time" yaml:"time"`
	// IntervalEnds increase. Each interval includes its end, and the first begins at 0.
	IntervalEnds []float32 `json:"intervals" yaml:"intervals"`
}

func (s *Spec) validateSurvival() error {
	if s.Survival == nil {
		return nil
	}
	ends, previous := s.Survival.IntervalEnds, float32(0)
	for _, end := range ends {
		if !(end > previous) {
			return fmt.Errorf("survival.intervals has %v after %v, expected increasing positive numbers", end, previous)
		}
		previous = end
	}
	switch time := s.Features[len(s.Features)-1]; {
	case len(ends) < 1 || len(ends) > maxIntervalCount:
		return fmt.Errorf("survival.intervals has %d ends, expected 1 to %d", len(ends), maxIntervalCount)
	case time.Name != s.Survival.TimeColumn || len(s.Categories[time.Name]) > 0 || len(s.Features) < 2 || s.Preset != "":
		return fmt.Errorf("survival.time is %q, expected a numeric column besides the label and at least one input", s.Survival.TimeColumn)
	case s.LabelThreshold == nil && !slices.Equal(s.Classes, []string{"0", "1"}) && !slices.Equal(s.Classes, booleanCategories):
		return errors.New(`survival needs a label that is true for an event: write a comparison, such as "status = dead"`)
	}
	return nil
}

// appendTargets appends those of graph.Survival. A censored row survived the fraction of its last interval that its follow-up covered.
// A row whose time is missing or negative is at risk in none.
func (s *Survival) appendTargets(targets []float32, time float32, hasEvent bool) []float32 {
	if !(time >= 0) {
		return append(targets, 0, 0)
	}
	index, _ := slices.BinarySearch(s.IntervalEnds, time)
	var start float32
	switch {
	case index == len(s.IntervalEnds):
		return append(targets, float32(index), 0)
	case hasEvent:
		return append(targets, float32(index), 1)
	case index > 0:
		start = s.IntervalEnds[index-1]
	}
	return append(targets, float32(index)+(time-start)/(s.IntervalEnds[index]-start), 0)
}

// listIntervalsAtRisk returns the log odds, and the event as 0 or 1, of each interval in which a row is at risk.
// Predictions have no weights, so a partial interval counts if the follow-up covered at least half of it.
func listIntervalsAtRisk(outputs, targets []float32, intervalCount int) (logOdds, events []float32) {
	for row := range len(targets) / 2 {
		survivedCount, eventCount := int(math.Round(float64(targets[2*row]))), int(targets[2*row+1])
		logOdds = append(logOdds, outputs[row*intervalCount:][:survivedCount+eventCount]...)
		events = append(append(events, make([]float32, survivedCount)...), slices.Repeat([]float32{1}, eventCount)...)
	}
	return logOdds, events
}
