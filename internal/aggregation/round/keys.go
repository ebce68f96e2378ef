package round

import (
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/protocol"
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

// rotatingScheduleKey forwards to the current schedule.Key.
type rotatingScheduleKey struct{ atomic.Pointer[schedule.Key] }

func newRotatingScheduleKey(secret [32]byte) *rotatingScheduleKey {
	key := new(rotatingScheduleKey)
	key.Store(new(schedule.NewKey(secret)))
	return key
}

func (k *rotatingScheduleKey) ComputeDraw(device protocol.ID, round uint32) schedule.Draw {
	return k.Load().ComputeDraw(device, round)
}

func (k *rotatingScheduleKey) AddToken(appointment *protocol.Appointment, studyID, patient uint32, booking schedule.Booking) {
	k.Load().AddToken(appointment, studyID, patient, booking)
}

func (k *rotatingScheduleKey) ParseToken(encrypted []byte) (schedule.Token, bool) {
	return k.Load().ParseToken(encrypted)
}
