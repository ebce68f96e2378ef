// Package devicecount turns the statuses that devices report into coarse counts for a study's readers. It performs no I/O.
//
// Rounding still shows the status of the patient who moves a count past a multiple of 10, so package disclosure withholds
// these counts with those of rounds. Noise cannot replace that rule: only an eligible device ever changes its status.
package devicecount

import (
	"cmp"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	countStep  = 10
	stateReady = fedfencev1.DeviceState_DEVICE_STATE_READY
)

type reason struct {
	state  fedfencev1.DeviceState
	column string
}

// Tally counts the patients of one study.
type Tally struct {
	columns      []string
	patientCount int
	exact        map[reason]int
}

// NewTally takes the sorted columns of the study's terms. Counts name no other.
func NewTally(columns []string) *Tally {
	return &Tally{columns: columns, exact: map[reason]int{}}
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
	if _, isListed := slices.BinarySearch(t.columns, counted.column); !isListed {
		counted.column = ""
	}
	t.exact[counted]++
}

// ListRoundedCounts rounds each count up. Those of activeCount patients who have no report are counted as unspecified.
func (t *Tally) ListRoundedCounts(activeCount uint32) (counts []*fedfencev1.DeviceCount) {
	if unreportedCount := int(activeCount) - t.patientCount; unreportedCount > 0 {
		counts = append(counts, &fedfencev1.DeviceCount{Value: roundUp(unreportedCount)})
	}
	for counted, count := range t.exact {
		counts = append(counts, &fedfencev1.DeviceCount{State: counted.state, Column: counted.column, Value: roundUp(count)})
	}
	return sortProblems(counts)
}

func roundUp(count int) uint32 { return uint32((count + countStep - 1) / countStep * countStep) }

func sortProblems(counts []*fedfencev1.DeviceCount) []*fedfencev1.DeviceCount {
	slices.SortFunc(counts, func(x, y *fedfencev1.DeviceCount) int {
		return cmp.Or(cmp.Compare(x.State, y.State), cmp.Compare(x.Column, y.Column))
	})
	return slices.DeleteFunc(counts, func(count *fedfencev1.DeviceCount) bool { return count.State == stateReady })
}
