package fleet

import (
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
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
	// LatestRound is the study's round when the check-in began, and ParentVersion the version that the device trained.
	LatestRound, ParentVersion uint64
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
	participant client.Participant[train.FieldValues]
}

// runMember keeps a device's appointments in a study until ctx or its part in the study ends.
// It is client.Participant.Run with a bound on the connections of the whole fleet.
func (f *Fleet) runMember(ctx context.Context, study *studyState, d *device) {
	m := &member{
		Fleet: f, study: study, deviceIndex: d.index, random: rand.New(rand.NewPCG(f.config.Seed, uint64(study.GetId())<<32+uint64(d.index))),
		participant: client.Participant[train.FieldValues]{Patient: d.patient, Device: d.device, Study: study.GetId()},
	}
	// A device has no appointment at first. It starts in the first half of the round.
	delay := time.Duration(m.random.Float64() * float64(study.GetConfig().GetDurationMs()) / 2 * float64(time.Millisecond))
	for timeutil.Sleep(ctx, delay) == nil && f.connections.Acquire(ctx, 1) == nil {
		outcome, err := m.participateInRound(ctx)
		f.connections.Release(1)
		if errors.Is(err, client.ErrNoMandate) || errors.Is(err, client.ErrMandateExpired) || errors.Is(err, client.ErrBudgetExhausted) {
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
	var table *train.Table
	// An idle device holds no rows.
	defer func() { m.participant.ReadColumns, m.participant.Trainer, m.participant.CallOptions = nil, nil, nil }()
	m.participant.CallOptions = []client.CallOption{CollectAttempts(&result.Attempts)}
	m.participant.ReadColumns = func(field protocol.Field) (train.FieldValues, error) {
		if table == nil {
			table = m.study.ReadTable(m.deviceIndex)
		}
		return readColumns(table, field), nil
	}
	// The trainer receives only the columns that the library passes to it.
	m.participant.Trainer = client.TrainerFunc[train.FieldValues](func(_ context.Context, task *client.TrainingTask[train.FieldValues]) (client.Update, error) {
		result.ParentVersion = task.ParentVersion
		if m.random.Float64() < m.config.DropoutFraction {
			// After an error alone, the device of a private study would upload zeros.
			cancel(errDropout)
			return client.Update{}, errDropout
		}
		delta, rowCount, err := m.study.Spec.ComputeDelta(task.Parameters, task.Data, m.random)
		return client.Update{Delta: delta, Weight: uint32(rowCount)}, err
	})
	result.Outcome, err = m.participant.Participate(ctx)
	if m.config.OnParticipation != nil && len(result.Attempts) > 0 {
		m.config.OnParticipation(result)
	}
	return result.Outcome, err
}

// readColumns returns the columns that the round's terms list for field.
// In a study from cluster version 1 they list none, and the model names them.
func readColumns(table *train.Table, field protocol.Field) train.FieldValues {
	values := table.ReadField(field.Name)
	maps.DeleteFunc(values, func(name string, _ []float32) bool {
		return len(field.Columns) > 0 && !slices.Contains(field.Columns, name)
	})
	return values
}

// isFailure is false for the errors that end participations in a healthy round.
func isFailure(err error) bool {
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok && (refusal.Code == protocol.CodeCohortFull || refusal.Code == protocol.CodeNotDue) {
		return false
	}
	return err != nil && !errors.Is(err, errDropout)
}
