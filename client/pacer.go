package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// defaultRoundDuration replaces a round duration that no server has named yet.
const defaultRoundDuration = 10 * time.Second

// maxDeclinedRoundCount is the number of rounds within which a device returns whose turn was declined.
const maxDeclinedRoundCount = 3

// Pacer decides when one device checks in for one study. It starts no goroutine
// or timer: wait until GetCheckInTime, and then call CheckIn. The zero value is
// due at once. It is not safe for concurrent use.
type Pacer struct {
	// TermsHash, if set, names terms that the device holds, so that assignments omit them.
	TermsHash *protocol.Hash

	appointment                  protocol.Appointment
	appointmentTime, checkInTime time.Time
	// device, if not nil, knows of checkInTime.
	device *Device
	// failureCount is the number of check-ins since the appointment that no aggregator could serve.
	failureCount int
}

// AttachDevice lets device keep an open connection, from any of its studies, for this pacer's
// next check-in if that is near. CheckIn attaches its device too.
func (p *Pacer) AttachDevice(device *Device) {
	if p.device != device {
		p.Disconnect()
		p.device = device
		p.setCheckInTime(p.checkInTime)
	}
}

// Disconnect detaches the device, which closes a connection that it kept only for this pacer.
func (p *Pacer) Disconnect() {
	if p.device != nil {
		p.device.plans.replacePlan(plannedCheckIn{pacer: p})
		p.device.closeUnneededConnections(connectedRoundFractionRefused)
		p.device = nil
	}
}

func (p *Pacer) setCheckInTime(checkInTime time.Time) {
	if p.checkInTime = checkInTime; p.device != nil {
		p.device.plans.replacePlan(plannedCheckIn{p, checkInTime, p.getRoundDuration()})
	}
}

// SetAppointment adopts an appointment whose delay counts from replyTime.
func (p *Pacer) SetAppointment(appointment protocol.Appointment, replyTime time.Time) {
	p.appointment, p.appointmentTime = appointment, replyTime.Add(convertMilliseconds(appointment.DelayMs))
	p.failureCount = 0
	p.setCheckInTime(p.appointmentTime)
}

// ScheduleStart gives a device that starts without an appointment a random time within
// roundDuration, so that devices that start together do not arrive together. A low mandate
// index waits less: few devices have one, and a small study then starts at once. In a study of a few
// thousand, which may need every patient, a new device comes in the first half of the first round that it covers.
func (p *Pacer) ScheduleStart(now time.Time, mandateIndex uint32, roundDuration time.Duration) {
	const shortSpreadMs, longSpreadMs = 20, 3
	p.appointment.RoundMs = uint32(roundDuration.Milliseconds())
	round, mandateCount := p.getRoundDuration(), int64(mandateIndex)+1
	shortSpread, longSpread := convertMilliseconds(shortSpreadMs*mandateCount), convertMilliseconds(longSpreadMs*mandateCount)
	p.postponeCheckIn(now.Add(rand.N(max(min(round/4, shortSpread), min(round, longSpread)))))
}

func (p *Pacer) getRoundDuration() time.Duration {
	return cmp.Or(convertMilliseconds(p.appointment.RoundMs), defaultRoundDuration)
}

// MissAppointment moves the check-in to a random time within one round after now. It
// keeps an appointment's offset, which is random too, but in the part of a round that selects.
// A standby appointment moves likewise until the round of its fallback, so that absent devices do not deplete the standby.
// A device without an appointment tries again within a quarter round, because it does not know when rounds select.
func (p *Pacer) MissAppointment(now time.Time) {
	if p.appointmentTime.IsZero() {
		p.postponeCheckIn(now.Add(rand.N(p.getRoundDuration()/4) + 1))
		return
	}
	if p.appointment.FallbackMs > 0 {
		p.postponeToNextRound(now)
		if p.checkInTime.Sub(p.appointmentTime)+p.getRoundDuration()/2 < convertMilliseconds(p.appointment.FallbackMs) {
			return
		}
	}
	p.abandonAppointment(now)
}

// abandonAppointment replaces a standby appointment by its fallback, and moves any other to the next round.
func (p *Pacer) abandonAppointment(now time.Time) {
	if fallback := p.appointment; fallback.FallbackMs > 0 {
		fallback.DelayMs, fallback.FallbackMs, fallback.StandbyToken = fallback.FallbackMs, 0, nil
		if p.SetAppointment(fallback, p.appointmentTime); now.Before(p.appointmentTime) {
			return
		}
	}
	p.postponeToNextRound(now)
}

func (p *Pacer) postponeToNextRound(now time.Time) {
	round := p.getRoundDuration()
	elapsed := rand.N(round)
	if !p.appointmentTime.IsZero() && !now.Before(p.appointmentTime) {
		elapsed = now.Sub(p.appointmentTime) % round
	}
	p.postponeCheckIn(now.Add(round - elapsed))
}

// postponeCheckIn keeps the proof, from which the server learns that the appointment was missed.
func (p *Pacer) postponeCheckIn(checkInTime time.Time) {
	p.appointment.WindowMs, p.appointment.Aggregator = 0, ""
	p.setCheckInTime(checkInTime)
}

// GetCheckInTime returns the time of the next check-in. It first moves an appointment that is missed at now.
func (p *Pacer) GetCheckInTime(now time.Time) time.Time {
	if window := convertMilliseconds(p.appointment.WindowMs); window > 0 && now.Sub(p.checkInTime) > window {
		p.MissAppointment(now)
	}
	return p.checkInTime
}

// CheckIn is Device.CheckIn under the appointment. Whatever its outcome, it schedules the next check-in.
func (p *Pacer) CheckIn(ctx context.Context, device *Device, study, mandateIndex uint32, options ...CallOption) (*Selection, error) {
	call := device.newCall(checkInOperation, checkInRetryBudget)
	call.isPaced = true
	if p.appointment.RoundMs > 0 {
		// A later attempt would find the round's selection over.
		call.timeoutDeadline = time.Now().Add(p.getRoundDuration()/4 - minRetryDelay)
	}
	// A second use of the token would link two connections.
	call.standby, p.appointment.StandbyToken = standbyOffer{p.appointment.StandbyToken, p.appointment.FallbackMs > 0}, nil
	if p.appointment.FallbackMs > 0 {
		// The device's turn is later anyway, so a retry would only add to an overload.
		call.retryBudget = 1
	}
	call.preferredServer = p.appointment.Aggregator
	checkIn := protocol.CheckIn{Study: study, Mandate: mandateIndex, AppointmentProof: p.appointment.Proof}
	if p.TermsHash != nil {
		checkIn.TermsHash = *p.TermsHash
	}
	device.userCount.Add(1)
	p.AttachDevice(device)
	selection, err := device.retryCheckIn(ctx, call, checkIn, options)
	refusal, isRefused := errors.AsType[*protocol.Refusal](err)
	defer device.releaseConnections(connectedRoundFractionRefused)
	switch now := time.Now(); {
	case err == nil && selection.Appointment.RoundMs > 0:
		p.SetAppointment(selection.Appointment, selection.responseTime)
	case err == nil:
		// An aggregator that gives no appointments selects at the start of the next round.
		deadline := selection.GetDeadline()
		p.postponeCheckIn(deadline.Add(minRetryDelay + rand.N(max(deadline.Sub(now)/4, minRetryDelay))))
	case isRefused && refusal.Appointment != nil:
		p.SetAppointment(*refusal.Appointment, now)
	case isRefused && !refusal.IsRetryable() && refusal.RetryAfterMs > 0:
		p.postponeCheckIn(now.Add(convertMilliseconds(refusal.RetryAfterMs)))
	case p.appointment.FallbackMs == 0 && isRefusal(err, protocol.CodeNotDue):
		// An aggregator without capacity declined the handshake.
		p.MissAppointment(now)
		p.setCheckInTime(p.checkInTime.Add(rand.N(maxDeclinedRoundCount * p.getRoundDuration()).Truncate(p.getRoundDuration())))
	case p.appointment.FallbackMs == 0 && errors.As(err, new(*UnavailableError)) && ctx.Err() == nil:
		p.backOffAfterFailure(now)
	default:
		p.abandonAppointment(now)
	}
	return selection, err
}

// backOffAfterFailure continues a call's exponential backoff over rounds. In an overload or
// an outage, every device that missed its turn would otherwise return in every round. The
// wait stays below the appointment's own delay, so a small study loses no round.
func (p *Pacer) backOffAfterFailure(now time.Time) {
	p.abandonAppointment(now)
	round := p.getRoundDuration()
	bound := min(growTimeout(round, 2*p.failureCount), max(convertMilliseconds(p.appointment.DelayMs), round))
	p.failureCount++
	p.setCheckInTime(p.checkInTime.Add(rand.N(bound).Truncate(round)))
}

func convertMilliseconds[T uint32 | int64](milliseconds T) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
