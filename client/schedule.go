package client

import (
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// MandateReadInterval is the time between two reads of a device's mandates that nothing else prompts.
	MandateReadInterval = 6 * time.Hour
	// For linkingPeriod after it is linked, a device reads its mandates every defaultLinkingReadInterval.
	linkingPeriod              = 15 * time.Minute
	defaultLinkingReadInterval = 30 * time.Second
	// defaultRoundDuration replaces a round duration that no server has named yet.
	defaultRoundDuration = 10 * time.Second
	// maxDeclinedRoundCount is the number of rounds within which a device returns whose turn was declined.
	maxDeclinedRoundCount = 3
	// A study's devices spread their unscheduled check-ins over these times for each mandate.
	shortSpreadPerMandate = 20 * time.Millisecond
	longSpreadPerMandate  = 3 * time.Millisecond
)

// Schedule is when a device next checks in and reads its mandates. It outlasts a Session, and belongs
// to one at a time. With the zero value, the device reads its mandates at once, and has no appointment.
type Schedule struct{ state scheduleState }

type scheduleState struct {
	// Studies is in ascending order.
	Studies          []studySchedule `json:"studies,omitempty"`
	MandateReadTime  time.Time       `json:"mandate_read_time,omitzero"`
	ReadFailureCount int             `json:"read_failure_count,omitempty"`
	// LinkingEndTime is the end of linkingPeriod.
	LinkingEndTime time.Time `json:"linking_end_time,omitzero"`
	// GrantPosition is the highest position of a grant that the device holds, or for which it has scheduled a read.
	GrantPosition uint64 `json:"grant_position,omitempty"`
	// ExhaustedPositions are those of the mandates whose budget a Participant has found spent since the last read.
	ExhaustedPositions []uint64 `json:"exhausted_positions,omitempty"`
	// Reports is nil without a Participant.
	Reports *statusReports `json:"reports,omitempty"`
}

// SetAppointment adopts an appointment whose delay counts from replyTime.
func (s *Schedule) SetAppointment(study uint32, appointment protocol.Appointment, replyTime time.Time) {
	s.state.addStudy(study).setAppointment(appointment, replyTime)
}

// ScheduleMandateRead makes the device read its mandates no later than readTime.
func (s *Schedule) ScheduleMandateRead(readTime time.Time) {
	if s.state.MandateReadTime.IsZero() || readTime.Before(s.state.MandateReadTime) {
		s.state.MandateReadTime = readTime
	}
}

// addStudy returns the study's entry, which it adds if necessary.
func (s *scheduleState) addStudy(study uint32) *studySchedule {
	index, isFound := slices.BinarySearchFunc(s.Studies, study, func(entry studySchedule, study uint32) int { return cmp.Compare(entry.Study, study) })
	if !isFound {
		s.Studies = slices.Insert(s.Studies, index, studySchedule{Study: study})
	}
	return &s.Studies[index]
}

// suspendCheckIns moves the check-ins of the next half round, so that a device's attempts
// in a congestion do not grow with its number of studies. round is that of the failed check-in.
func (s *scheduleState) suspendCheckIns(now time.Time, round time.Duration) {
	for i := range s.Studies {
		study := &s.Studies[i]
		if endTime := now.Add(min(round, study.getRoundDuration()) / 2); study.CheckInTime.Before(endTime) {
			study.abandonAppointment(endTime)
		}
	}
}

// makeCallsDue moves the check-ins and the read of the mandates to now, unless they are earlier.
func (s *scheduleState) makeCallsDue(now time.Time) {
	s.MandateReadTime = getEarlierTime(s.MandateReadTime, now)
	for i := range s.Studies {
		s.Studies[i].CheckInTime = getEarlierTime(s.Studies[i].CheckInTime, now)
	}
}

// convertTimes returns a copy in which each time is as far from to as it was from from.
func (s scheduleState) convertTimes(from, to time.Time) scheduleState {
	s.Studies = slices.Clone(s.Studies)
	times := []*time.Time{&s.MandateReadTime, &s.LinkingEndTime}
	for i := range s.Studies {
		times = append(times, &s.Studies[i].AppointmentTime, &s.Studies[i].CheckInTime)
	}
	for _, value := range times {
		if !value.IsZero() {
			*value = to.Add(value.Sub(from))
		}
	}
	return s
}

// studySchedule is a device's next check-in for one study.
type studySchedule struct {
	Study uint32 `json:"study"`
	// WorkMs is the time from the assignment to the upload in the latest turn. It stays 0 in a private study.
	WorkMs uint32 `json:"work_ms,omitempty"`
	// Position is that of the mandate, or 0 before a Session has seen it.
	Position        uint64               `json:"position"`
	Appointment     protocol.Appointment `json:"appointment"`
	AppointmentTime time.Time            `json:"appointment_time,omitzero"`
	CheckInTime     time.Time            `json:"check_in_time,omitzero"`
	// FailureCount is the number of check-ins since the appointment that no aggregator could serve.
	FailureCount int32 `json:"failure_count,omitempty"`
	// WasDeclined is set from a declined turn until the next appointment. The link is then full, so one decline ends a check-in.
	WasDeclined bool `json:"was_declined,omitempty"`
	// NoRoundCount counts the refusals with protocol.CodeNoOpenRound since the latest selection.
	NoRoundCount uint32 `json:"no_round_count,omitempty"`
	// UncoveredCount counts those with protocol.CodeNotCovered.
	UncoveredCount uint32 `json:"uncovered_count,omitempty"`
	// SelectedRound is the latest round for which a Participant has started a turn.
	SelectedRound roundID `json:"selected_round,omitzero"`

	// isRequested is set while a request names the study, and isSelected from a selection until its upload.
	isRequested, isSelected, isOffline, isSkipped bool
	mandateIndex                                  uint32
}

// roundID includes the upload deadline, because a restore reuses numbers.
type roundID struct {
	Number      uint64 `json:"number"`
	CloseTimeMs int64  `json:"close_time_ms"`
}

func (s *studySchedule) isBusy() bool { return s.isRequested || s.isSelected }

func (s *studySchedule) isStandby() bool { return s.Appointment.FallbackMs > 0 }

// getTurnTime returns the time of the check-in that follows all standby appointments.
func (s *studySchedule) getTurnTime() time.Time {
	if !s.isStandby() {
		return s.CheckInTime
	}
	standbyCount := max(1, len(s.Appointment.StandbyToken)/protocol.StandbyTokenSize)
	return s.AppointmentTime.Add(time.Duration(standbyCount) * convertMilliseconds(s.Appointment.FallbackMs))
}

// newStandbyOffer has the appointment's token. Random bytes replace one that is missing or used: they link
// no sessions, and still let an aggregator on a full link decline the handshake. Only a first contact has no token.
func (s *studySchedule) newStandbyOffer() transport.StandbyOffer {
	offer := transport.StandbyOffer{Token: s.Appointment.GetStandbyToken(), IsDeclineLikely: s.isStandby()}
	if len(offer.Token) == 0 && (s.Appointment.RoundMs > 0 || s.FailureCount > 0) {
		offer.Token, offer.IsRandom = make([]byte, protocol.StandbyTokenSize), true
		_, _ = cryptorand.Read(offer.Token) // It never returns an error.
	}
	return offer
}

func (s *studySchedule) getRoundDuration() time.Duration {
	return cmp.Or(convertMilliseconds(s.Appointment.RoundMs), defaultRoundDuration)
}

func (s *studySchedule) setAppointment(appointment protocol.Appointment, replyTime time.Time) {
	s.Appointment, s.AppointmentTime = appointment, replyTime.Add(convertMilliseconds(appointment.DelayMs))
	s.CheckInTime, s.FailureCount, s.WasDeclined = s.AppointmentTime, 0, false
}

// drawStartDelay keeps devices that start together from arriving together. A low mandate index waits
// less: few devices have one, and a small study then starts at once. In a study of a few thousand,
// which may need every patient, a new device comes in the first half of the first round that it covers.
func (s *studySchedule) drawStartDelay() time.Duration {
	round := s.getRoundDuration()
	return rand.N(max(min(round/4, s.computeSpread(shortSpreadPerMandate)), min(round, s.computeSpread(longSpreadPerMandate))))
}

// computeSpread uses the mandate index as a lower bound of the study's number of devices.
func (s *studySchedule) computeSpread(perMandate time.Duration) time.Duration {
	return perMandate * (time.Duration(s.mandateIndex) + 1)
}

func (s *studySchedule) isMissed(now time.Time) bool {
	return now.Sub(s.CheckInTime) > cmp.Or(convertMilliseconds(s.Appointment.WindowMs), s.getRoundDuration())
}

// missAppointment moves the check-in to a random time within one round after now. It
// keeps an appointment's offset, which is random too, but in the part of a round that selects.
// A standby appointment moves likewise until the round of its fallback, so that absent devices do not deplete the standby.
// A device without an appointment tries again within a quarter round, because it does not know when rounds select.
func (s *studySchedule) missAppointment(now time.Time) {
	if s.AppointmentTime.IsZero() {
		s.postponeCheckIn(now.Add(rand.N(s.getRoundDuration()/4) + 1))
		return
	}
	if s.isStandby() {
		s.postponeToNextRound(now)
		if s.CheckInTime.Sub(s.AppointmentTime)+s.getRoundDuration()/2 < convertMilliseconds(s.Appointment.FallbackMs) {
			return
		}
	}
	s.abandonAppointment(now)
}

// abandonAppointment replaces a standby appointment by its next fallback, and moves any other to the next round.
func (s *studySchedule) abandonAppointment(now time.Time) {
	for s.isStandby() {
		if s.setAppointment(s.Appointment.GetFallback(), s.AppointmentTime); now.Before(s.AppointmentTime) {
			return
		}
	}
	s.postponeToNextRound(now)
}

func (s *studySchedule) postponeToNextRound(now time.Time) {
	round := s.getRoundDuration()
	elapsed := rand.N(round)
	if !s.AppointmentTime.IsZero() && !now.Before(s.AppointmentTime) {
		elapsed = now.Sub(s.AppointmentTime) % round
	}
	s.postponeCheckIn(now.Add(round - elapsed))
}

// postponeCheckIn keeps the proof, from which the server learns the latest round that selected the device.
func (s *studySchedule) postponeCheckIn(checkInTime time.Time) {
	s.Appointment.WindowMs, s.Appointment.Aggregator, s.CheckInTime = 0, "", checkInTime
}

// skipRounds adds a random number of whole rounds that is below bound.
func (s *studySchedule) skipRounds(bound time.Duration) {
	s.CheckInTime = s.CheckInTime.Add(rand.N(bound).Truncate(s.getRoundDuration()))
}

// recordCoverage takes the error of a check-in, or nil for a selection. A study whose budgets
// are all spent opens no round, so the budget is also checked after 1, 2, 4 and so on such refusals.
// A new mandate is refused until the next round, and a pause refuses every device. So the
// mandate is checked after 4, 16, 64 and so on refusals, and in a pause from the 16th.
func (s *studySchedule) recordCoverage(err error) (needsBudgetCheck, needsMandateCheck bool) {
	isPowerOfFour := func(count uint32) bool { return bits.OnesCount32(count) == 1 && bits.TrailingZeros32(count)%2 == 0 }
	switch {
	case err == nil:
		s.UncoveredCount, s.NoRoundCount = 0, 0
	case transport.IsRefusal(err, protocol.CodeNoOpenRound):
		s.NoRoundCount++
		return bits.OnesCount32(s.NoRoundCount) == 1, s.NoRoundCount >= 16 && isPowerOfFour(s.NoRoundCount)
	case transport.IsRefusal(err, protocol.CodeNotCovered):
		s.UncoveredCount++
		return s.UncoveredCount == 1, s.UncoveredCount >= 4 && isPowerOfFour(s.UncoveredCount)
	}
	return false, false
}

// recordResult schedules the check-in that follows a selection or an error.
func (s *studySchedule) recordResult(selection *Selection, err error, replyTime time.Time) {
	refusal, isRefused := errors.AsType[*protocol.Refusal](err)
	switch now, round := time.Now(), s.getRoundDuration(); {
	case err == nil && selection.Appointment.RoundMs > 0:
		s.setAppointment(selection.Appointment, selection.responseTime)
	case isRefused && refusal.Appointment != nil && refusal.Appointment.RoundMs > 0:
		s.setAppointment(*refusal.Appointment, replyTime)
	case isRefused && !refusal.IsRetryable() && refusal.RetryAfterMs > 0:
		s.postponeCheckIn(now.Add(convertMilliseconds(refusal.RetryAfterMs)))
	case !s.isStandby() && transport.IsDeclinedHandshake(err):
		s.WasDeclined = true
		s.missAppointment(now)
		s.skipRounds(maxDeclinedRoundCount * round)
	case !s.isStandby() && errors.As(err, new(*UnavailableError)):
		// The call's backoff continues over rounds. In an overload or an outage, every device that missed its turn would
		// otherwise return in every round. In a small study the wait stays below the appointment's own delay, so it loses no round.
		if transport.IsCongestionError(err) {
			s.FailureCount = max(s.FailureCount, 1)
		}
		s.abandonAppointment(now)
		s.skipRounds(min(transport.GrowTimeout(round, 2*int(s.FailureCount)), max(convertMilliseconds(s.Appointment.DelayMs), s.computeSpread(longSpreadPerMandate), round)))
		s.FailureCount++
	default:
		s.abandonAppointment(now)
	}
}

func convertMilliseconds[T uint32 | int64](milliseconds T) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
