// Package setup prepares a cluster for a benchmark: it creates the studies,
// paused, and enrolls one shard's patients and grants their initial mandates in
// bulk. Every write is deterministic, so an interrupted setup can run again.
package setup

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	batchSize = 1000
	// attemptTimeout is long because a batch may queue behind one from each of
	// a thousand shards, and a retry would only lengthen that queue.
	attemptTimeout = time.Minute
	batchTimeout   = 5 * time.Minute
	stateFileMode  = 0o600
)

// Options select the shard to set up.
type Options struct {
	Shard plan.Shard
	// StatePath is the output, which the shard's generator reads.
	StatePath string
	// Concurrency is the number of batches in flight.
	Concurrency int
}

type loader struct {
	Options
	run       *config.Run
	plan      *plan.Plan
	registrar *client.Client
	studies   []Study
}

// PrepareShard returns once all of the shard's initial grants are acknowledged.
func PrepareShard(ctx context.Context, run *config.Run, options Options) error {
	clients := make(map[pki.Role]*client.Client)
	for _, role := range []pki.Role{pki.RoleOperator, pki.RoleResearcher, pki.RoleReviewer, pki.RoleRegistrar} {
		created, err := run.NewClient(role, client.Options{AttemptTimeout: attemptTimeout})
		if err != nil {
			return err
		}
		defer created.Close()
		clients[role] = created
	}
	l := &loader{Options: options, run: run, plan: plan.New(run.Workload, options.Shard), registrar: clients[pki.RoleRegistrar]}
	return durable.WriteStream(options.StatePath, stateFileMode, func(file io.Writer) error {
		if err := l.prepareStudies(ctx, clients); err != nil {
			return err
		}
		if err := l.runBatches(ctx, l.plan.CountPatients(), l.enrollPatients); err != nil {
			return fmt.Errorf("enroll patients: %w", err)
		}
		if err := l.grantInitialMandates(ctx, file); err != nil {
			return fmt.Errorf("grant initial mandates: %w", err)
		}
		return nil
	})
}

func (l *loader) prepareStudies(ctx context.Context, clients map[pki.Role]*client.Client) (err error) {
	ctx, cancel := context.WithTimeout(ctx, studyTimeout)
	defer cancel()
	if l.Shard.Index == 0 {
		if err := createStudies(ctx, clients, l.run.Workload); err != nil {
			return err
		}
	}
	l.studies, err = waitForStudies(ctx, clients[pki.RoleResearcher], l.run.Workload)
	return err
}

// runBatches divides [0, count) into batches, and calls send for each.
func (l *loader) runBatches(ctx context.Context, count int, send func(ctx context.Context, first, limit int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(l.Concurrency)
	for first := 0; first < count && groupContext.Err() == nil; first += batchSize {
		group.Go(func() error {
			batchContext, cancel := context.WithTimeout(groupContext, batchTimeout)
			defer cancel()
			return send(batchContext, first, min(first+batchSize, count))
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (l *loader) enrollPatients(ctx context.Context, first, limit int) error {
	var enrollments []*fedfencev1.Enroll
	for i := first; i < limit; i++ {
		identity, err := DeriveIdentity(l.run, uint32(i*l.Shard.Count+l.Shard.Index))
		if err != nil {
			return err
		}
		enrollments = append(enrollments, &fedfencev1.Enroll{PatientId: identity.ID[:], PublicKey: identity.Key.PublicKey()})
	}
	outcomes, err := l.registrar.EnrollPatients(ctx, enrollments)
	if err != nil {
		return err
	}
	return checkOutcomes(outcomes)
}

func checkOutcomes(outcomes []*fedfencev1.WriteOutcome) error {
	for _, outcome := range outcomes {
		if rejection := outcome.GetRejection(); rejection != nil {
			return &client.RejectionError{Rejection: rejection}
		}
	}
	return nil
}

func (l *loader) grantInitialMandates(ctx context.Context, file io.Writer) error {
	output := bufio.NewWriter(file)
	encoder := gob.NewEncoder(output)
	header, err := newStateHeader(l.run, l.Shard)
	if err != nil {
		return err
	}
	if err := encoder.Encode(header); err != nil {
		return err
	}
	var encoderMutex sync.Mutex
	for _, study := range l.plan.Studies {
		err := l.runBatches(ctx, study.InitialCount, func(ctx context.Context, first, limit int) error {
			batch, err := l.grantBatch(ctx, study, first, limit)
			if err != nil {
				return err
			}
			encoderMutex.Lock()
			defer encoderMutex.Unlock()
			return encoder.Encode(batch)
		})
		if err != nil {
			return err
		}
	}
	return output.Flush()
}

func (l *loader) grantBatch(ctx context.Context, study *plan.Study, first, limit int) (*Batch, error) {
	var writes []*fedfencev1.SignedPayload
	for _, member := range study.Members[first:limit] {
		identity, err := DeriveIdentity(l.run, member.Patient)
		if err != nil {
			return nil, err
		}
		grant := identity.NewGrant(l.run.Cluster.ID, l.studies[study.Index])
		grant.Nonce = identity.ID // A repeated setup then repeats the same write.
		write, err := client.Sign(grant, identity.Key)
		if err != nil {
			return nil, err
		}
		writes = append(writes, write)
	}
	batch := &Batch{Study: study.Index, FirstMember: first, Request: history.Request{Scheduled: history.ReadClock()}}
	outcomes, err := l.registrar.WriteBatch(ctx, writes, config.Clock{}.ObserveRequest(&batch.Request))
	if err != nil {
		return nil, err
	}
	isReplayed := slices.ContainsFunc(l.plan.Events, func(event *plan.Event) bool {
		return event.Action == workload.ActionRevokeThenReplayGrant && event.TargetsStudy(study)
	})
	for i, outcome := range outcomes {
		receipt := outcome.GetReceipt()
		mandate := Mandate{WriteID: protocol.ComputeWriteID(writes[i].GetPayload()), Position: receipt.GetPosition(), Index: receipt.GetGranted().GetIndex()}
		if isReplayed {
			mandate.Payload, mandate.Signature = writes[i].GetPayload(), writes[i].GetSignature()
		}
		batch.Mandates = append(batch.Mandates, mandate)
	}
	return batch, checkOutcomes(outcomes)
}
