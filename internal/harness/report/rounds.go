package report

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	// minOnTimeBound is the least time after its close in which a round is on time.
	minOnTimeBound = 2 * time.Second
	// minEligibleCount is the number of eligible updates below which a round of a reachable exchange is not counted.
	minEligibleCount = 20
)

// Round is the outcome of one round. OpenSeconds counts from time 0.
type Round struct {
	Study            uint32  `json:"study"`
	OpenSeconds      float64 `json:"open_seconds"`
	SelectedCount    int     `json:"selected_count"`
	EligibleCount    int     `json:"eligible_count"`
	ContributorCount int     `json:"contributor_count"`
	IsOnTime         bool    `json:"on_time"`
}

func (r *Report) measureRounds(w *workload.Workload, result *checker.Result) error {
	run, latency := result.Run, newLatencyRecorder()
	windows := run.ListRecoveryWindows()
	var onTimeCount, eligibleCount, includedCount int
	r.LowestCohortFraction = 1
	for _, study := range run.Studies {
		groupIndex := slices.IndexFunc(w.StudyGroups, func(group workload.StudyGroup) bool { return group.Name == study.Group })
		if groupIndex < 0 {
			return fmt.Errorf("study %d is in group %q, which the workload lacks", study.ID, study.Group)
		}
		group, rounds := w.StudyGroups[groupIndex], result.Rounds[study.ID]
		isOnTime := func(round checker.Round) bool {
			return round.Published != 0 && round.Readable.Sub(round.Close) <= max(minOnTimeBound, group.RoundSeconds.ConvertToDuration()/20)
		}
		for _, round := range rounds {
			r.countSelections(round)
			if round.Close <= run.Phase.End {
				r.Rounds = append(r.Rounds, Round{study.ID, round.Open.Sub(run.Phase.Start).Seconds(), round.SelectedCount, round.EligibleCount, round.ContributorCount, isOnTime(round)})
			}
			if round.Published != 0 && round.Close <= run.Phase.End {
				latency.addSample(round.Readable.Sub(round.Close), windows.ContainsTime(round.Close))
			}
			if round.Published != 0 && round.Published <= run.Phase.End {
				r.countVersion(round, isOnTime(round), w.DurationSeconds)
			}
		}
		firstOpen := workload.Seconds(study.GroupIndex) * group.StaggerSeconds
		for i := range int(math.Floor(float64((w.DurationSeconds - firstOpen) / (group.RoundSeconds + 1)))) {
			// A round that never opened is the zero Round, which is late.
			var round checker.Round
			if i < len(rounds) {
				round = rounds[i]
			}
			if round.WasReachable && round.EligibleCount < minEligibleCount {
				continue
			}
			if r.ExpectedRoundCount++; isOnTime(round) {
				onTimeCount++
			}
			eligibleCount, includedCount = eligibleCount+round.EligibleCount, includedCount+round.IncludedEligibleCount
		}
	}
	r.OnTimeRoundFraction, r.IncludedUpdateFraction = getFraction(onTimeCount, r.ExpectedRoundCount), getFraction(includedCount, eligibleCount)
	r.Publish = latency.summarizeLatency()
	r.PublishP99Ms = r.Publish.P99Ms
	return nil
}

func (r *Report) countSelections(round checker.Round) {
	r.SelectedDeviceCount += round.SelectedCount
	if round.AttainableCount > 0 {
		r.CheckedCohortCount++
		r.LowestCohortFraction = min(r.LowestCohortFraction, float64(round.TimelySelectedCount)/round.AttainableCount)
	}
}

func (r *Report) measureFairness(shares []checker.ClassShare) {
	r.LowestFairShareFraction, r.FairShareFractions = 1, make(map[string]float64)
	for class, share := range shares {
		name := "always_awake"
		if class < len(shares)-1 {
			name = fmt.Sprintf("wake_patterns[%d]", class)
		}
		if share.FairShare > 0 {
			r.FairShareFractions[name] = float64(share.SelectionCount) / share.FairShare
		}
	}
	if len(r.FairShareFractions) > 0 {
		r.LowestFairShareFraction = slices.Min(slices.Collect(maps.Values(r.FairShareFractions)))
	}
}

func (r *Report) countVersion(round checker.Round, isOnTime bool, phaseDuration workload.Seconds) {
	r.PublishedVersionCount++
	r.PublishedUpdateCount += round.ContributorCount
	r.ExcludedUpdateCount += round.ExcludedCount
	if isOnTime {
		r.OnTimeUpdateCount += round.ContributorCount
		downloadBytes, updateBytes := tensor.EstimateTransferSizes(round.ParameterCount)
		if round.ParameterCount >= tensor.MinCompressedValueCount {
			downloadBytes /= 2
		}
		transferBytes := downloadBytes*round.SelectedCount + updateBytes*round.ContributorCount
		r.GoodputMegabitsPerSecond += float64(transferBytes) * 8 / 1e6 / float64(phaseDuration)
	}
}

// getFraction returns 1 if nothing was expected.
func getFraction(count, expectedCount int) float64 {
	if expectedCount == 0 {
		return 1
	}
	return float64(count) / float64(expectedCount)
}
