package round

import (
	"crypto/hmac"
	"crypto/subtle"
	"encoding/binary"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// visit is a session's check-in for one study.
type visit struct {
	*session
	*studyPlan
	schedule.Visit
	schedule *studySchedule
}

func (a *Aggregator) newVisit(s *session, p *studyPlan, patient view.Patient) schedule.Visit {
	key := a.scheduleKey.Load()
	if p.study.GetBenchmarkCluster() {
		key = &a.benchmarkKey // Later turns keep the phase of the first appointments.
	}
	v := schedule.Visit{Patient: patient.Index, Round: p.Round, Draw: key.ComputeDraw(s.device, p.Round), StayMs: s.stayMs, CoverageEndMs: patient.CoverageEndMs}
	if privacy := consent.GetPrivacy(p.study.GetTerms()); privacy.IsPrivate() {
		v.ContributionLimit = int(min(privacy.Budget/privacy.Charge, math.MaxInt32))
	}
	return v
}

// newAppointment returns the appointment that tells the device of booking.
func (a *Aggregator) newAppointment(v *visit, booking schedule.Booking, timeMs int64) protocol.Appointment {
	standby := v.schedule.PlanStandby(v.Visit, booking, timeMs)
	if v.takesOneToken {
		standby.Count = min(standby.Count, 1)
	}
	appointment := v.NewAppointment(booking.TimeMs, standby, timeMs)
	appointment.Aggregator = v.allocation.ChooseServer(v.Draw)
	a.scheduleKey.Load().AddTokens(&appointment, v.study.GetId(), v.Patient, standby, timeMs)
	record := schedule.AppendRecord(make([]byte, 0, schedule.RecordSize), v.Patient, booking)
	mac := a.macs.computeProofMAC(v.study.GetId(), record)
	appointment.Proof = slices.Concat(a.macs.applyKeystream(record, mac), mac[:])
	return appointment
}

// DeclinesHandshake counts a handshake, and reports whether to end it. A connection without a token may carry an upload, and is never declined.
func (a *Aggregator) DeclinesHandshake(token []byte, helloBytes int) bool {
	isDeclined := token != nil && a.declinesToken(token)
	a.meter.RecordHandshake(helloBytes, isDeclined)
	return isDeclined
}

// declinesToken declines a standby device unless its round needs it, and a turn if the link has no capacity for a selection.
// A device without a valid token needs a new appointment, so it is declined only if there is no capacity for its handshake.
func (a *Aggregator) declinesToken(encrypted []byte) bool {
	token, isSecret := a.scheduleKey.Load().ParseToken(encrypted)
	isFirst := false
	if !isSecret {
		token, isFirst = a.benchmarkKey.ParseToken(encrypted)
	}
	timeMs, fresh := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(token.StudyID)
	isRedeemed := isSecret && a.usedTokens.redeemToken(token, encrypted, timeMs, study.GetConfig().GetDurationMs())
	if isValid := isFirst && study.GetBenchmarkCluster() || isRedeemed; !isValid {
		return !a.meter.HasHandshakeCapacity(timeMs)
	}
	if !fresh || study == nil {
		return token.IsStandby || !a.meter.AdmitsHandshake(timeMs)
	}
	s, plan := a.getPlan(study, timeMs)
	selectedCount, isFull := uint32(math.MaxInt32), true
	if r != nil {
		selectedCount, isFull = r.getQuotaStatus(math.MaxUint32)
	}
	if token.IsStandby && (!plan.isRunning || !s.NeedsStandby(token, isFull, timeMs)) {
		return true
	}
	return int(selectedCount) >= plan.guaranteedCount && !a.meter.AdmitsHandshake(timeMs)
}

// parseProof returns the booking that an aggregator gave to this patient in proof, or else the zero Booking.
// With it, an appointment holds even if all aggregators have lost their memory and their disks.
func (a *Aggregator) parseProof(v *visit, proof []byte) schedule.Booking {
	if len(proof) != schedule.RecordSize+protocol.MACSize {
		return schedule.Booking{}
	}
	record := a.macs.applyKeystream(proof[:schedule.RecordSize], protocol.MAC(proof[schedule.RecordSize:]))
	mac := a.macs.computeProofMAC(v.study.GetId(), record)
	patient, booking := schedule.ParseRecord(record)
	if !hmac.Equal(mac[:], proof[schedule.RecordSize:]) || patient != v.Patient {
		return schedule.Booking{}
	}
	return booking
}

// computeProofMAC authenticates a booking's record for one study.
func (a *authenticator) computeProofMAC(study uint32, record []byte) protocol.MAC {
	var padded [24]byte
	copy(padded[:], record)
	readWord := binary.BigEndian.Uint64
	return a.computeMAC(proofFormat, a.cluster, uint64(study), readWord(padded[:]), readWord(padded[8:]), readWord(padded[16:]))
}

// applyKeystream encrypts or decrypts a record, with its MAC as the synthetic IV. A booking has
// statistics of the other devices, which depend on who is eligible.
func (a *authenticator) applyKeystream(record []byte, mac protocol.MAC) []byte {
	result := make([]byte, len(record))
	for offset := 0; offset < len(record); offset += protocol.MACSize {
		block := a.computeMAC(proofKeystreamFormat, protocol.ID(mac), uint64(offset))
		subtle.XORBytes(result[offset:], record[offset:], block[:])
	}
	return result
}

// newUnbookedAppointment returns an appointment for a device that no round can select at present.
func (v *visit) newUnbookedAppointment(timeMs int64) protocol.Appointment {
	if !v.isRunning {
		return v.NewAppointment(v.schedule.chooseIdleTime(v.studyPlan, v.CoverageEndMs > timeMs, timeMs), schedule.Standby{}, timeMs)
	}
	return v.NewAppointment(v.schedule.GetUnbookedTime(v.Draw, timeMs), schedule.Standby{}, timeMs)
}
