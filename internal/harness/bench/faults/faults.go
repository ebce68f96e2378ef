// Package faults injects a workload's faults into a local cluster, and records
// when each was in effect. Faults may overlap, also on one server.
package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

// server counts the faults that are in effect on one node.
type server struct {
	mutex                 sync.Mutex
	downCount, pauseCount int
	// faultCount is read without mutex, which is held for a whole drain.
	faultCount atomic.Int64
}

// Injector applies the faults of one run.
type Injector struct {
	// Uploads identifies the busiest aggregator. The caller feeds it.
	Uploads UploadWindow

	cluster       *localcluster.Cluster
	faults        []workload.Fault
	copyDirectory string
	servers       map[string]*server
}

// NeedsProxies reports whether the faults require cluster.Options.Proxies.
func NeedsProxies(faults []workload.Fault) bool {
	return slices.ContainsFunc(faults, func(fault workload.Fault) bool { return fault.Action == workload.FaultPartition })
}

// NewInjector must be called at the end of setup. It copies into copyDirectory
// the data directory of every server that a rollback could target.
func NewInjector(c *localcluster.Cluster, faults []workload.Fault, copyDirectory string) (*Injector, error) {
	in := &Injector{cluster: c, faults: faults, copyDirectory: copyDirectory, servers: make(map[string]*server)}
	for _, name := range c.ListNodes("") {
		in.servers[name] = new(server)
		needsCopy := slices.ContainsFunc(faults, func(fault workload.Fault) bool {
			return fault.Action == workload.FaultRollback && slices.Contains(in.listCandidates(fault.Target), name)
		})
		if !needsCopy {
			continue
		}
		if err := c.CopyData(name, filepath.Join(copyDirectory, name)); err != nil {
			return nil, err
		}
	}
	return in, nil
}

// InjectFaults returns once every fault has been removed, which is at the end of phase at the latest.
func (in *Injector) InjectFaults(ctx context.Context, phase history.TimedPhase, recorder *history.Recorder) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, fault := range in.faults {
		group.Go(func() error {
			if err := in.injectFault(ctx, fault, phase, recorder); err != nil {
				return fmt.Errorf("%s of %s at %v s: %w", fault.Action, fault.Target, fault.StartSeconds, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (in *Injector) injectFault(ctx context.Context, fault workload.Fault, phase history.TimedPhase, recorder *history.Recorder) error {
	startTime := phase.Start.Add(fault.StartSeconds.ConvertToDuration())
	if err := history.WaitUntil(ctx, startTime); err != nil {
		return err
	}
	names := in.resolveTarget(ctx, fault.Target)
	if len(names) == 0 {
		slog.Warn("skipping a fault whose target has no healthy server", "action", fault.Action, "target", fault.Target)
		return nil
	}
	slog.Info("injecting fault", "time_seconds", fault.StartSeconds, "action", fault.Action, "target", fault.Target, "servers", names)
	event := &history.Fault{Action: string(fault.Action), Site: fault.Target.GetSiteName(), Scheduled: startTime, Start: history.ReadClock()}
	event.Ledgers, event.Aggregators = in.listAffectedServers(fault, names)
	defer recorder.RecordEvent(event)
	if err := in.changeServers(names, fault.Action, in.applyFault); err != nil {
		return err
	}
	healPartition := func() {}
	if fault.Action == workload.FaultPartition {
		var err error
		if healPartition, err = in.isolateServers(fault.Target, names); err != nil {
			return err
		}
	}
	event.Applied = history.ReadClock()
	if err := history.WaitUntil(ctx, min(phase.End, phase.Start.Add((fault.StartSeconds+fault.DurationSeconds).ConvertToDuration()))); err != nil {
		return err
	}
	event.End = history.ReadClock()
	healPartition()
	return in.changeServers(names, fault.Action, in.removeFault)
}

// isolateServers cuts each server in names off from every other. The servers of a targeted site still reach each other.
func (in *Injector) isolateServers(target workload.FaultTarget, names []string) (heal func(), err error) {
	groupSize := 1
	if target.GetSiteName() != "" {
		groupSize = len(names)
	}
	var heals []func()
	for group := range slices.Chunk(names, groupSize) {
		healServer, err := in.cluster.IsolateNodes(group...)
		if err != nil {
			return nil, err
		}
		heals = append(heals, healServer)
	}
	return func() {
		for _, healServer := range heals {
			healServer()
		}
	}, nil
}

// changeServers calls change for all named servers at once, each under its mutex.
func (in *Injector) changeServers(names []string, action workload.FaultAction, change func(string, *server, workload.FaultAction) error) error {
	var group errgroup.Group
	for _, name := range names {
		group.Go(func() error {
			s := in.servers[name]
			s.mutex.Lock()
			defer s.mutex.Unlock()
			return change(name, s, action)
		})
	}
	return group.Wait()
}

func (in *Injector) applyFault(name string, s *server, action workload.FaultAction) error {
	s.faultCount.Add(1)
	switch action {
	case workload.FaultPartition:
		return nil
	case workload.FaultPause:
		if s.pauseCount++; s.pauseCount > 1 || s.downCount > 0 {
			return nil
		}
		return in.cluster.PauseNode(name)
	}
	s.downCount++
	switch action {
	case workload.FaultTerminate:
		err := in.cluster.TerminateNode(name)
		if errors.Is(err, localcluster.ErrKilledAfterTimeout) {
			slog.Warn("killed a server that SIGTERM did not stop", "error", err)
			return nil
		}
		return err
	case workload.FaultWipe:
		return in.cluster.WipeNode(name)
	case workload.FaultRollback:
		return in.cluster.RestoreData(name, filepath.Join(in.copyDirectory, name))
	default:
		return in.cluster.KillNode(name)
	}
}

func (in *Injector) removeFault(name string, s *server, action workload.FaultAction) error {
	s.faultCount.Add(-1)
	switch action {
	case workload.FaultPartition:
		return nil
	case workload.FaultPause:
		if s.pauseCount--; s.pauseCount > 0 || s.downCount > 0 {
			return nil
		}
		return in.cluster.ResumeNode(name)
	}
	if s.downCount--; s.downCount > 0 {
		return nil
	}
	err := in.cluster.RestartNode(name)
	if s.pauseCount > 0 {
		err = errors.Join(err, in.cluster.PauseNode(name))
	}
	return err
}
