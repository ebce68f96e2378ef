// Package bench runs a workload against real server processes on this machine:
// it starts the servers and the load generators, injects the faults, measures
// the servers, and has the recorded history checked. Its subpackages are also
// the separate steps of a run on many machines.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/floor"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/report"
)

// Options configure a run on this machine.
type Options struct {
	// ServerCores is the GOMAXPROCS of each server.
	ServerCores int
	// GatewayCount is the number of gateways beside the workload's servers.
	GatewayCount int
	// ArchivePath, unless empty, is the directory of the log archive, or the file that names its bucket.
	ArchivePath string
	// ShardCount is the number of generator processes. 0 selects as many as the open file limit requires.
	ShardCount int
	// LinkDelay is added to each direction of every link between servers.
	LinkDelay time.Duration
	// Floor replaces the cluster with floor servers.
	Floor bool
	// LedgerArguments and AggregatorArguments are appended to the servers' command lines.
	LedgerArguments, AggregatorArguments []string
	// HistoryPath, if set, receives the history as one file.
	HistoryPath string
	// ProfileDirectory, if set, receives each server's CPU profile of the timed phase.
	ProfileDirectory string
	// WorkDirectory, if set, must not exist, and keeps the servers' data and
	// logs. Otherwise they are in a temporary directory that the run deletes,
	// except for the history and the logs of a failed run.
	WorkDirectory string
}

// Report is the result of a run.
type Report interface {
	IsPassing() bool
	WriteSummary(io.Writer) error
	WriteFile(path string) error
}

// localRun is one run on this machine.
type localRun struct {
	Options
	run *config.Run
	// executable is the fedfence binary.
	executable string
}

// RunWorkload runs the workload. A violation or a missed expectation is a result in the
// report. An error means that the run could not be completed.
func RunWorkload(ctx context.Context, run *config.Run, options Options) (result Report, err error) {
	l := &localRun{Options: options, run: run}
	if err := l.applyDefaults(); err != nil {
		return nil, err
	}
	if options.WorkDirectory == "" {
		l.WorkDirectory, err = os.MkdirTemp("", "fedfence-bench-")
		defer func() {
			if ctx.Err() == nil && (err != nil || (!result.IsPassing() && l.HistoryPath == "" && !l.Floor)) {
				err = errors.Join(err, evidence.KeepFiles(l.WorkDirectory))
			}
			err = errors.Join(err, os.RemoveAll(l.WorkDirectory))
		}()
	} else {
		err = os.Mkdir(l.WorkDirectory, 0o700)
	}
	if err != nil {
		return nil, fmt.Errorf("create work directory: %w", err)
	}
	// Child processes read this copy: the original may be a pipe, or may change.
	document, err := run.EncodeWorkload()
	if err != nil {
		return nil, err
	}
	if err := os.WriteFile(l.getWorkloadPath(), document, 0o600); err != nil {
		return nil, err
	}
	if l.Floor {
		err = l.runFloor(ctx)
	} else {
		err = l.runCluster(ctx)
	}
	if err != nil {
		return nil, err
	}
	return l.buildReport()
}

func (l *localRun) applyDefaults() (err error) {
	switch {
	case l.ServerCores < 1:
		return fmt.Errorf("--server-cores is %d, expected at least 1", l.ServerCores)
	case l.LinkDelay < 0 || (l.Floor && l.LinkDelay > 0):
		return fmt.Errorf("--link-delay is %v, expected at least 0, and 0 with --floor", l.LinkDelay)
	case l.GatewayCount < 0 || (l.Floor && l.GatewayCount > 0):
		return fmt.Errorf("--gateways is %d, expected at least 0, and 0 with --floor", l.GatewayCount)
	case l.GatewayCount > 0 && len(l.run.Workload.Sites) > 0:
		return fmt.Errorf("--gateways is %d, but the workload has sites: set their gateway_count instead", l.GatewayCount)
	case l.ShardCount < 0:
		return fmt.Errorf("--shard-count is %d, expected at least 0", l.ShardCount)
	case l.Floor && (l.ProfileDirectory != "" || l.HistoryPath != "" || len(l.LedgerArguments)+len(l.AggregatorArguments) > 0):
		return errors.New("--floor starts no ledger or aggregator, so it takes no --history, --cpu-profiles, --ledger-flag or --aggregator-flag")
	}
	if l.executable, err = os.Executable(); err != nil {
		return fmt.Errorf("locate the fedfence binary: %w", err)
	}
	if l.ShardCount == 0 {
		connectionLimit, err := netconn.GetIdleConnectionLimit()
		if err != nil {
			return err
		}
		l.ShardCount = chooseShardCount(l.run.Workload, connectionLimit)
	}
	return nil
}

func (l *localRun) buildReport() (Report, error) {
	var paths []string
	for index := range l.ShardCount + 1 {
		paths = append(paths, l.getHistoryPath(index))
	}
	h, err := history.OpenShards(paths...)
	if err != nil {
		return nil, err
	}
	if l.Floor {
		return floor.BuildReport(l.run, h)
	}
	if l.HistoryPath != "" {
		if err := mergeHistory(h, l.HistoryPath); err != nil {
			return nil, err
		}
	}
	slog.Info("checking the history")
	return report.BuildFromHistory(h)
}

// createHistory creates the file that follows those of the generators.
func (l *localRun) createHistory() (*history.Recorder, error) {
	return l.run.CreateHistory(config.HistoryFile{Path: l.getHistoryPath(l.ShardCount), Index: l.ShardCount, Count: l.ShardCount + 1})
}

// getEndTime returns the end of the timed phase, with a monotonic reading.
func (l *localRun) getEndTime() time.Time {
	return time.Now().Add(l.run.GetTimedPhase().End.Sub(history.ReadClock()))
}

func (l *localRun) getWorkloadPath() string     { return filepath.Join(l.WorkDirectory, "workload.json") }
func (l *localRun) getClusterDirectory() string { return filepath.Join(l.WorkDirectory, "cluster") }

func (l *localRun) getStatePath(shardIndex int) string {
	return filepath.Join(l.WorkDirectory, fmt.Sprintf("shard-%d.state", shardIndex))
}

func (l *localRun) getHistoryPath(fileIndex int) string {
	return filepath.Join(l.WorkDirectory, fmt.Sprintf("part-%d.history", fileIndex))
}
