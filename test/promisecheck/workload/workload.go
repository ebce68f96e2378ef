// Package workload drives a cluster with patients, devices, researchers, a reviewer and
// readers through the public client library, and records every call.
package workload

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// recoveryTimeout bounds every call that must succeed once the faults have ended.
const recoveryTimeout = 2 * time.Minute

// Options configure a run.
type Options struct {
	// ClusterDirectory holds cluster.json, ca.pem and credentials/.
	ClusterDirectory string
	PatientCount     int
	Seed             uint64
	// MaxConcurrency, if not 0, bounds the polls and the steps of patients and readers that run at once. Otherwise
	// they can saturate this process, which then sends most uploads after their deadlines.
	MaxConcurrency int64
	// CreatesSegments adds a study with rounds of 200 ms, whose history reaches segments in about a minute.
	CreatesSegments bool
	// UpgradeCluster is set if the cluster has version 3. It is called under load.
	UpgradeCluster func() error
}

type run struct {
	trace   *trace.Trace
	options Options
	cluster *protocol.Cluster
	// anonymous has a client for each connection mode.
	anonymous                      [2]*client.Client
	registrar, researcher, auditor *client.Client
	reviewer, operator             *client.Client
	owner                          owner
	// currentTerms has each study's latest terms whose approval was acknowledged.
	currentTerms                 map[uint32]*atomic.Pointer[v1.Terms]
	reviewCount, managementCount atomic.Int64
	isPeak                       atomic.Bool
	// lastProof is the latest receipt that a patient has fetched.
	lastProof atomic.Pointer[trace.Proof]
	// lacksValidity is set while the cluster has version 3.
	lacksValidity atomic.Bool
	slots         *semaphore.Weighted

	amendedStudy, privateStudy, managedStudy, archivedStudy, criteriaStudy, unapprovedStudy uint32

	startPosition           uint64
	patients, batchPatients []*patient
}

// ApplyLoad applies load until injectFaults returns and every study has published again. It then
// reads the final state from every replica. The argument of injectFaults starts and ends peak traffic.
func ApplyLoad(ctx context.Context, t *trace.Trace, options Options, injectFaults func(setPeak func(bool)) error) error {
	r := &run{trace: t, options: options, currentTerms: map[uint32]*atomic.Pointer[v1.Terms]{}}
	r.lacksValidity.Store(options.UpgradeCluster != nil)
	r.slots = semaphore.NewWeighted(cmp.Or(options.MaxConcurrency, math.MaxInt64))
	if err := runSetupSteps(ctx, r.connectClients, r.enrollPatients, r.createStudies, r.grantAllStudies, r.useEveryKindOfKey); err != nil {
		return err
	}
	if options.UpgradeCluster != nil {
		if err := r.runActors(ctx, func() error { return r.upgradeCluster(ctx) }); err != nil {
			return err
		}
	}
	if err := runSetupSteps(ctx, r.createDecayingStudy, r.grantAllStudies); err != nil {
		return err
	}
	err := r.runActors(ctx, func() error {
		err := injectFaults(r.isPeak.Store)
		if t.FaultsEnd = t.GetElapsedTime(); err == nil {
			r.waitForVersions(ctx)
		}
		return err
	})
	r.waitForCosignatures(ctx)
	return errors.Join(err, r.readFinalState(ctx))
}

// upgradeCluster runs under load. Patients sign the formats of cluster version 4 as soon as the ledger reports it.
func (r *run) upgradeCluster(ctx context.Context) error {
	pollCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for r.lacksValidity.Load() && sleepUnlessCanceled(pollCtx, 100*time.Millisecond) {
			if info, err := r.anonymous[0].GetClusterInfo(pollCtx); err == nil && info.GetClusterVersion() >= protocol.ValidityClusterVersion {
				r.lacksValidity.Store(false)
			}
		}
	}()
	err := r.options.UpgradeCluster()
	if r.trace.UpgradeEnd = r.trace.GetElapsedTime(); err == nil && r.lacksValidity.Load() {
		return errors.New("the cluster version did not rise during the upgrade")
	}
	return err
}

func runSetupSteps(ctx context.Context, steps ...func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return fmt.Errorf("set up: %w", err)
		}
	}
	return nil
}

func (r *run) newRoleClient(role string) (*client.Client, error) {
	credential, err := client.LoadCredential(filepath.Join(r.options.ClusterDirectory, "credentials", role+".pem"))
	if err != nil {
		return nil, err
	}
	return client.New(r.cluster, client.Options{Credential: credential})
}

func (r *run) connectClients(context.Context) (err error) {
	directory := r.options.ClusterDirectory
	if r.cluster, err = protocol.LoadCluster(filepath.Join(directory, "cluster.json")); err != nil {
		return err
	}
	r.trace.CheckpointKey, r.trace.Witness = r.cluster.CheckpointKey, r.cluster.Witness
	collectError := func(c *client.Client, clientErr error) *client.Client {
		err = errors.Join(err, clientErr)
		return c
	}
	for i, options := range []client.Options{{}, {Connections: client.Pooled}} {
		r.anonymous[i] = collectError(client.New(r.cluster, options))
	}
	r.registrar, r.researcher = collectError(r.newRoleClient("registrar")), collectError(r.newRoleClient("researcher"))
	r.auditor, r.operator = collectError(r.newRoleClient("auditor")), collectError(r.newRoleClient("operator"))
	r.reviewer = collectError(r.newRoleClient("reviewer"))
	loadKeyPair := func(name string) tls.Certificate {
		pair, loadErr := tls.LoadX509KeyPair(filepath.Join(directory, name), filepath.Join(directory, name))
		err = errors.Join(err, loadErr)
		return pair
	}
	r.owner.name, r.owner.authority, r.owner.template = "owner-"+protocol.NewID().String(), loadKeyPair("ca.pem"), loadKeyPair("credentials/researcher.pem")
	return err
}

func (r *run) enrollPatients(ctx context.Context) error {
	patientCount := r.options.PatientCount
	var enrollments []*v1.Enroll
	for index := range patientCount + batchPatientCount {
		p := r.newPatient(index)
		if index < patientCount {
			r.patients = append(r.patients, p)
		} else {
			r.batchPatients = append(r.batchPatients, p)
		}
		r.trace.Patients = append(r.trace.Patients, p.id)
		enrollments = append(enrollments, &v1.Enroll{PatientId: p.id[:], PublicKey: p.key.PublicKey()})
	}
	outcomes, err := r.registrar.EnrollPatients(ctx, enrollments)
	if err != nil {
		return err
	}
	r.startPosition = outcomes[0].GetReceipt().GetPosition()
	for i, p := range slices.Concat(r.patients, r.batchPatients) {
		p.keyPosition = outcomes[i].GetReceipt().GetPosition()
	}
	for _, outcome := range outcomes {
		if outcome.GetRejection() != nil {
			return &client.RejectionError{Rejection: outcome.GetRejection()}
		}
		r.startPosition = min(r.startPosition, outcome.GetReceipt().GetPosition())
	}
	r.startPosition--
	return nil
}

func (r *run) grantAllStudies(ctx context.Context) error {
	var grants sync.WaitGroup
	for _, p := range r.patients {
		grants.Go(func() {
			for _, study := range r.trace.Studies {
				p.sendWrite(ctx, p.signGrant(study.GetId(), baseScope, defaultLifetime))
			}
		})
	}
	grants.Wait()
	return ctx.Err()
}

// useEveryKindOfKey makes even the shortest trace hold each kind of write.
func (r *run) useEveryKindOfKey(ctx context.Context) error {
	p, random := r.patients[archivedStudyDeviceCount], rand.New(rand.NewPCG(r.options.Seed, 0))
	for _, step := range keySteps {
		step(p, ctx, random)
	}
	p.disableKey(ctx, random)
	return ctx.Err()
}

// recordPatientCall starts two of three calls at a voter. The library alone would start all of them at a gateway.
func (r *run) recordPatientCall(send func(options ...client.CallOption) error) (call trace.Call) {
	if len(r.cluster.Gateways) > 0 && rand.IntN(3) > 0 {
		voter := r.cluster.Ledgers[rand.IntN(len(r.cluster.Ledgers))]
		call = r.recordCall(func(observe client.CallOption) error { return send(observe, client.StartAt(voter.Name)) })
	}
	if call.AttemptCount == 0 {
		call = r.recordCall(func(observe client.CallOption) error { return send(observe) })
	}
	return call
}

// recordCall runs send, which must pass the option to exactly one call of the client library.
func (r *run) recordCall(send func(observe client.CallOption) error) trace.Call {
	var call trace.Call
	recordOutcome(&call, send(client.Observe(func(attempt client.Attempt) { r.recordAttempt(&call, attempt) })))
	return call
}

func (r *run) recordAttempt(call *trace.Call, attempt client.Attempt) {
	call.Operation, call.Server = attempt.Operation, attempt.Server
	call.LastSend, call.Reply = attempt.SendTime.Sub(r.trace.Start), attempt.ReplyTime.Sub(r.trace.Start)
	start := attempt.StartTime.Sub(r.trace.Start)
	if call.AttemptCount++; call.AttemptCount == 1 {
		call.Start, call.FirstSend = start, call.LastSend
	}
	if attempt.WasResent {
		call.AttemptCount++ // The outcome is that of the second copy, and a server may have accepted the first.
	}
	// The attempts of a consent write overlap, and are reported as they end.
	call.Start, call.FirstSend = min(call.Start, start), min(call.FirstSend, call.LastSend)
}

func recordOutcome(call *trace.Call, err error) {
	if err == nil {
		call.Outcome = trace.Succeeded
		return
	}
	call.Error, call.Rejection = err.Error(), client.GetRejection(err)
	// The library makes no attempt if a call names a revoked node.
	if _, unavailable := errors.AsType[*client.UnavailableError](err); !unavailable && call.AttemptCount > 0 {
		call.Outcome = trace.Refused
	}
}

// sleepUnlessCanceled reports whether duration passed before ctx ended.
func sleepUnlessCanceled(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func selectRandomElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// requireNoError returns value. Signing fails only if this package builds an invalid payload.
func requireNoError[Value any](value Value, err error) Value {
	if err != nil {
		panic(err)
	}
	return value
}
