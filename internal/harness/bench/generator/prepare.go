package generator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	auditor, err := g.run.NewClient(pki.RoleAuditor, client.Options{})
	if err != nil {
		return err
	}
	defer auditor.Close()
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
	watcher := newRoundWatcher(g, researcher, auditor)
	if err := watcher.startStudies(ctx); err != nil {
		return err
	}
	g.scheduleConsentEvents()
	g.startDevices(g.newAppointmentSetter())
	g.generateTraffic(func() { watcher.watchRounds(lastPosition) })
	return g.compareDownloads(auditor)
}

// compareDownloads runs after the timed phase, so that its transfers cost the servers no measured time.
func (g *generator) compareDownloads(auditor *client.Client) error {
	for _, s := range g.population.studies {
		if !g.plan.Shard.OwnsIndex(s.Index) {
			continue
		}
		err := s.downloads.compareLatestDownloads(func(number uint64) ([]byte, error) {
			response, err := auditor.GetModel(g.drainContext, s.created.ID, number)
			return response.GetModel(), err
		})
		if errors.As(err, new(*client.UnavailableError)) {
			// The history of an overloaded run is still worth checking.
			slog.Warn("download was not compared with its version", "study_id", s.created.ID, "error", err)
		} else if err != nil {
			return fmt.Errorf("study %d: %w", s.created.ID, err)
		}
	}
	return nil
}

// restoreMandates applies and records the initial grants. It returns the
// position of the last one, which precedes every round.
func (g *generator) restoreMandates(statePath string) (lastPosition uint64, err error) {
	err = setup.ReadState(statePath, g.run, g.plan, g.clock.Offset, func(batch *setup.Batch) {
		for i, position := range batch.KeyPositions {
			g.population.patients[i].keyPosition = position
		}
		event := history.ConsentWrite{Request: batch.Request}
		for _, initial := range batch.Mandates {
			m := &g.population.studies[batch.Study].memberships[initial.Member]
			granted := mandate{position: initial.Position, expiryMs: setup.DistantExpiryMs, index: initial.Index, satisfiesTerms: true}
			if initial.Payload != nil {
				granted.write = &fedfencev1.SignedPayload{Payload: initial.Payload, Signature: initial.Signature}
			}
			g.population.applyGrant(m, granted)
			m.deviceMandate = deviceMandate{position: initial.Position, index: initial.Index}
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
