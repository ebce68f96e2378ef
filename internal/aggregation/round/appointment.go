package round

import (
	"crypto/hmac"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// visit is the check-in of a device that a mandate names.
type visit struct {
	*studyPlan
	schedule *schedule.Schedule
	patient  view.Patient
	draw     schedule.Draw
}

// bookNext books the patient's next appointment.
func (v *visit) bookNext(isSelected bool, timeMs int64) schedule.Booking {
	request := schedule.Visit{Patient: v.patient.Index, IsSelected: isSelected, CoverageEndMs: v.patient.CoverageEndMs, Draw: v.draw}
	if privacy := consent.GetPrivacy(v.study.GetTerms()); privacy.IsPrivate() {
		request.ContributionLimit = int(min(privacy.Budget/privacy.Charge, math.MaxInt32))
	}
	return v.schedule.BookNext(request, timeMs)
}

// newAppointment returns the appointment that tells the device of booking.
func (a *Aggregator) newAppointment(v *visit, booking schedule.Booking, timeMs int64) protocol.Appointment {
	appointment := v.NewAppointment(booking, timeMs, v.allocation.ChooseServer(v.draw))
	a.scheduleKey.AddToken(&appointment, v.study.GetId(), v.patient.Index, booking)
	record := schedule.AppendRecord(make([]byte, 0, schedule.RecordSize), v.patient.Index, booking)
	mac := a.macs.computeProofMAC(v.study.GetId(), record)
	appointment.Proof = slices.Concat(record, mac[:])
	return appointment
}

// DeclinesToken reports whether to end the handshake of a device that offers a token. A standby device
// is declined unless its round needs it, and any other only if the link has no capacity for it.
func (a *Aggregator) DeclinesToken(encrypted []byte) bool {
	token, isSecret := a.scheduleKey.ParseToken(encrypted)
	isFirst := false
	if !isSecret {
		if token, isFirst = a.benchmarkKey.ParseToken(encrypted); !isFirst {
			return false
		}
	}
	timeMs, fresh := a.config.View.GetTime(a.config.Environment.ReadClock())
	study, r := a.getOpenRound(token.StudyID)
	if isFirst && !study.GetBenchmarkCluster() || isSecret && !token.IsCurrent(timeMs, study.GetConfig().GetDurationMs()) {
		return false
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
	mac := a.macs.computeProofMAC(v.study.GetId(), proof[:schedule.RecordSize])
	patient, booking := schedule.ParseRecord([schedule.RecordSize]byte(proof))
	if !hmac.Equal(mac[:], proof[schedule.RecordSize:]) || patient != v.patient.Index {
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

// newUnbookedAppointment returns an appointment for a device that no round can select at present.
// Such devices return no more often than covered ones, so a storm of revocations adds no load.
func (p *studyPlan) newUnbookedAppointment(timeMs int64) protocol.Appointment {
	// returnGapMs is the mean time between the returns of a study's devices.
	const returnGapMs = 2
	spreadMs := max(2*returnGapMs*int64(p.coveredCount), retryJitterMs)
	if !p.isRunning {
		return p.NewAppointment(schedule.Booking{TimeMs: timeMs + minRetryMs + rand.Int64N(p.limitIdleDelay(spreadMs)+1)}, timeMs, "")
	}
	laterRoundCount := max(p.coveredCount/max(p.CohortSize, 1)-1, 0)
	return p.NewAppointment(schedule.Booking{TimeMs: p.NextOpenMs + int64(laterRoundCount)*p.PeriodMs + rand.Int64N(min(p.DurationMs/4, spreadMs)+1)}, timeMs, "")
}

// limitIdleDelay returns the longest time between the check-ins of a device while its study opens no rounds.
// A query opens a single round without notice. If all devices fit in the cohort, each must reach that in time
// to answer. Otherwise about one cohort returns per round, as in training.
func (p *studyPlan) limitIdleDelay(spreadMs int64) int64 {
	// maxSmallStudyMs bounds the delay in a study with few devices and long rounds.
	const maxSmallStudyMs = 60_000
	if p.study.GetState() != fedfencev1.StudyState_STUDY_STATE_CLOSED {
		rotationCount := max(float64(p.coveredCount)/float64(max(p.CohortSize, 1)), 1)
		spreadMs = min(spreadMs, int64((0.75+2*(rotationCount-1))*float64(p.DurationMs)))
	}
	return max(min(p.DurationMs/2, maxSmallStudyMs), spreadMs)
}

// attachAppointment also sets the retry time, which is all that a device of version 1 reads.
func attachAppointment(refusal *protocol.Refusal, request *protocol.CheckIn, appointment protocol.Appointment) *protocol.Refusal {
	refusal.RetryAfterMs = int64(appointment.DelayMs)
	if request.V2 {
		refusal.Appointment = &appointment
	}
	return refusal
}
