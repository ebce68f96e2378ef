// Package server serves the control API of one ledger replica.
//
// A request passes four layers. The guard applies the procedure's policy (role
// and size) before any byte of the body is read. scheduleCalls gives the decoded
// request its turn, by priority. The service authorizes what depends on the message
// (study ownership, a patient's signature) and turns it into commands or reads.
// The replica orders commands and confirms reads with a majority.
package server

import (
	"context"
	"log/slog"
	"net/http"
	"runtime"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// quorumTimeout is how long a request waits for a majority before it fails
// with Unavailable. It spans several elections.
const quorumTimeout = 5 * time.Second

// server holds what the services share.
type server struct {
	name     string
	cluster  protocol.ClusterID
	logger   *slog.Logger
	replica  *replica.Replica
	ledger   *statemachine.Ledger
	models   *modelstore.Store
	segments *segment.Replicator
	// objects is nil without an object store.
	objects        objectstore.Store
	segmentFetches singleflight.Group
	peerClient     *http.Client
	metrics        *metrics
	// seeds are the members that the cluster file lists.
	seeds []*fedfencev1.Member
	// node has the secrets, which getSecrets brings up to date.
	node       *node.Config
	accessLogs map[pki.Role]*accesslog.Log

	aggregatorClient *http.Client

	verifier      *signatureVerifier
	writeLimiter  *writeLimiter
	cpuGate       *admission.CPUGate
	patientAudits *admission.KeyedLimit[protocol.PatientID]
	// bulkSlots bounds the commands of batches that are proposed and not yet applied. Further
	// batches wait here, where they delay no single write.
	bulkSlots *semaphore.Weighted
	// scanSlots bounds the cores that exports and other scans occupy.
	scanSlots *semaphore.Weighted
	// auditSlots bounds the audits that read the ledger. An audit is short, and holds its slot mostly while it waits for a core or a lock.
	auditSlots *semaphore.Weighted
	// stagingSlots bounds the model writes that compete with the Raft log for the disk.
	// Small models have more slots, because their cost is fsyncs, which the file system merges.
	stagingSlots, smallStagingSlots *semaphore.Weighted

	// draining ends when the node begins to shut down.
	draining    context.Context
	activeCount atomic.Int64
}

const (
	auditSlotsPerCore          = 8
	maxConcurrentStagings      = 8
	maxConcurrentSmallStagings = 64
	maxSmallModelBytes         = 256 << 10
)

func (s *server) createLimiters() {
	coreCount := runtime.GOMAXPROCS(0)
	s.verifier = newSignatureVerifier(coreCount)
	s.writeLimiter = newWriteLimiter()
	s.patientAudits = admission.NewKeyedLimit[protocol.PatientID](maxAuditsPerPatient)
	s.bulkSlots = semaphore.NewWeighted(4 * maxBatchCount)
	s.scanSlots = semaphore.NewWeighted(int64(max(1, coreCount/2)))
	s.auditSlots = semaphore.NewWeighted(int64(auditSlotsPerCore * coreCount))
	s.stagingSlots = semaphore.NewWeighted(maxConcurrentStagings)
	s.smallStagingSlots = semaphore.NewWeighted(maxConcurrentSmallStagings)
}

func (s *server) newHandler() http.Handler {
	options := connect.WithHandlerOptions(
		// Compression costs more CPU than the rest of a request, and defeats size limits.
		connect.WithCompression("gzip", nil, nil),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(policies[spec.Procedure].maxRequestBytes)}
		}),
		limitRequestValues(),
		connect.WithInterceptors(errorTranslator{s.logger}, connect.UnaryInterceptorFunc(s.fetchMissingSegments), connect.UnaryInterceptorFunc(s.scheduleCalls)),
	)
	mux := http.NewServeMux()
	mux.Handle(fedfencev1connect.NewPatientServiceHandler(patientService{s}, options))
	mux.Handle(fedfencev1connect.NewRegistrarServiceHandler(registrarService{s}, options))
	mux.Handle(fedfencev1connect.NewEnrollmentServiceHandler(enrollmentService{s}, options))
	mux.Handle(fedfencev1connect.NewDeviceServiceHandler(deviceService{s}, options))
	mux.Handle(fedfencev1connect.NewProgressServiceHandler(&progressService{server: s}, options))
	mux.Handle(fedfencev1connect.NewStudyServiceHandler(studyService{s}, options))
	mux.Handle(fedfencev1connect.NewRoundServiceHandler(roundService{s}, options))
	mux.Handle(fedfencev1connect.NewOperatorServiceHandler(operatorService{s}, options))
	mux.Handle(fedfencev1connect.NewSecurityServiceHandler(securityService{s}, options))
	mux.Handle(fedfencev1connect.NewAuditorServiceHandler(auditorService{s}, options))
	mux.Handle(fedfencev1connect.NewReceiptServiceHandler(receiptService{s}, options))
	mux.Handle(fedfencev1connect.NewModelTransferServiceHandler(modelTransferService{s}, options))
	return pki.WrapHandler(newGuard(s, s.refuseRevokedCredentials(mux)))
}

// getCaller returns the zero Identity for a caller without a certificate.
func getCaller(ctx context.Context) pki.Identity {
	identity, _ := pki.GetCallerIdentity(ctx)
	return identity
}

// awaitBarrier makes the local reads that follow it linearizable.
func (s *server) awaitBarrier(ctx context.Context) error {
	return s.runWhileMajorityIsReachable(ctx, s.replica.ReadBarrier)
}

func (s *server) proposeCommands(ctx context.Context, commands ...*fedfencev1.Command) ([]*fedfencev1.Result, error) {
	if count := int64(len(commands)); count > 1 {
		if err := s.bulkSlots.Acquire(ctx, count); err != nil {
			return nil, errBusy
		}
		defer s.bulkSlots.Release(count)
		s.replica.AwaitApplyCapacity(ctx)
	}
	var results []*fedfencev1.Result
	err := s.runWhileMajorityIsReachable(ctx, func(ctx context.Context) (err error) {
		if err = s.awaitClusterVersion(ctx, commands); err == nil {
			results, err = s.replica.ProposeCommands(ctx, commands...)
		}
		return err
	})
	return results, err
}

// awaitClusterVersion keeps a lagging replica from refusing a command for a cluster version that is already committed.
func (s *server) awaitClusterVersion(ctx context.Context, commands []*fedfencev1.Command) error {
	if s.ledger.GetState().ClusterVersion == statemachine.MaxClusterVersion {
		return nil
	}
	for _, command := range commands {
		if s.ledger.CheckProposal(command) != nil {
			return s.replica.ReadBarrier(ctx)
		}
	}
	return nil
}

// proposeAsCaller proposes a command in the name of the caller's credential.
// A malformed command is rejected without entering the log.
func (s *server) proposeAsCaller(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.Result, error) {
	s.setCaller(ctx, command)
	if rejection := statemachine.ValidateCommand(s.cluster, command); rejection != nil {
		return &fedfencev1.Result{Rejection: rejection}, nil
	}
	results, err := s.proposeCommands(ctx, command)
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// commitAsCaller is proposeAsCaller with a rejection returned as an error.
func (s *server) commitAsCaller(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.Record, error) {
	result, err := s.proposeAsCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	if rejection := result.GetRejection(); rejection != nil {
		return nil, newRejectionError(rejection)
	}
	return result.GetRecord(), nil
}

// runInSlot calls work while it holds one of slots.
func runInSlot(ctx context.Context, slots *semaphore.Weighted, work func() error) error {
	if err := acquireSlot(ctx, slots); err != nil {
		return err
	}
	defer slots.Release(1)
	return work()
}
