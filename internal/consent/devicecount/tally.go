// Package devicecount turns the statuses that devices report into coarse counts for a study's readers. It performs no I/O.
//
// Rounding alone would show the status of the patient who moves a count past a multiple of 10. So where counts are withheld, each
// report is a randomized response in unary encoding: its own randomness counts it for its true reason with probability 1/2, and for
// each other reason with probability 1/7. Any change of the estimates is then at most 6 times as likely under one status as
// under another, for any number of columns, and repeating the request averages no noise away.
package devicecount

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	countStep = 10
	// These are the probabilities that a report counts for its true reason, and for any one other.
	trueRate, falseRate = 1.0 / 2, 1.0 / 7
	// An estimate is listed if its responses exceed the expected random ones by this many standard deviations, plus one response.
	significance = 4

	stateReady   = fedfencev1.DeviceState_DEVICE_STATE_READY
	stateMissing = fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING
)

type reason struct {
	state  fedfencev1.DeviceState
	column string
}

// responseCounter counts the randomized responses for one reason.
type responseCounter struct {
	reason
	// seed depends only on the reason, so that an amendment of the columns draws no response again.
	seed  uint64
	count int
}

// Tally counts the patients of one study.
type Tally struct {
	columns      []string
	patientCount int
	exact        map[reason]int
	responses    []responseCounter
}

// NewTally takes the sorted columns of the study's terms. Counts name no other.
func NewTally(columns []string) *Tally {
	t := &Tally{columns: columns, exact: map[reason]int{}}
	addCounter := func(counted reason) {
		hash := sha256.Sum256(fmt.Appendf(nil, "%d/%s", counted.state, counted.column))
		t.responses = append(t.responses, responseCounter{reason: counted, seed: binary.BigEndian.Uint64(hash[:])})
	}
	for state := stateReady + 1; state <= fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD; state++ {
		addCounter(reason{state: state})
	}
	for _, column := range columns {
		addCounter(reason{stateMissing, column})
	}
	return t
}

// AddPatient takes the reports of one mandate. A ready device decides, and otherwise the latest report.
func (t *Tally) AddPatient(reports []*fedfencev1.DeviceReport) {
	report := slices.MaxFunc(reports, func(x, y *fedfencev1.DeviceReport) int {
		return cmp.Compare(x.GetStatus().GetTimeMs(), y.GetStatus().GetTimeMs())
	})
	counted := reason{report.GetStatus().GetState(), report.GetStatus().GetColumn()}
	if slices.ContainsFunc(reports, func(other *fedfencev1.DeviceReport) bool { return other.GetStatus().GetState() == stateReady }) {
		counted = reason{state: stateReady}
	}
	t.patientCount++
	var source rand.PCG
	for i := range t.responses {
		counter, rate := &t.responses[i], falseRate
		if counter.reason == counted {
			rate = trueRate
		}
		if source.Seed(report.GetRandomness(), counter.seed); float64(source.Uint64()) < rate*math.MaxUint64 {
			counter.count++
		}
	}
	if _, isListed := slices.BinarySearch(t.columns, counted.column); !isListed {
		counted.column = ""
	}
	t.exact[counted]++
}

// ListRoundedCounts rounds each count up. Those of activeCount patients who have no report are counted as unspecified.
func (t *Tally) ListRoundedCounts(activeCount uint32) (counts []*fedfencev1.DeviceCount) {
	if unreportedCount := int(activeCount) - t.patientCount; unreportedCount > 0 {
		counts = append(counts, &fedfencev1.DeviceCount{Value: roundUp(float64(unreportedCount))})
	}
	for counted, count := range t.exact {
		counts = append(counts, &fedfencev1.DeviceCount{State: counted.state, Column: counted.column, Value: roundUp(float64(count))})
	}
	return sortProblems(counts)
}

// ListEstimates depends only on the randomized responses.
func (t *Tally) ListEstimates() (counts []*fedfencev1.DeviceCount) {
	// A response has a standard deviation of at most 1/2.
	margin := roundUp(math.Sqrt(float64(t.patientCount)) / (trueRate - falseRate))
	expected := falseRate * float64(t.patientCount)
	for _, counter := range t.responses {
		if excess := float64(counter.count) - expected; excess > significance*math.Sqrt(expected*(1-falseRate))+1 {
			value := roundUp(excess/(trueRate-falseRate) - countStep/2)
			counts = append(counts, &fedfencev1.DeviceCount{State: counter.state, Column: counter.column, Value: value, Margin: margin})
		}
	}
	return sortProblems(counts)
}

func roundUp(count float64) uint32 { return countStep * uint32(math.Ceil(count/countStep)) }

func sortProblems(counts []*fedfencev1.DeviceCount) []*fedfencev1.DeviceCount {
	slices.SortFunc(counts, func(x, y *fedfencev1.DeviceCount) int {
		return cmp.Or(cmp.Compare(x.State, y.State), cmp.Compare(x.Column, y.Column))
	})
	return slices.DeleteFunc(counts, func(count *fedfencev1.DeviceCount) bool { return count.State == stateReady })
}
