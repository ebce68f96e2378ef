package fleet

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errDropout = errors.New("device dropped out")

// Participation is one device's check-in with what followed it.
type Participation struct {
	client.Outcome
	DeviceIndex    int
	Study, Mandate uint32
	// InvitedRound is the round that the device aimed at, and ParentVersion the version that it trained.
	InvitedRound, ParentVersion uint64
	// Attempts are those of the check-in, followed by those of the upload.
	Attempts []client.Attempt
}

type device struct {
	index     int
	patientID protocol.PatientID
	publicKey protocol.PublicKey
	patient   *client.Patient
	device    *client.Device
	// invitations has room for one round of every study.
	invitations chan *openRound
}

func (f *Fleet) runDevice(ctx context.Context, d *device) {
	for {
		select {
		case <-ctx.Done():
			return
		case round := <-d.invitations:
			f.connections <- struct{}{}
			if ctx.Err() == nil && round.acceptsCheckIn() {
				f.participateInRound(ctx, d, round)
			}
			<-f.connections
		}
	}
}

func (f *Fleet) participateInRound(ctx context.Context, d *device, round *openRound) {
	study := round.study
	mandate, ok := d.patient.GetMandate(study.GetId())
	// A retried check-in for the previous round may have joined this one.
	if !ok || study.selectedRounds[d.index] >= round.number {
		return
	}
	ctx, cancel := context.WithDeadline(ctx, round.closeTime)
	defer cancel()
	result := Participation{DeviceIndex: d.index, Study: study.GetId(), Mandate: mandate.Index, InvitedRound: round.number}
	random := rand.New(rand.NewPCG(round.seed, uint64(d.index)))
	var table *train.Table
	participant := client.Participant[train.FieldValues]{
		Patient: d.patient, Device: d.device, Study: study.GetId(),
		CallOptions: []client.CallOption{CollectAttempts(&result.Attempts)},
		ReadField: func(name string) (train.FieldValues, error) {
			if table == nil {
				table = study.ReadTable(d.index)
			}
			return table.ReadField(name), nil
		},
		// The trainer receives only the fields that the library passes to it.
		Trainer: client.TrainerFunc[train.FieldValues](func(_ context.Context, task *client.TrainingTask[train.FieldValues]) (client.Update, error) {
			if random.Float64() < f.config.DropoutFraction {
				return client.Update{}, errDropout
			}
			result.ParentVersion = task.ParentVersion
			delta, rowCount, err := study.Spec.ComputeDelta(task.Parameters, task.Data, random)
			return client.Update{Delta: delta, Weight: uint32(rowCount)}, err
		}),
	}
	var err error
	if result.Outcome, err = participant.Participate(ctx); isFailure(err) {
		round.recordFailure(err)
	}
	study.selectedRounds[d.index] = max(study.selectedRounds[d.index], result.Round)
	if f.config.OnParticipation != nil && len(result.Attempts) > 0 {
		f.config.OnParticipation(result)
	}
}

// isFailure is false for the errors that end participations in a healthy round.
func isFailure(err error) bool {
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok && refusal.Code == protocol.CodeCohortFull {
		return false
	}
	return err != nil && !errors.Is(err, errDropout) && !errors.Is(err, client.ErrNoMandate)
}
