// Package floor measures the cost of training without consent. Its server has the
// aggregator's device port, with the same TLS and runtime settings, and does only what
// any federated aggregator must: it serves the model, and hashes, batch-verifies and
// accumulates updates. It has no ledger, tickets, appointments, retention or peers.
// Rounds follow a fixed schedule, and the model never changes.
//
// Devices run the usual sessions, at turns that the generator rotates through the initial patients and aligns across
// studies. The figure counts valid acknowledged updates in the rounds that close in the timed phase. It fails if
// selected_fraction, the share of check-ins that got a model, is below min_cohort_fraction.
package floor

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// GetStudyID returns the ID under which the floor serves a study.
func GetStudyID(study workload.Study) uint32 { return uint32(study.Index) + 1 }

// GetRound returns the times of a study's round. Numbers begin at 1.
func GetRound(run *config.Run, study workload.Study, number uint64) *fedfencev1.Round {
	durationMs := study.RoundSeconds.ConvertToDuration().Milliseconds()
	openTimeMs := run.StartTimeMs + study.FirstOpenSeconds.ConvertToDuration().Milliseconds() + int64(number-1)*durationMs
	return &fedfencev1.Round{StudyId: GetStudyID(study), Number: number, OpenTimeMs: openTimeMs, CloseTimeMs: openTimeMs + durationMs}
}

// findOpenRound returns the number of the round that is open at timeMs, or 0 before the first.
func findOpenRound(run *config.Run, study workload.Study, timeMs int64) uint64 {
	elapsedMs := timeMs - run.StartTimeMs - study.FirstOpenSeconds.ConvertToDuration().Milliseconds()
	if elapsedMs < 0 {
		return 0
	}
	return 1 + uint64(elapsedMs/study.RoundSeconds.ConvertToDuration().Milliseconds())
}
