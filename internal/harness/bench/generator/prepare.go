package generator

import (
	"context"
	"fmt"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const prepareTimeout = time.Minute

// runAgainstLedger restores the result of setup, starts the studies and generates all traffic.
func (g *generator) runAgainstLedger(statePath string) error {
	researcher, err := g.run.NewClient(pki.RoleResearcher, client.Options{})
	if err != nil {
		return err
	}
	defer researcher.Close()
	ctx, cancel := context.WithTimeout(g.drainContext, prepareTimeout)
	defer cancel()
	studies, err := setup.FindStudies(ctx, researcher, g.run.Workload)
	if err != nil {
		return err
	}
	g.population = newPopulation(g.plan, studies)
	lastPosition, err := g.restoreMandates(statePath)
	if err != nil {
		return err
	}
	watcher := newRoundWatcher(g, researcher)
	if err := watcher.startStudies(ctx); err != nil {
		return err
	}
	g.scheduleConsentEvents()
	g.startInitialDevices()
	g.generateTraffic(func() { watcher.watchRounds(lastPosition) })
	return nil
}

// restoreMandates applies and records the initial grants. It returns the
// position of the last one, which precedes every round.
func (g *generator) restoreMandates(statePath string) (lastPosition uint64, err error) {
	err = setup.ReadState(statePath, g.run, g.plan, func(batch *setup.Batch) {
		event := history.ConsentWrite{Request: batch.Request}
		event.Scheduled = event.Scheduled.Add(g.clock.Offset)
		for i := range event.Attempts {
			attempt := &event.Attempts[i]
			for _, t := range []*history.Time{&attempt.Started, &attempt.Sent, &attempt.Received} {
				*t = t.Add(g.clock.Offset)
			}
		}
		memberships := g.population.studies[batch.Study].memberships[batch.FirstMember:]
		for i, initial := range batch.Mandates {
			granted := mandate{position: initial.Position, expiryMs: setup.DistantExpiryMs, index: initial.Index, satisfiesTerms: true}
			if initial.Payload != nil {
				granted.write = &fedfencev1.SignedPayload{Payload: initial.Payload, Signature: initial.Signature}
			}
			g.population.applyGrant(&memberships[i], granted)
			event.ID, event.Position = initial.WriteID, initial.Position
			g.recorder.RecordEvent(&event)
			lastPosition = max(lastPosition, initial.Position)
		}
	})
	if err != nil {
		return 0, fmt.Errorf("restore initial mandates: %w", err)
	}
	return lastPosition, nil
}
