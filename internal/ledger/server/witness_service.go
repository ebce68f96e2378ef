package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/cosignatures"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	cosignedFileName = "cosigned-checkpoint.json"
	// witnessCoalesceInterval is the least time between two messages of a stream that has caught up. Each costs the witness fsyncs.
	witnessCoalesceInterval  = 50 * time.Millisecond
	witnessKeepaliveInterval = time.Second
	// witnessCatchUpTimeout bounds the wait of a report for records that the witness got from another server.
	witnessCatchUpTimeout = 250 * time.Millisecond
)

type witnessService struct{ *server }

func (s witnessService) WatchRecords(ctx context.Context, request *fedfencev1.WatchRecordsRequest, stream *connect.ServerStream[fedfencev1.WatchRecordsResponse]) error {
	if err := s.awaitBarrier(ctx); err != nil {
		return err
	}
	position := min(request.GetAfterPosition(), s.ledger.GetState().Position)
	if err := s.recordAccess(ctx, &fedfencev1.Access{Resource: protocol.ResourceExport, FirstPosition: position + 1}); err != nil {
		return err
	}
	for {
		if err := s.cpuGate.AwaitTurn(ctx, admission.Read); err != nil {
			return rpcerror.ErrBusy
		}
		startPosition, endPosition := position, s.ledger.GetState().Position
		if err := sendMessage(ctx, s.server, stream, func(message *fedfencev1.WatchRecordsResponse) (err error) {
			if startPosition < endPosition {
				if message.Records, err = s.ledger.ListLeaves(startPosition, endPosition, limits.SlotBytes); err != nil {
					return err
				}
			}
			position = startPosition + uint64(len(message.Records))
			message.Checkpoint, err = s.signTree(position)
			return err
		}); err != nil {
			return err
		}
		if position == endPosition {
			if err := s.awaitRecord(ctx, position+1); err != nil {
				return err
			}
		}
	}
}

// awaitRecord also returns nil after witnessKeepaliveInterval, unless another server would serve the witness better.
func (s witnessService) awaitRecord(ctx context.Context, position uint64) error {
	if err := timeutil.Sleep(ctx, witnessCoalesceInterval); err != nil {
		return err
	}
	waitCtx, cancel := context.WithTimeout(ctx, witnessKeepaliveInterval)
	defer cancel()
	if err := s.ledger.WaitForPosition(waitCtx, position); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if !s.hasLeader() || s.replica.GetStatus().GetStalled() {
		return rpcerror.ErrNoLeader
	}
	return nil
}

// signTree requires an applied size.
func (s *server) signTree(size uint64) (string, error) {
	secrets, err := s.getSecrets()
	if err != nil {
		return "", err
	}
	checkpoint, err := audit.SignTree(secrets.CheckpointSigner, s.ledger, size)
	return string(checkpoint), err
}

func (s witnessService) ReportWitness(ctx context.Context, request *fedfencev1.ReportWitnessRequest) (*fedfencev1.ReportWitnessResponse, error) {
	// The policy admits the call during a recovery only to spare it a read barrier.
	if !s.replica.IsServing() {
		return nil, rpcerror.ErrRecovering
	}
	witness := s.node.GetCluster().Witness
	if witness == nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "the cluster has no witness: its operator must run 'fedfence authority set-witness'")
	}
	waitCtx, cancel := context.WithTimeout(ctx, witnessCatchUpTimeout)
	defer cancel()
	_ = s.ledger.WaitForPosition(waitCtx, request.GetStatus().GetTreeSize()) // The witness repeats the cosignatures above known_size.
	tree := cosignatures.Tree{Origin: protocol.FormatOrigin(s.cluster), Size: s.ledger.GetState().Position, GetTreeHash: s.ledger.GetTreeHash}
	knownSize, err := s.cosignatures.AddReport(witness, request, tree)
	if errors.Is(err, cosignatures.ErrInvalidReport) {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	} else if err != nil {
		return nil, err
	}
	checkpoint, err := s.signTree(min(tree.Size, request.GetStatus().GetTreeSize()))
	return &fedfencev1.ReportWitnessResponse{KnownSize: knownSize, Checkpoint: checkpoint}, err
}

func (s witnessService) GetWitnessStatus(context.Context, *fedfencev1.GetWitnessStatusRequest) (*fedfencev1.GetWitnessStatusResponse, error) {
	return s.cosignatures.GetStatus(), nil
}

// selectReceiptTree returns the size of the checkpoint in a receipt for position, and the witness's lines for it.
func (s *server) selectReceiptTree(position uint64) (size uint64, cosignatureLines string) {
	size = s.ledger.GetState().Position
	if cosigned := s.cosignatures.GetCheckpoint(); position <= cosigned.Size && cosigned.Size <= size {
		return cosigned.Size, cosigned.Lines
	}
	return size, ""
}

func (s *server) registerWitnessMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, read func(*fedfencev1.GetWitnessStatusResponse) uint64) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: "fedfence_ledger_witness_" + name, Help: help}, func() float64 {
			if s.node.GetCluster().Witness == nil {
				return 0
			}
			return float64(read(s.cosignatures.GetStatus()))
		})
	}
	countReplicas := func(status *fedfencev1.GetWitnessStatusResponse, state string) uint64 {
		return uint64(len(slices.DeleteFunc(status.GetReplicas(), func(replica *fedfencev1.WitnessReplicaStatus) bool { return replica.GetState() != state })))
	}
	addGauge("halted_replicas", "Witness replicas that report a fork or an invalid record.", func(status *fedfencev1.GetWitnessStatusResponse) uint64 {
		return countReplicas(status, protocol.WitnessHalted)
	})
	addGauge("inactive_replicas", "Witness replicas that are not cosigning. 0 without a witness.", func(status *fedfencev1.GetWitnessStatusResponse) uint64 {
		return protocol.WitnessReplicaCount - countReplicas(status, protocol.WitnessCosigning)
	})
	addGauge("unconfirmed_records", "Records that no majority of the witness has cosigned. 0 without a witness.", func(status *fedfencev1.GetWitnessStatusResponse) uint64 {
		return max(s.ledger.GetState().Position, status.GetCosignedSize()) - status.GetCosignedSize()
	})
}
