package simulation

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	checkInInterval = 300 * time.Millisecond
	longLifetime    = 1000 * time.Hour
)

// patient has one device, which ignores revocations as a faulty one would.
type patient struct {
	*exchange
	index int
	key   protocol.PublicKey
	// The slices are indexed by study ID.
	previousPositions []uint64
	mandates          []uint32
	selectedRounds    []uint64
	hasAppointment    []bool
	appointmentProofs [][]byte
	isOffline         bool
	retryRandom       *rand.Rand
}

func (e *exchange) enrollPatient(index int) {
	key, err := protocol.NewPrivateKey(protocol.Ed25519, [32]byte{byte(index), byte(index >> 8)})
	require.NoError(e.t, err)
	size := e.studyCount + 1
	p := &patient{
		exchange: e, index: index, key: key.PublicKey(), retryRandom: rand.New(rand.NewPCG(e.seed+e.jitterSeed, uint64(index))),
		previousPositions: make([]uint64, size), mandates: make([]uint32, size), selectedRounds: make([]uint64, size),
		hasAppointment: make([]bool, size), appointmentProofs: make([][]byte, size),
	}
	e.patients = append(e.patients, p)
	e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{
		PatientId: new(p.newHeader().Patient)[:], PublicKey: p.key,
	}}})
	for study := uint32(1); study < uint32(size); study++ {
		p.grantMandate(study, scope, longLifetime)
	}
	e.waitUntil("the grants are acknowledged", func() bool { return p.previousPositions[size-1] > 0 })
	for study := uint32(1); study < uint32(size); study++ {
		p.pollStudy(study)
	}
}

func (p *patient) newHeader() protocol.Header {
	return protocol.Header{Nonce: protocol.ID(p.newRequestID()), Patient: protocol.PatientID{byte(p.index), byte(p.index >> 8)}, KeyGeneration: 1}
}

func (p *patient) signPayload(payload protocol.Payload) *fedfencev1.SignedPayload {
	data, err := payload.Marshal()
	p.checkNoError(err)
	return &fedfencev1.SignedPayload{Payload: data, Signature: make([]byte, protocol.SignatureSize)}
}

// grantMandate retries after a conflict, so that it always ends in a new mandate.
func (p *patient) grantMandate(study uint32, scope protocol.Scope, lifetime time.Duration) {
	signed := p.signPayload(&protocol.Grant{
		Header: p.newHeader(), Study: study, PreviousPosition: p.previousPositions[study], Scope: scope, TermsHash: p.termsHashes[study],
		ExpiryMs: p.GetTrueTimeMs() + lifetime.Milliseconds(), DeviceKeys: []protocol.PublicKey{p.key},
	})
	p.commitCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_Grant{Grant: signed}}, func(result *fedfencev1.Result) {
		if rejection := result.GetRejection(); rejection != nil {
			p.previousPositions[study] = rejection.GetCurrentPosition()
			p.grantMandate(study, scope, lifetime)
			return
		}
		p.previousPositions[study] = result.GetRecord().GetPosition()
		p.mandates[study] = max(p.mandates[study], result.GetRecord().GetGranted().GetIndex())
	})
}

func (p *patient) revokeMandate(study uint32) { p.sendRevocation(study, func(*fedfencev1.Record) {}) }

func (p *patient) sendRevocation(study uint32, handleReceipt func(*fedfencev1.Record)) {
	signed := p.signPayload(&protocol.Revocation{Header: p.newHeader(), Study: study})
	p.commitCommand(&fedfencev1.Command{Kind: &fedfencev1.Command_Revocation{Revocation: signed}}, func(result *fedfencev1.Result) {
		if result.GetRejection() != nil {
			p.addViolation("revocation was rejected: %v", result.GetRejection())
		}
		handleReceipt(result.GetRecord())
	})
}

// pollStudy checks in at intervals until the run ends, and uploads once in each round that selects the device.
func (p *patient) pollStudy(study uint32) {
	p.ScheduleAction(p.DrawDuration(2*checkInInterval), func() { p.pollStudy(study) })
	if !p.hasAppointment[study] {
		p.sendCheckIn(study)
	}
}

func (p *patient) sendCheckIn(study uint32) {
	p.hasAppointment[study] = false
	target := p.processes[p.chooseAggregator()]
	if target == nil || p.isOffline {
		return
	}
	request := protocol.StudyCheckIn{Study: study, Mandate: p.mandates[study], IsDue: true, AppointmentProof: p.appointmentProofs[study]}
	if round := target.view.GetStudy(study).GetLastRound(); round.GetNumber() <= p.selectedRounds[study] && !p.followsAppointments {
		return
	}
	target.spawnTask(func(ctx context.Context) {
		assignment, refusal := p.requestAssignment(ctx, target.aggregator, request)
		if refusal != nil {
			if refusal.Code == protocol.CodeStaleView {
				// The aggregator's jitter has this distribution, but does not follow the seed.
				refusal.RetryAfterMs = 100 + p.retryRandom.Int64N(400)
			}
			p.keepAppointment(study, refusal.RetryAfterMs, refusal.Appointment)
		}
		if refusal != nil || ctx.Err() != nil {
			return
		}
		p.checkFreshness(target)
		p.keepAppointment(study, int64(assignment.Appointment.DelayMs), &assignment.Appointment)
		if assignment.Round > p.selectedRounds[study] {
			p.selectedRounds[study] = assignment.Round
			p.uploadUpdate(request, assignment)
		}
	})
}

func (p *patient) requestAssignment(ctx context.Context, aggregator *round.Aggregator, request protocol.StudyCheckIn) (*protocol.Assignment, *protocol.Refusal) {
	body, refusal := aggregator.CheckInSession(ctx, &protocol.SessionCheckIn{
		Key: p.key, Proof: make([]byte, protocol.SignatureSize), StayMs: protocol.AlwaysOn, Studies: []protocol.StudyCheckIn{request},
	})
	if refusal != nil {
		return nil, refusal
	}
	reply, err := protocol.ParseSessionReply(slices.Concat(body.Parts...))
	p.checkNoError(err)
	if outcome := reply.Outcomes[0]; outcome.Assignment == nil {
		return nil, outcome.NewRefusal()
	}
	return reply.Outcomes[0].Assignment, nil
}

func (p *patient) keepAppointment(study uint32, delayMs int64, appointment *protocol.Appointment) {
	if p.followsAppointments && !p.omitsProofs && appointment != nil {
		p.appointmentProofs[study] = appointment.Proof
	}
	if delayMs > 0 && p.followsAppointments && !p.hasAppointment[study] {
		p.hasAppointment[study] = true
		p.ScheduleAction(time.Duration(delayMs)*time.Millisecond, func() { p.sendCheckIn(study) })
	}
}

// uploadUpdate uploads an update, often to a second aggregator too. Patient 0 then sends a different one.
func (p *patient) uploadUpdate(request protocol.StudyCheckIn, assignment *protocol.Assignment) {
	var upload *protocol.Upload
	for copyIndex := range 1 + p.Random.IntN(2) {
		if copyIndex == 0 || p.index == 0 {
			upload = &protocol.Upload{
				Study: request.Study, Round: assignment.Round, ParentModelHash: assignment.ParentModelHash, TermsVersion: assignment.TermsVersion,
				Mandate: request.Mandate, Weight: p.drawWeight(), Key: p.key, Ticket: assignment.Ticket, Signature: [protocol.SignatureSize]byte{1},
			}
			for range parameterCount {
				upload.Payload = binary.LittleEndian.AppendUint16(upload.Payload, uint16(p.Random.IntN(20_000)-10_000))
			}
			key := updateKey{upload.Study, upload.Round, upload.Mandate}
			p.updates[key] = append(p.updates[key], upload)
		}
		p.sendUpload(upload)
	}
}

func (p *patient) drawWeight() uint32 {
	bound := p.getMaxWeight()
	if p.skewsWeights {
		bound >>= p.Random.IntN(16)
	}
	return 1 + p.Random.Uint32N(bound)
}

// sendUpload retries for as long as the refusal allows it.
func (p *patient) sendUpload(upload *protocol.Upload) {
	p.ScheduleAction(p.DrawDuration(roundDuration/4), func() {
		target := p.processes[p.chooseAggregator()]
		if target.ctx.Err() != nil {
			p.sendUpload(upload)
			return
		}
		target.spawnTask(func(ctx context.Context) {
			if refusal := target.aggregator.HandleUpload(upload.Append(nil)); refusal == nil && ctx.Err() == nil {
				p.checkFreshness(target)
				p.admissions = append(p.admissions, admission{upload, p.GetElapsedTime()})
			} else if ctx.Err() != nil || refusal == round.ErrOutcomeUnknown || refusal.IsRetryable() {
				p.sendUpload(upload)
			}
		})
	})
}
