package fleet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Participation is one device's check-in for one study, with what followed it.
type Participation struct {
	client.Outcome
	Err         error
	DeviceIndex int
	// LatestRound is the study's round when the device's session began.
	LatestRound uint64
}

type device struct {
	index       int
	patientID   protocol.PatientID
	publicKey   protocol.PublicKey
	keyPosition uint64
	patient     *client.Patient
	device      *client.Device
	// studyStarts is nil until the device runs. It receives the round duration of each study that starts.
	studyStarts chan time.Duration
}

// runDevice is client.Participant.Run with a bound on the connections of the whole fleet.
func (f *Fleet) runDevice(ctx context.Context, d *device) {
	random, latestRounds := rand.New(rand.NewPCG(f.config.Seed, uint64(d.index))), map[uint32]uint64{}
	participant := f.newParticipant(d, latestRounds)
	for next := time.Now().Add(client.MandateReadInterval); ; {
		select {
		case round := <-d.studyStarts:
			// A device has no appointment at first. It starts in the first half of the round.
			next = time.Now().Add(min(time.Until(next), time.Duration(random.Float64()*float64(round)/2)))
			continue
		case <-time.After(time.Until(next)):
		case <-ctx.Done():
		}
		if f.connections.Acquire(ctx, 1) != nil {
			return
		}
		clear(latestRounds)
		for id, study := range f.studies {
			if round := study.latestRound.Load(); round != nil && !study.isFinished.Load() {
				latestRounds[id] = round.number
			}
		}
		// With its state in memory, a session fails only when ctx ends.
		next, _ = participant.RunSession(contextWithoutDeadline{ctx})
		f.connections.Release(1)
	}
}

// contextWithoutDeadline keeps a session from taking the deadline of the whole run for its execution window.
type contextWithoutDeadline struct{ context.Context }

func (contextWithoutDeadline) Deadline() (time.Time, bool) { return time.Time{}, false }

// newParticipant serves the studies in latestRounds for which the device has rows.
func (f *Fleet) newParticipant(d *device, latestRounds map[uint32]uint64) *client.Participant[struct{}] {
	seed := deriveDeviceSeed(f.config.Seed, d.index)
	dropoutRandoms := map[uint32]*rand.Rand{}
	for id, study := range f.studies {
		if _, isMember := slices.BinarySearch(study.memberIndexes, d.index); !isMember {
			continue
		}
		if _, hasMandate := d.patient.GetMandate(id); hasMandate && study.ReadTable(d.index).CountRows() > 0 {
			dropoutRandoms[id] = rand.New(rand.NewPCG(seed, uint64(id)))
		} else {
			study.stoppedCount.Add(1)
		}
	}
	var stoppedStudies []uint32
	participant := &client.Participant[struct{}]{
		Patient: d.patient, Device: d.device, AllStudies: true,
		SkipsStudy: func(study uint32) bool {
			_, isRunning := latestRounds[study]
			return !isRunning || dropoutRandoms[study] == nil
		},
		CheckStudy:    func(uint32, *protocol.Terms) error { return nil },
		IsEligible:    func(*protocol.Terms) (bool, error) { return true, nil },
		DeclinesRound: func(study uint32) bool { return dropoutRandoms[study].Float64() < f.config.DropoutFraction },
		OnOutcome: func(outcome client.Outcome, err error) {
			if !outcome.IsStopped {
				f.recordParticipation(Participation{outcome, err, d.index, latestRounds[outcome.Study]})
			} else if !slices.Contains(stoppedStudies, outcome.Study) {
				stoppedStudies = append(stoppedStudies, outcome.Study)
				f.studies[outcome.Study].stoppedCount.Add(1)
			}
		},
	}
	SeedDevice(participant, train.Device{ReadTable: func(_ *train.Spec, task *train.Task) (*train.Table, error) {
		return f.studies[task.Study].ReadTable(d.index), nil
	}}, f.config.Seed, d.index)
	return participant
}

func deriveDeviceSeed(fleetSeed uint64, deviceIndex int) uint64 {
	return rand.NewPCG(uint64(deviceIndex), fleetSeed).Uint64()
}

// SeedDevice makes device answer the participant's rounds, with the order of rows and the rounding of one device of a fleet.
func SeedDevice(participant *client.Participant[struct{}], device train.Device, fleetSeed uint64, deviceIndex int) {
	device.Seed = deriveDeviceSeed(fleetSeed, deviceIndex)
	participant.RoundingSeed = device.Seed
	device.ServeRounds(participant)
}

func (f *Fleet) recordParticipation(participation Participation) {
	study := f.studies[participation.Study]
	if isFailure(participation.Err) {
		study.latestRound.Load().recordFailure(participation.Err)
	}
	if f.config.OnParticipation != nil && len(participation.CheckInAttempts) > 0 {
		f.config.OnParticipation(participation)
	}
}

// isFailure is false for the errors that end participations in a healthy round.
func isFailure(err error) bool {
	if refusal, ok := errors.AsType[*protocol.Refusal](err); ok {
		return refusal.Code != protocol.CodeCohortFull && refusal.Code != protocol.CodeNotDue && refusal.Code != protocol.CodeNoOpenRound
	}
	return err != nil && !errors.Is(err, client.ErrDeclined) && !errors.Is(err, client.ErrNoExamples) &&
		!errors.Is(err, client.ErrNoMandate) && !errors.Is(err, client.ErrMandateExpired) && !errors.Is(err, client.ErrBudgetExhausted)
}
