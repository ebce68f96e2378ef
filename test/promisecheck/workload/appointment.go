package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// These apply to the contended study with Options.KeepsAppointments.
const (
	// A check-in on a saturated CPU can take the 460 ms that the appointments of a round of 2 s span. In 4 s, they span 1,420 ms.
	contendedDurationFactor = 2
	// minContendedVersionCount exceeds the 8 rounds of the shortest run without the option.
	minContendedVersionCount = 9
)

// earliestAppointment is the earliest time that a reply has named since the last kept appointment. A later one
// may be that of a poll with a wrong mandate, whereas an early check-in only gets the appointment again.
type earliestAppointment struct {
	mutex sync.Mutex
	// dueTime is relative to the start of the trace. It is 0 without an appointment, and a check-in is then due.
	dueTime time.Duration
}

func (a *earliestAppointment) advanceTime(dueTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.dueTime == 0 || dueTime < a.dueTime {
		a.dueTime = dueTime
	}
}

// clearIfDue reports whether a check-in is due at elapsedTime.
func (a *earliestAppointment) clearIfDue(elapsedTime time.Duration) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.dueTime <= elapsedTime {
		a.dueTime = 0
	}
	return a.dueTime == 0
}

// keepAppointments starts an actor that checks in at each appointment of d, with the latest mandate and a key that it names.
func (g *actorGroup) keepAppointments(d *device) {
	signer := g.anonymous[1].NewDevice(d.deviceKeys[0]) // A pooled connection needs no handshake at the appointment.
	g.startActor(20*time.Millisecond, 1, func(ctx context.Context, random *rand.Rand) {
		mandates := d.listMandates(d.study)
		if len(mandates) == 0 || !d.appointment.clearIfDue(g.trace.GetElapsedTime()) {
			return
		}
		if selection := d.sendCheckIn(ctx, signer, d.deviceKeys[0], mandates[len(mandates)-1].index); selection != nil {
			// A turn can end after the next appointment.
			turnRandom := rand.New(rand.NewPCG(random.Uint64(), selection.Round))
			g.goroutines.Go(func() {
				turnCtx, cancel := context.WithTimeout(g.callCtx, recoveryTimeout)
				defer cancel()
				d.runTurn(turnCtx, turnRandom, signer, selection)
			})
		}
	})
}
