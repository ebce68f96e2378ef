package round

import (
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

// RotateKeys replaces Config.MACKey and Config.ScheduleKey. Devices that are training can still upload. Earlier tokens
// and proofs end at once, so each device signs its next check-in. Its booked appointment holds. Calls must not overlap.
func (a *Aggregator) RotateKeys(macKey, scheduleKey [32]byte) {
	keys := &macKeys{current: newMACPool(macKey), previous: a.macs.keys.Load().current, previousRounds: make(map[uint32]uint64)}
	for _, studyID := range a.config.View.ListStudyIDs() {
		keys.previousRounds[studyID] = a.config.View.GetStudy(studyID).GetLastRound().GetNumber()
	}
	a.macs.keys.Store(keys)
	a.scheduleKey.Store(new(schedule.NewKey(scheduleKey)))
}
