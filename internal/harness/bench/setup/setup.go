// Package setup prepares a cluster for a benchmark: it creates the studies,
// paused, and enrolls one shard's patients and grants their initial mandates in
// bulk. Every write is deterministic, so an interrupted setup can run again.
package setup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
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
	// patients is indexed by the patient index divided by the shard count.
	patients []*enrolledPatient
	// patientsByID is the order of the writes. The ledger's rows of a patient are in that order too, which saves it compactions.
	patientsByID []*enrolledPatient
}

// enrolledPatient keeps the keys, each of which costs as much as a signature, for all of a patient's grants.
type enrolledPatient struct {
	Identity
	deviceKey   protocol.PublicKey
	keyPosition uint64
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
	l.derivePatients()
	return durable.WriteStream(options.StatePath, stateFileMode, func(file io.Writer) error {
		if err := l.prepareStudies(ctx, clients); err != nil {
			return err
		}
		if err := l.runBatches(ctx, (len(l.patients)+batchSize-1)/batchSize, l.enrollPatients); err != nil {
			return fmt.Errorf("enroll patients: %w", err)
		}
		batches, err := l.grantInitialMandates(ctx, clients[pki.RoleOperator])
		if err != nil {
			return fmt.Errorf("grant initial mandates: %w", err)
		}
		if err := l.addKeyPositions(ctx, batches); err != nil {
			return err
		}
		return writeState(file, run, options.Shard, batches)
	})
}

func comparePatients(a, b *enrolledPatient) int { return bytes.Compare(a.ID[:], b.ID[:]) }

func (l *loader) derivePatients() {
	l.patients = make([]*enrolledPatient, l.plan.CountPatients())
	l.plan.VisitPatients(func(localIndex int, patient uint32) {
		l.patients[localIndex] = &enrolledPatient{Identity: DeriveIdentity(l.run, patient), deviceKey: DeriveDeviceKey(l.run, patient).PublicKey()}
	})
	l.patientsByID = slices.SortedFunc(slices.Values(l.patients), comparePatients)
}

func (l *loader) getPatient(studyIndex, memberIndex int) *enrolledPatient {
	return l.patients[int(l.plan.Studies[studyIndex].Members[memberIndex])/l.Shard.Count]
}

// planBatches divides the initial mandates into batches, in the order of patientsByID across all studies.
func (l *loader) planBatches() (batches []*Batch) {
	for studyIndex, study := range l.plan.Studies {
		mandates := make([]Mandate, study.InitialCount)
		for i := range mandates {
			mandates[i].Member = i
		}
		slices.SortFunc(mandates, func(a, b Mandate) int {
			return comparePatients(l.getPatient(studyIndex, a.Member), l.getPatient(studyIndex, b.Member))
		})
		for part := range slices.Chunk(mandates, batchSize) {
			batches = append(batches, &Batch{Study: studyIndex, Mandates: part})
		}
	}
	slices.SortFunc(batches, func(a, b *Batch) int {
		return comparePatients(l.getPatient(a.Study, a.Mandates[0].Member), l.getPatient(b.Study, b.Mandates[0].Member))
	})
	return batches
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

// runBatches calls send for each batch index in [0, count).
func (l *loader) runBatches(ctx context.Context, count int, send func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(l.Concurrency)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error {
			batchContext, cancel := context.WithTimeout(groupContext, batchTimeout)
			defer cancel()
			return send(batchContext, index)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

func (l *loader) enrollPatients(ctx context.Context, batchIndex int) error {
	var enrollments []*fedfencev1.Enroll
	patients := l.patientsByID[batchIndex*batchSize : min((batchIndex+1)*batchSize, len(l.patients))]
	for _, patient := range patients {
		enrollments = append(enrollments, &fedfencev1.Enroll{PatientId: patient.ID[:], PublicKey: patient.Key.PublicKey()})
	}
	outcomes, err := l.registrar.EnrollPatients(ctx, enrollments)
	if err != nil {
		return err
	}
	for i, outcome := range outcomes {
		patients[i].keyPosition = outcome.GetReceipt().GetPosition()
	}
	return checkOutcomes(outcomes)
}

// addKeyPositions lets the generator sign the formats of cluster version 4, if the ledger applies them.
func (l *loader) addKeyPositions(ctx context.Context, batches []*Batch) error {
	info, err := l.registrar.GetClusterInfo(ctx)
	if len(batches) > 0 && info.GetClusterVersion() >= protocol.ValidityClusterVersion {
		for _, patient := range l.patients {
			batches[0].KeyPositions = append(batches[0].KeyPositions, patient.keyPosition)
		}
	}
	return err
}

func checkOutcomes(outcomes []*fedfencev1.WriteOutcome) error {
	for _, outcome := range outcomes {
		if rejection := outcome.GetRejection(); rejection != nil {
			return &client.RejectionError{Rejection: rejection}
		}
	}
	return nil
}

func (l *loader) grantInitialMandates(ctx context.Context, operator *client.Client) ([]*Batch, error) {
	statusContext, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	statusBefore, err := operator.GetClusterStatus(statusContext)
	if err != nil {
		return nil, err
	}
	clockBefore, err := l.run.MeasureClock(ctx)
	if err != nil {
		return nil, err
	}
	batches := l.planBatches()
	if err := l.runBatches(ctx, len(batches), func(ctx context.Context, index int) error { return l.grantBatch(ctx, batches[index]) }); err != nil {
		return nil, err
	}
	clockAfter, err := l.run.MeasureClock(ctx)
	if err != nil {
		return nil, err
	}
	// The offsets differ after drift or a step of ledger time, which may be at any time between them.
	minOffset := min(clockBefore.Offset-clockBefore.Uncertainty, clockAfter.Offset-clockAfter.Uncertainty)
	maxOffset := max(clockBefore.Offset+clockBefore.Uncertainty, clockAfter.Offset+clockAfter.Uncertainty)
	for _, batch := range batches {
		batch.Request.ShiftTimes(minOffset, maxOffset)
		if batch.Mandates[0].Position <= statusBefore.GetPosition() {
			// An earlier setup sent the batch first, at an unknown time. 0 would mean that nobody did.
			batch.Request.Attempts[0].Started, batch.Request.Attempts[0].Sent = 1, 1
		}
	}
	return batches, nil
}

func (l *loader) grantBatch(ctx context.Context, batch *Batch) error {
	study := l.plan.Studies[batch.Study]
	var writes []*fedfencev1.SignedPayload
	for _, mandate := range batch.Mandates {
		identity := l.getPatient(batch.Study, mandate.Member)
		grant := identity.NewGrant(l.run.Cluster.ID, l.studies[study.Index], identity.deviceKey)
		grant.Nonce = identity.ID // A repeated setup then repeats the same write, so it has no validity either.
		write, err := client.Sign(grant, identity.Key)
		if err != nil {
			return err
		}
		writes = append(writes, write)
	}
	outcomes, err := l.registrar.WriteBatch(ctx, writes, evidence.StartRequest(&batch.Request))
	if err != nil {
		return err
	}
	isReplayed := slices.ContainsFunc(l.plan.Events, func(event *plan.Event) bool {
		return event.Action == workload.ActionRevokeThenReplayGrant && event.TargetsStudy(study)
	})
	for i, outcome := range outcomes {
		receipt := outcome.GetReceipt()
		mandate := &batch.Mandates[i]
		mandate.WriteID, mandate.Position, mandate.Index = protocol.ComputeWriteID(writes[i].GetPayload()), receipt.GetPosition(), receipt.GetGranted().GetIndex()
		if isReplayed {
			mandate.Payload, mandate.Signature = writes[i].GetPayload(), writes[i].GetSignature()
		}
	}
	return checkOutcomes(outcomes)
}
