// Package server serves the control API of one ledger replica.
//
// A request passes four layers. The guard applies the procedure's policy (role
// and size) before any byte of the body is read. The interceptor gives the decoded
// request its turn in its lane. The service authorizes what depends on the message
// (study ownership, a patient's signature) and turns it into commands or reads.
// The replica orders commands and confirms reads with a majority.
package server

import (
	"context"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/governor"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/archiving"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/cosignatures"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/history"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/batchverify"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// server holds what the services share.
type server struct {
	name             string
	cluster          protocol.ClusterID
	logger           *slog.Logger
	replica          *replica.Replica
	ledger           *statemachine.Ledger
	models           *modelstore.Store
	history          *history.Maintainer
	archiver         *archiving.Archiver
	runMeter         node.RunMeter
	contactMeter     node.ContactMeter
	cosignatures     *cosignatures.Collector
	isExportingState atomic.Bool
	peerClient       *http.Client
	metrics          *metrics
	// seeds are the members that the cluster file lists.
	seeds []*fedfencev1.Member
	// node has the secrets, which getSecrets brings up to date.
	node       *node.Config
	accessLogs map[pki.Role]*roleLog

	aggregatorClient *http.Client
	// revealsEligibility maps a termsKey to the result of classifyStudy.
	revealsEligibility sync.Map
	// auditedStudies maps a study's ID to its auditedStudy.
	auditedStudies sync.Map
	// failedCandidateCall is the latest one, or nil.
	failedCandidateCall atomic.Pointer[failedCandidateCall]

	verifier *batchverify.Verifier
	quotas   limits.RateTables
	cpuGate  *admission.CPUGate
	// batchCores bounds the cores that verify batches, and leaves one to single writes and to Raft.
	batchCores *semaphore.Weighted
	// bulkSlots bounds the commands of batches that are proposed and not yet applied. Further
	// batches wait here, where they delay no single write.
	bulkSlots *semaphore.Weighted
	// stagingSlots bounds the model writes that compete with the Raft log for the disk.
	// A small model takes fewer, because its cost is fsyncs, which the file system merges.
	stagingSlots *semaphore.Weighted
	relaySlots   *semaphore.Weighted

	majority        majorityMonitor
	leaderTime      atomic.Pointer[time.Time]
	readinessChecks barrier.Shared
	timeCommits     barrier.Shared
	timeRefreshes   timeRefreshes
	nextDelayReport atomic.Pointer[delayReport]
	// draining ends when the node begins to shut down.
	draining    context.Context
	activeCount atomic.Int64
	streams     streamPacing
}

func (s *server) createLimiters() {
	s.nextDelayReport.Store(newDelayReport())
	s.majority.calls = make(map[*monitoredCall]bool)
	coreCount := governor.GetMaxCoreCount()
	// Verification is about a third of a write's cost. More slots would only shrink the batches.
	s.verifier = batchverify.NewImmediate(max(1, coreCount/3))
	s.batchCores = semaphore.NewWeighted(int64(max(1, coreCount-1)))
	s.bulkSlots = semaphore.NewWeighted(4 * maxBatchCount)
	s.stagingSlots = semaphore.NewWeighted(stagingSlotCount)
	s.relaySlots = semaphore.NewWeighted(maxRelayCount)
}

func (s *server) newHandler() http.Handler {
	options := connect.WithHandlerOptions(
		// Compression costs more CPU than the rest of a request, and defeats size limits.
		connect.WithCompression("gzip", nil, nil),
		connect.WithConditionalHandlerOptions(func(spec connect.Spec) []connect.HandlerOption {
			return []connect.HandlerOption{connect.WithReadMaxBytes(limits.Policies[spec.Procedure].MaxRequestBytes)}
		}),
		limitRequestValues(),
		connect.WithInterceptors(interceptor{s}),
	)
	mux := http.NewServeMux()
	mux.Handle(fedfencev1connect.NewPatientServiceHandler(patientService{s}, options))
	mux.Handle(fedfencev1connect.NewRegistrarServiceHandler(registrarService{s}, options))
	mux.Handle(fedfencev1connect.NewEnrollmentServiceHandler(enrollmentService{s}, options))
	mux.Handle(fedfencev1connect.NewDeviceServiceHandler(deviceService{s, new(statusQueue)}, options))
	mux.Handle(fedfencev1connect.NewProgressServiceHandler(&progressService{server: s}, options))
	mux.Handle(fedfencev1connect.NewStudyServiceHandler(studyService{s}, options))
	mux.Handle(fedfencev1connect.NewRoundServiceHandler(roundService{s}, options))
	mux.Handle(fedfencev1connect.NewOperatorServiceHandler(operatorService{s}, options))
	mux.Handle(fedfencev1connect.NewRecoveryServiceHandler(recoveryService{s}, options))
	mux.Handle(fedfencev1connect.NewSecurityServiceHandler(securityService{s}, options))
	mux.Handle(fedfencev1connect.NewHistoryServiceHandler(history.Service{Maintainer: s.history}, options))
	mux.Handle(fedfencev1connect.NewArchiveServiceHandler(archiving.Service{Archiver: s.archiver}, options))
	mux.Handle(fedfencev1connect.NewAuditorServiceHandler(auditorService{s}, options))
	mux.Handle(fedfencev1connect.NewReceiptServiceHandler(receiptService{s}, options))
	mux.Handle(fedfencev1connect.NewWitnessServiceHandler(witnessService{s}, options))
	mux.Handle(fedfencev1connect.NewModelTransferServiceHandler(modelTransferService{s}, options))
	return pki.WrapHandler(newGuard(s, mux))
}

// getCaller returns the zero Identity for a caller without a certificate.
func getCaller(ctx context.Context) pki.Identity {
	identity, _ := pki.GetCallerIdentity(ctx)
	return identity
}

// awaitBarrier makes the local reads that follow it linearizable. A call that only reads needs one barrier.
func (s *server) awaitBarrier(ctx context.Context) error {
	call := limits.GetCall(ctx)
	if call.HasBarrier {
		return nil
	}
	var err error
	if interval := call.Lane.BarrierInterval; interval == 0 {
		err = s.majority.runWhileReachable(ctx, s.replica.ReadBarrier)
	} else {
		// Closing the replica ends the barrier.
		err = call.Barrier.AwaitBarrier(ctx, interval, func() error { return s.majority.runWhileReachable(context.Background(), s.replica.ReadBarrier) })
	}
	if call.Lane.BeginsWithBarrier {
		call.HasBarrier = err == nil
	}
	return err
}

func (s *server) proposeCommands(ctx context.Context, commands ...*fedfencev1.Command) ([]*fedfencev1.Result, error) {
	if len(commands) > 1 {
		release, err := s.awaitBulkCapacity(ctx, commands)
		if err != nil {
			return nil, err
		}
		defer release()
	}
	var results []*fedfencev1.Result
	err := s.majority.runWhileReachable(ctx, func(ctx context.Context) (err error) {
		results, err = s.replica.ProposeCommands(ctx, commands...)
		return err
	})
	call := limits.GetCall(ctx)
	for _, result := range results {
		call.ArchivePosition = max(call.ArchivePosition, result.GetArchivePosition())
	}
	return results, err
}

// proposeAsCaller proposes a command in the name of the caller's credential.
// A malformed command is rejected without entering the log.
func (s *server) proposeAsCaller(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.Result, error) {
	if err := s.admitValidity(ctx, command); err != nil {
		return nil, err
	}
	s.setCaller(ctx, command)
	if rejection := statemachine.ValidateCommand(s.cluster, command); rejection != nil {
		return &fedfencev1.Result{Rejection: rejection}, nil
	}
	if err := s.admitCommands(ctx, command); err != nil {
		return nil, err
	}
	if statemachine.IsStudyCall(command) {
		if err := s.storeVersionRejection(ctx, command, s.ledger.CheckProposal(command)); err != nil {
			return nil, err
		}
	}
	results, err := s.proposeCommands(ctx, command)
	if err != nil {
		return nil, err
	}
	if rejection := results[0].GetRejection(); rejection.GetIsRetryable() {
		return nil, newWriteError(rejection)
	}
	return results[0], nil
}

// storeVersionRejection makes the rejection of a study command final if its reason is CLUSTER_VERSION. The caller
// must then check the cluster version again, because it may have risen, and another attempt may have committed first.
func (s *server) storeVersionRejection(ctx context.Context, command *fedfencev1.Command, rejection *fedfencev1.Rejection) error {
	// Cluster version 1 stores no rejection.
	if rejection.GetReason() != fedfencev1.RejectionReason_REJECTION_REASON_CLUSTER_VERSION || s.ledger.GetState().ClusterVersion < 2 {
		return nil
	}
	if _, err := s.proposeAsCaller(ctx, statemachine.NewVersionRejection(command)); err != nil {
		return err
	}
	// awaitBarrier may reuse an earlier barrier of the call.
	return s.majority.runWhileReachable(ctx, s.replica.ReadBarrier)
}

// commitAsCaller is proposeAsCaller with a rejection returned as an error.
func (s *server) commitAsCaller(ctx context.Context, command *fedfencev1.Command) (*fedfencev1.Record, error) {
	result, err := s.proposeAsCaller(ctx, command)
	if err != nil {
		return nil, err
	}
	if rejection := result.GetRejection(); rejection != nil && isRevocation(command) {
		return nil, newWriteError(rejection)
	} else if rejection != nil {
		return nil, rpcerror.WrapRejection(rejection)
	}
	return result.GetRecord(), nil
}
