package round

import (
	"math/rand/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const (
	// idleCohortCount cohorts return in the time of a round. A query opens a single round
	// without notice, and selects for three quarters of it, so 1.25 cohorts reach that.
	idleCohortCount = 1.25 / 0.75
	// maxIdleJitterMs bounds the delay in a study with few devices and long rounds.
	maxIdleJitterMs = 60_000
	// closedDelayMs is the mean delay in a study that has ended for good.
	closedDelayMs = 3 * 60 * 60 * 1000
)

// chooseIdleTime returns when a device returns to a study that opens no rounds. The devices
// that come form a queue, so their rate depends neither on absent nor on sleeping ones.
// The queue counts those devices, so in a study that estimates its counts, only a covered device joins it.
func (s *studySchedule) chooseIdleTime(p *studyPlan, isCovered bool, timeMs int64) int64 {
	if p.study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED {
		return timeMs + closedDelayMs/2 + rand.Int64N(closedDelayMs)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	durationMs, cohortSize, patientCount := getDurationMs(p.study), int(p.study.GetConfig().GetCohortSize()), p.getPublicCount()
	gapMs := float64(durationMs) / (idleCohortCount * float64(max(cohortSize, 1)))
	// The bound keeps a polling device from delaying the others.
	endMs := float64(timeMs) + gapMs*float64(max(patientCount-cohortSize, 0))
	if isCovered || !p.study.GetLastRound().GetEstimatesCount() {
		endMs = min(max(s.idleQueueEndMs, float64(timeMs))+gapMs*float64(p.serverCount), endMs)
		s.idleQueueEndMs = endMs
	}
	return int64(endMs) + minRetryMs + rand.Int64N(min(durationMs/2, maxIdleJitterMs+4*int64(patientCount))+1)
}
