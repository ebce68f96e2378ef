// Package history keeps a ledger node's models and segments complete. It deletes ended candidates,
// repairs and scrubs files, uploads them to the object store, and serves HistoryService.
package history

import (
	"context"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Config names the node, and the server's ways to the ledger majority.
type Config struct {
	Node       *node.Config
	Replica    *replica.Replica
	PeerClient *http.Client
	// LocalTransferService stages models on this replica.
	LocalTransferService fedfencev1connect.ModelTransferServiceClient
	// GetReplicaStatus omits the fields of DescribeHistory.
	GetReplicaStatus func() *fedfencev1.ReplicaStatus
	// AwaitBarrier makes the local reads that follow it linearizable. AwaitNewEntry also commits an entry.
	AwaitBarrier, AwaitNewEntry func(context.Context) error
	// AwaitBulkTurn returns when a bulk transfer may use a core.
	AwaitBulkTurn   func(context.Context) error
	ProposeCommands func(context.Context, ...*fedfencev1.Command) ([]*fedfencev1.Result, error)
	// CommitAsCaller commits a command in the name of the caller's credential, and returns a rejection as an error.
	CommitAsCaller func(context.Context, *fedfencev1.Command) (*fedfencev1.Record, error)
}

// Maintainer owns the model store, the segment replicator and the object store of one node. It is safe for concurrent use.
type Maintainer struct {
	config  Config
	name    string
	cluster protocol.ClusterID
	logger  *slog.Logger
	replica *replica.Replica
	ledger  *statemachine.Ledger
	// draining ends when the node begins to shut down.
	draining context.Context

	models   *modelstore.Store
	segments *segment.Replicator
	// objects is nil without an object store.
	objects              objectstore.Store
	isObjectStoreFailing atomic.Bool
	segmentFetches       singleflight.Group
	modelFetches         *admission.KeyedLimit[pki.Role]
	fileChecks           fileChecks

	// hasHeadModels is whether the last pass, on a recovered replica, found each study's head model present.
	hasHeadModels    atomic.Bool
	abandonedDeleted bool
	scrubDebtBytes   int
}

// Open opens the node's stores. Fetches of segments end with draining.
func Open(draining context.Context, config Config) (m *Maintainer, err error) {
	m = &Maintainer{
		config: config, name: config.Node.Name, cluster: config.Node.Cluster.ID, logger: config.Node.Logger,
		replica: config.Replica, ledger: config.Replica.GetLedger(), draining: draining,
	}
	if m.objects, err = m.loadObjectStore(config.Node.ObjectStorePath); err != nil {
		return nil, err
	}
	if m.segments, err = segment.NewReplicator(m.ledger.GetSegmentStore(), m.listSegmentPeers, m.objects); err != nil {
		return nil, err
	}
	m.segments.IsLossAccepted = func(hash segment.Hash) bool {
		return m.ledger.GetState().AcceptedLosses[statemachine.HistoryItem{Hash: hash}]
	}
	if m.models, err = modelstore.Open(modelstore.Config{
		FS: durablevfs.GetSystemFS(config.Node.DataDirectory), Directory: filepath.Join(config.Node.DataDirectory, node.ModelDirectoryName), Ledger: m.ledger, Archive: m.ledger,
		ListPeers: m.listModelPeers, CheckDiskSpace: m.replica.CheckDiskSpace, Objects: m.objects, Logger: m.logger,
		KeepsNoCopies: protocol.IsGateway(m.name), IsSegmentLost: m.trackSegmentLoss,
		IsLossAccepted: func(studyID uint32, version uint64) bool {
			return m.ledger.GetState().IsModelLossAccepted(studyID, version)
		},
		AllowsArchiveGaps: func() bool { return m.ledger.GetState().ClusterVersion >= historyClusterVersion },
	}); err != nil {
		return nil, err
	}
	return m, nil
}

// GetModelStore returns the store in which the server stages models.
func (m *Maintainer) GetModelStore() *modelstore.Store { return m.models }

// GetSegmentReplicator returns the replicator, for its counts.
func (m *Maintainer) GetSegmentReplicator() *segment.Replicator { return m.segments }

// IsObjectStoreFailing reports whether an upload or a check of an object failed in the last pass.
func (m *Maintainer) IsObjectStoreFailing() bool { return m.isObjectStoreFailing.Load() }
