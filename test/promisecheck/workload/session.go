package workload

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// sessionDevice checks in for all of a patient's studies at once, in short execution windows. It competes with that patient's polling devices.
type sessionDevice struct {
	*patient
	studies  []*device
	schedule *client.Schedule
	// startTurn and turns belong to the current session.
	startTurn func(*device, *client.Selection)
	turns     sync.WaitGroup
}

func (d *sessionDevice) runStep(ctx context.Context, random *rand.Rand) {
	// Without its schedule, the device claims that every study is due.
	if d.schedule == nil || random.IntN(3) == 0 {
		d.schedule = new(client.Schedule)
	}
	signer, seed := d.studies[0].devices[0], random.Uint64()
	d.startTurn = func(study *device, selection *client.Selection) {
		d.turns.Go(func() {
			study.runTurn(ctx, rand.New(rand.NewPCG(seed+uint64(selection.Study), selection.Round)), signer, selection)
		})
	}
	defer d.turns.Wait()
	deadline := time.Now().Add(time.Duration(300+random.IntN(3000)) * time.Millisecond)
	session := signer.NewSession(client.SessionConfig{Schedule: d.schedule, Handler: d, Deadline: deadline})
	defer session.Close()
	for time.Now().Before(deadline) && sleepUnlessCanceled(ctx, 100*time.Millisecond) {
		session.RunDueCalls(ctx, client.MaxAttempts(1))
	}
}

// ListMemberships implements client.SessionHandler. It includes ended mandates.
func (d *sessionDevice) ListMemberships() (memberships []client.Membership) {
	for _, study := range d.studies {
		if mandates := d.listMandates(study.study); len(mandates) > 0 {
			last := mandates[len(mandates)-1]
			memberships = append(memberships, client.Membership{Study: study.study, Mandate: last.index, Position: last.position, RoundMs: study.roundMs})
		}
	}
	return memberships
}

// ReadMandates implements client.SessionHandler.
func (*sessionDevice) ReadMandates(context.Context, ...client.CallOption) error { return nil }

// HandleScheduleChange implements client.SessionHandler.
func (*sessionDevice) HandleScheduleChange() {}

// HandleResult implements client.SessionHandler.
func (d *sessionDevice) HandleResult(result client.CheckInResult) {
	event := trace.CheckIn{Study: result.Study, Mandate: result.Mandate, Key: d.deviceKeys[0].PublicKey(), IsInSession: true}
	for _, attempt := range result.Attempts {
		d.recordAttempt(&event.Call, attempt)
	}
	recordOutcome(&event.Call, result.Err)
	d.recordCheckIn(event, result.Selection, result.Err)
	if result.Selection != nil {
		d.startTurn(d.studies[slices.IndexFunc(d.studies, func(study *device) bool { return study.study == result.Study })], result.Selection)
	}
}
