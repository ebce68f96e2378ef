package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errDropout = errors.New("device dropped out")

// Participation is one device's check-in with what followed it.
type Participation struct {
	client.Outcome
	DeviceIndex    int
	Study, Mandate uint32
	// LatestRound is the study's round when the check-in began.
	LatestRound uint64
	// Attempts are those of the check-in, followed by those of the upload.
	Attempts []client.Attempt
}

type device struct {
	index     int
	patientID protocol.PatientID
	publicKey protocol.PublicKey
	patient   *client.Patient
	device    *client.Device
}

// member is a device in one study.
type member struct {
	*Fleet
	study       *studyState
	deviceIndex int
	random      *rand.Rand
	participant client.Participant[struct{}]
}

// runMember keeps a device's appointments in a study until ctx or its part in the study ends.
// It is client.Participant.Run with a bound on the connections of the whole fleet.
func (f *Fleet) runMember(ctx context.Context, study *studyState, d *device) {
	m := &member{
		Fleet: f, study: study, deviceIndex: d.index, random: rand.New(rand.NewPCG(f.config.Seed, uint64(study.GetId())<<32+uint64(d.index))),
		participant: client.Participant[struct{}]{Patient: d.patient, Device: d.device, Study: study.GetId()},
	}
	m.participant.IsEligible = func(*protocol.Terms) (bool, error) { return study.ReadTable(d.index).CountRows() > 0, nil }
	// A device has no appointment at first. It starts in the first half of the round.
	delay := time.Duration(m.random.Float64() * float64(study.GetConfig().GetDurationMs()) / 2 * float64(time.Millisecond))
	for timeutil.Sleep(ctx, delay) == nil && f.connections.Acquire(ctx, 1) == nil {
		outcome, err := m.participateInRound(ctx)
		f.connections.Release(1)
		if errors.Is(err, client.ErrNoMandate) || errors.Is(err, client.ErrMandateExpired) || errors.Is(err, client.ErrBudgetExhausted) ||
			errors.Is(err, client.ErrNotEligible) {
			study.stoppedCount.Add(1)
			return
		}
		if isFailure(err) {
			study.latestRound.Load().recordFailure(err)
		}
		delay = time.Until(outcome.NextCheckIn)
	}
}

func (m *member) participateInRound(ctx context.Context) (_ client.Outcome, err error) {
	mandate, _ := m.participant.Patient.GetMandate(m.study.GetId())
	result := Participation{DeviceIndex: m.deviceIndex, Study: m.study.GetId(), Mandate: mandate.Index, LatestRound: m.study.latestRound.Load().number}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	m.participant.CallOptions = []client.CallOption{client.Observe(func(attempt client.Attempt) {
		result.Attempts = append(result.Attempts, attempt)
		// Participate would wait for a round while it holds one of the fleet's connections.
		if isIdleRefusal(attempt.Err) {
			cancel(attempt.Err)
		}
	})}
	train.Device{Random: m.random, ReadTable: func(*train.Spec, *train.Task) (*train.Table, error) {
		if m.random.Float64() < m.config.DropoutFraction {
			// After an error alone, the device of a private study would upload zeros.
			cancel(errDropout)
			return nil, errDropout
		}
		return m.study.ReadTable(m.deviceIndex), nil
	}}.ServeRounds(&m.participant)
	result.Outcome, err = m.participant.Participate(ctx)
	if m.config.OnParticipation != nil && len(result.Attempts) > 0 {
		m.config.OnParticipation(result)
	}
	return result.Outcome, err
}

// isIdleRefusal reports whether err tells the device when to return to a study without an open round.
func isIdleRefusal(err error) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Code == protocol.CodeNoOpenRound && refusal.Appointment != nil
}

// isFailure is false for the errors that end participations in a healthy round.
func isFailure(err error) bool {
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok && (refusal.Code == protocol.CodeCohortFull || refusal.Code == protocol.CodeNotDue) {
		return false
	}
	return err != nil && !isIdleRefusal(err) && !errors.Is(err, errDropout) && !errors.Is(err, client.ErrNoExamples)
}
