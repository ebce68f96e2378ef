// Package archiving copies a ledger's records, models and access logs to its log archive, in the format of package logarchive.
//
// Every node copies its own access log, and looks for the fence. The leader copies records and models in a
// session, announces the archived position, and decides when the ledger attaches and detaches. Invariants:
//   - An announced position is in the archive with all earlier records and their models.
//   - A heartbeat's position includes every record that was committed before its time.
//   - No detachment follows a heartbeat that says "attached" by less than logarchive.DetachTimeout.
package archiving

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
)

const (
	// pollInterval is the resolution of the lag, and the time to notice a change of leader.
	pollInterval = 25 * time.Millisecond
	// startStopTimeout bounds how long an unreachable archive delays the start or the shutdown of a node.
	startStopTimeout = time.Second
	// requestTimeout applies to the small requests that are repeated anyway.
	requestTimeout = 5 * time.Second
	// comparisonInterval is that of checkSharedArchive, which costs each node a listing.
	comparisonInterval = 5 * time.Second
)

var errFenced = errors.New("the archive has a fence: 'fedfence restore' has replaced this cluster")

// Config names the node, and the server's ways to its history.
type Config struct {
	Node    *node.Config
	Replica *replica.Replica
	// AccessLogs has the log of each role.
	AccessLogs map[string]*accesslog.Log
	// RunWithSegments repeats read after fetching each segment that it lacks.
	RunWithSegments func(ctx context.Context, read func() error) error
	// ReadModel returns logarchive.ErrLost if no replica and no object store has the model.
	ReadModel func(ctx context.Context, studyID uint32, version uint64) ([]byte, error)
	// ReadCandidate returns a model that is staged on this replica.
	ReadCandidate func(context.Context, *fedfencev1.UploadCandidateRequest) ([]byte, error)
	// CommitAsCaller commits a command in the name of the caller's credential, and returns a rejection as an error.
	CommitAsCaller func(context.Context, *fedfencev1.Command) (*fedfencev1.Record, error)
}

// Archiver is one node's part in the log archive. It is safe for concurrent use.
type Archiver struct {
	config Config
	ledger *statemachine.Ledger
	// archive and key are nil if the node has no archive. As leader, it then only detaches the ledger.
	archive *logarchive.Archive
	key     *archivekey.WriterKey
	// detachTimeout is never below logarchive.DetachTimeout, on which a restore relies.
	detachTimeout time.Duration

	// storedPosition is the archive's end as this leader last found it, or nil. It is below the announced position after a loss or a change of location.
	storedPosition atomic.Pointer[uint64]
	// currentSession is nil unless this replica leads, and has found the archive reachable.
	currentSession atomic.Pointer[session]
	lag            lagMeter
	failures       failureTable
}

// Open reads the node's archive settings, and looks for the fence once.
func Open(ctx context.Context, config Config) (*Archiver, error) {
	a := &Archiver{config: config, ledger: config.Replica.GetLedger(), failures: failureTable{logger: config.Node.Logger}}
	a.detachTimeout = max(config.Node.ArchiveTimeout, logarchive.DetachTimeout)
	a.registerMetrics()
	backend, err := objectstore.OpenLocation(config.Node.ArchivePath)
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	} else if err != nil {
		return nil, err
	}
	if a.key, err = archivekey.LoadWriterKey(config.Node.ArchiveKeyPath, config.Node.Cluster.ID); err != nil {
		return nil, fmt.Errorf("%s needs the cluster directory's %s beside it: %w", config.Node.ArchivePath, archivekey.WriterFileName, err)
	}
	a.archive = logarchive.New(backend, config.Node.Cluster.ID)
	ctx, cancel := context.WithTimeout(ctx, startStopTimeout)
	defer cancel()
	_ = a.checkFence(ctx) // RunUntilDone reports a failure.
	return a, config.Node.CheckFence()
}

// RunUntilDone must run as long as the node answers calls.
func (a *Archiver) RunUntilDone(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	if a.archive != nil {
		group.Go(func() { a.runNodeTasks(ctx) })
	}
	for interval := pollInterval; timeutil.SleepUntilMultiple(ctx, interval) == nil; {
		if interval = pollInterval; a.archive == nil && !a.isAttached() {
			interval = logarchive.DetachTimeout / 4
			continue
		}
		a.measureLag()
		if term := a.getLeadingTerm(); term != 0 {
			(&leadership{Archiver: a, term: term}).runUntilDeposed(ctx)
		}
	}
}

// getLeadingTerm returns 0 unless this replica leads.
func (a *Archiver) getLeadingTerm() uint64 {
	if status := a.config.Replica.GetStatus(); status.GetServing() && status.GetLeader() == a.config.Node.Name {
		return status.GetTerm()
	}
	return 0
}

func (a *Archiver) isAttached() bool { return a.ledger.GetState().LogArchive.GetAttached() }

// checkFence returns nil only if the archive is reachable and has no fence. An authentic fence halts the node.
func (a *Archiver) checkFence(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	fence, err := a.archive.ReadFence(ctx)
	if errors.Is(err, logarchive.ErrAbsent) {
		return nil
	} else if err != nil {
		return err
	}
	return cmp.Or(a.config.Node.AcceptFence(fence), errFenced)
}

// checkSharedArchive finds a node whose location has another content than the leader's, as an empty mount point has.
func (a *Archiver) checkSharedArchive(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	position := a.config.Replica.GetArchivedPosition()
	ranges, err := a.archive.ListTail(ctx, max(position, 1)-1)
	if err != nil || len(ranges) > 0 {
		return err
	}
	if ranges, err = a.archive.ListRanges(ctx); err == nil && logarchive.FindEnd(ranges, 0) < position {
		return fmt.Errorf("%v ends at position %d here, but the leader has stored position %d: check that all nodes have mounted the same directory",
			a.archive, logarchive.FindEnd(ranges, 0), position)
	}
	return err
}

// runNodeTasks looks for the fence and copies the access logs, each second and once more at the end.
func (a *Archiver) runNodeTasks(ctx context.Context) {
	copier := &accessLogCopier{Archiver: a}
	var comparisonTime time.Time
	runOnce := func(ctx context.Context) error {
		err := a.checkFence(ctx)
		if err == nil {
			err = copier.copyLogs(ctx)
		}
		if err == nil && time.Since(comparisonTime) >= comparisonInterval {
			if err = a.checkSharedArchive(ctx); err == nil {
				comparisonTime = time.Now()
			}
		}
		if err != nil {
			copier = &accessLogCopier{Archiver: a}
		}
		return err
	}
	for timeutil.Sleep(ctx, logarchive.HeartbeatInterval) == nil {
		// Before the first announcement the archive may not exist, and the leader reports why.
		if err := runOnce(ctx); a.config.Replica.GetArchivedPosition() > 0 {
			a.failures.reportResult(ctx, nodeTask, err)
		}
	}
	finalContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), startStopTimeout)
	defer cancel()
	_ = runOnce(finalContext) // The next start copies the rest.
}
