// Package workload drives a cluster with patients, devices, researchers, a reviewer and
// readers through the public client library, and records every call.
package workload

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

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
}

type run struct {
	trace   *trace.Trace
	cluster *protocol.Cluster
	// anonymous has a client for each connection mode.
	anonymous                      [2]*client.Client
	registrar, researcher, auditor *client.Client
	reviewer, operator             *client.Client
	owner                          owner
	// currentTerms has each study's latest terms whose approval was acknowledged.
	currentTerms            map[uint32]*atomic.Pointer[v1.Terms]
	reviewCount             atomic.Int64
	unapprovedStudy         uint32
	startPosition           uint64
	patients, batchPatients []*patient
}

// ApplyLoad applies load until injectFaults returns and every study has published
// again. It then reads the final state from every replica.
func ApplyLoad(ctx context.Context, t *trace.Trace, options Options, injectFaults func() error) error {
	r := &run{trace: t, currentTerms: map[uint32]*atomic.Pointer[v1.Terms]{}}
	if err := r.connectClients(options.ClusterDirectory); err != nil {
		return err
	}
	setupCtx, cancelSetup := context.WithTimeout(ctx, recoveryTimeout)
	defer cancelSetup()
	if err := r.setUpRun(setupCtx, options.PatientCount); err != nil {
		return fmt.Errorf("set up: %w", err)
	}

	// Ending loadCtx stops the actors. Their calls in progress continue under ctx.
	loadCtx, stopLoad := context.WithCancel(ctx)
	var actors sync.WaitGroup
	var actorCount uint64
	startActor := func(meanInterval time.Duration, step func(context.Context, *rand.Rand)) {
		actorCount++
		random := rand.New(rand.NewPCG(options.Seed, actorCount))
		actors.Go(func() {
			for sleepUnlessCanceled(loadCtx, time.Duration(random.Int64N(int64(2*meanInterval)))) {
				stepCtx, cancel := context.WithTimeout(ctx, recoveryTimeout)
				step(stepCtx, random)
				cancel()
			}
		})
	}
	for index, p := range r.patients {
		// One patient in 20 writes so often that every fault interrupts writes.
		meanInterval := 2500 * time.Millisecond
		if index%20 == 19 {
			meanInterval = 50 * time.Millisecond
		}
		startActor(meanInterval, p.runStep)
		for _, study := range t.Studies {
			startActor(time.Duration(study.GetConfig().GetDurationMs())*time.Millisecond/3, p.newDevice(study).runStep)
		}
	}
	for _, ledger := range r.cluster.Ledgers {
		for range 3 {
			startActor(30*time.Millisecond, r.newReader(ledger.Name).runStep)
		}
	}
	actors.Go(func() {
		const interval = 20 * time.Millisecond
		for start := time.Now(); sleepUnlessCanceled(loadCtx, interval); start = time.Now() {
			t.MaxStall = max(t.MaxStall, time.Since(start)-interval)
		}
	})
	startActor(500*time.Millisecond, r.writeBatch)
	startActor(3*time.Second, r.changeStudy)
	startActor(500*time.Millisecond, r.reviewPrivateStudy)
	startActor(50*time.Millisecond, r.sendRevokedCall)
	startActor(300*time.Millisecond, r.sendForbiddenCall)

	err := injectFaults()
	if err == nil {
		r.waitForVersions(ctx)
	}
	stopLoad()
	actors.Wait()
	return errors.Join(err, r.readFinalState(ctx))
}

func (r *run) connectClients(directory string) (err error) {
	if r.cluster, err = protocol.LoadCluster(filepath.Join(directory, "cluster.json")); err != nil {
		return err
	}
	r.trace.CheckpointKey = r.cluster.CheckpointKey
	newClient := func(options client.Options) *client.Client {
		c, clientErr := client.New(r.cluster, options)
		err = errors.Join(err, clientErr)
		return c
	}
	newRoleClient := func(role string) *client.Client {
		credential, loadErr := client.LoadCredential(filepath.Join(directory, "credentials", role+".pem"))
		err = errors.Join(err, loadErr)
		return newClient(client.Options{Credential: credential})
	}
	r.anonymous = [2]*client.Client{newClient(client.Options{}), newClient(client.Options{Connections: client.Pooled})}
	r.registrar, r.researcher, r.auditor = newRoleClient("registrar"), newRoleClient("researcher"), newRoleClient("auditor")
	r.reviewer, r.operator = newRoleClient("reviewer"), newRoleClient("operator")
	loadKeyPair := func(name string) tls.Certificate {
		pair, loadErr := tls.LoadX509KeyPair(filepath.Join(directory, name), filepath.Join(directory, name))
		err = errors.Join(err, loadErr)
		return pair
	}
	r.owner.name, r.owner.authority, r.owner.template = "owner-"+protocol.NewID().String(), loadKeyPair("ca.pem"), loadKeyPair("credentials/researcher.pem")
	return err
}

func (r *run) setUpRun(ctx context.Context, patientCount int) error {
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
	for _, outcome := range outcomes {
		if outcome.GetRejection() != nil {
			return &client.RejectionError{Rejection: outcome.GetRejection()}
		}
		r.startPosition = min(r.startPosition, outcome.GetReceipt().GetPosition())
	}
	r.startPosition--
	if err := r.createStudies(ctx); err != nil {
		return err
	}
	var grants sync.WaitGroup
	for _, p := range r.patients {
		grants.Go(func() {
			for _, study := range r.trace.Studies {
				p.sendWrite(ctx, p.signGrant(study.GetId(), baseScope, 24*time.Hour))
			}
		})
	}
	grants.Wait()
	return ctx.Err()
}

// recordCall runs send, which must pass the option to exactly one call of the client library.
func (r *run) recordCall(send func(observe client.CallOption) error) trace.Call {
	var call trace.Call
	err := send(client.Observe(func(attempt client.Attempt) {
		call.Operation, call.Server = attempt.Operation, attempt.Server
		call.LastSend, call.Reply = attempt.SendTime.Sub(r.trace.Start), attempt.ReplyTime.Sub(r.trace.Start)
		start := attempt.StartTime.Sub(r.trace.Start)
		if call.AttemptCount++; call.AttemptCount == 1 {
			call.Start, call.FirstSend = start, call.LastSend
		}
		// The attempts of a consent write overlap, and are reported as they end.
		call.Start, call.FirstSend = min(call.Start, start), min(call.FirstSend, call.LastSend)
	}))
	if err == nil {
		call.Outcome = trace.Succeeded
		return call
	}
	call.Error, call.Rejection = err.Error(), client.GetRejection(err)
	if _, unavailable := errors.AsType[*client.UnavailableError](err); !unavailable {
		call.Outcome = trace.Refused
	}
	return call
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
