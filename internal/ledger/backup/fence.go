package backup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// successorDirectory has one object for each cluster that descends from or replaces that of the archive. Without it,
// a second restore would find the log complete again, and revive the mandates that were revoked in the first successor.
const successorDirectory = "successors"

var errRestoredMeanwhile = errors.New("another command has restored this log meanwhile")

func (s *Sources) listArchives() []*storedLog {
	return slices.DeleteFunc(slices.Clone(s.logs.logs), func(log *storedLog) bool { return log.archive == nil })
}

func (f Findings) checkDecision(decision Decision) error {
	switch {
	case f.IsServing:
		return errors.New("a majority of the previous cluster's replicas still serves: stop them, or pass --rehearse")
	case decision == ReplaceComplete && !f.Verdict.IsComplete:
		return fmt.Errorf("the log is not complete, so the mandates cannot continue. %s", strings.Join(f.Verdict.Reasons, " "))
	}
	return nil
}

// fenceCluster makes every replica that reaches an archive halt, also those of the clusters from earlier restores. It then checks that the findings still hold.
func (s *Sources) fenceCluster(ctx context.Context, findings *Findings, decision Decision, options RestoreOptions) error {
	if err := findings.checkDecision(decision); err != nil {
		return err
	}
	// The findings may be old, and no node may have been reachable. A fence cannot be undone.
	knownIDs := findings.evidence.listReplacedClusters(options.DiscardedIDs)
	if err := s.followLinks(ctx, &findings.evidence, options.DiscardedIDs); err != nil {
		return err
	}
	for _, cluster := range findings.evidence.successors {
		if !slices.Contains(knownIDs, cluster) {
			return fmt.Errorf("%w as cluster %v", errRestoredMeanwhile, cluster)
		}
	}
	findings.Verdict = findings.evidence.judgeCompleteness()
	changedLocation, err := s.findChangedArchive(ctx, s.openTime)
	if err != nil {
		return err
	} else if changedLocation != "" {
		return fmt.Errorf("the previous cluster still serves, or did a moment ago: it wrote to %s during the restore. Stop its replicas and repeat the command, or pass --rehearse", changedLocation)
	}
	for _, successor := range s.listSuccessorClusters() {
		if probeMajority(ctx, successor) {
			return fmt.Errorf("cluster %v, from an earlier restore of this log, still serves: stop its replicas, or pass --rehearse", successor.ID)
		}
	}
	findings.IsServing = probeMajority(ctx, s.Cluster)
	if err := findings.checkDecision(decision); err != nil || len(s.Cluster.RootKey) == 0 {
		return err
	}
	if s.RootPath == "" {
		return errors.New("clients follow only a successor that the exchange's root has signed: name its root.pem with --root")
	}
	root, err := pki.LoadRoot(s.RootPath)
	if err == nil {
		err = root.CheckCluster(s.Cluster)
	}
	if err != nil || len(s.listReachableArchives()) == 0 {
		return err
	}
	for _, archive := range s.listReachableArchives() {
		if err := archive.tolerateFailure(ctx, s.writeFences(ctx, archive, knownIDs, root.SignMessage)); err != nil {
			return err
		}
	}
	if changedLocation, err = s.findChangedArchive(ctx, time.Now()); err != nil {
		return err
	} else if changedLocation != "" {
		return fmt.Errorf("a replica wrote to %s during the restore, and is fenced now: repeat the command", changedLocation)
	}
	// A discarded cluster may have started before its fence.
	if err := s.followLinks(ctx, &findings.evidence, options.DiscardedIDs); err != nil {
		return err
	}
	s.pollSurvivors(ctx, findings, options)
	return findings.checkDecision(decision)
}

// writeFences writes the fence of the archive's cluster to its location, and that of each of successors, which may share it.
func (s *Sources) writeFences(ctx context.Context, archive *linkedArchive, successors []protocol.ClusterID, signMessage func([]byte) []byte) error {
	if s.isPredecessor(archive.ClusterID) {
		return nil // The restore that replaced it has fenced it.
	}
	otherIDs := slices.DeleteFunc(slices.Clone(successors), func(cluster protocol.ClusterID) bool { return cluster == archive.ClusterID })
	for _, cluster := range slices.Concat([]protocol.ClusterID{archive.ClusterID}, otherIDs) {
		if err := archive.runRequest(ctx, func(ctx context.Context) error {
			return s.writeFence(ctx, logarchive.New(archive.backend, cluster), signMessage(node.GetFenceMessage(cluster)))
		}); err != nil {
			return fmt.Errorf("write the fence of cluster %v: %w", cluster, err)
		}
	}
	return nil
}

// writeFence refuses the archive of another exchange, which a fence with the wrong signature would detach.
func (s *Sources) writeFence(ctx context.Context, archive *logarchive.Archive, fence []byte) error {
	if _, err := archive.OpenReader(ctx, s.key); errors.Is(err, logarchive.ErrWrongKey) {
		return err
	}
	return archive.WriteFence(ctx, fence)
}

// listSuccessorClusters returns the distinct known descriptions of the clusters from earlier restores.
func (s *Sources) listSuccessorClusters() (clusters []*protocol.Cluster) {
	for _, cluster := range s.successorClusters {
		if !slices.ContainsFunc(clusters, func(listed *protocol.Cluster) bool { return reflect.DeepEqual(listed, cluster) }) {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// findChangedArchive returns the location of an archive whose end has changed since OpenSources, or "".
// It reads them logarchive.FenceDelay after startTime, which is also time for several heartbeats.
func (s *Sources) findChangedArchive(ctx context.Context, startTime time.Time) (location string, _ error) {
	for _, archive := range s.listReachableArchives() {
		log := archive.log
		if log == nil || log.archive == nil || s.isPredecessor(archive.ClusterID) {
			continue
		}
		if err := timeutil.Sleep(ctx, logarchive.FenceDelay-time.Since(startTime)); err != nil {
			return "", err
		}
		var end logarchive.End
		err := archive.runRequest(ctx, func(ctx context.Context) (err error) {
			end, err = readEnd(ctx, log.archive)
			return err
		})
		if err == nil && end != log.end {
			return log.location, nil
		}
		if err := archive.tolerateFailure(ctx, err); err != nil {
			return "", err
		}
	}
	return "", nil
}

// recordSuccessor writes to every reachable archive of a cluster that the result replaces.
// It fails if another restore has recorded one since the findings. Of simultaneous restores, at most one passes the second check.
func (s *Sources) recordSuccessor(ctx context.Context, workDirectory string, result *RestoreResult) error {
	if err := s.checkSuccessors(ctx, result.Cluster); err != nil {
		return err
	}
	location, err := encodeSuccessorArchive(workDirectory)
	if err != nil {
		return err
	}
	for _, archive := range s.listReachableArchives() {
		if archive.ClusterID == s.builtID { // The sources of a repeated restore may have its archive.
			continue
		}
		if err := archive.tolerateFailure(ctx, archive.runRequest(ctx, func(ctx context.Context) error {
			writer, err := logarchive.New(archive.backend, archive.ClusterID).OpenWriter(ctx, s.key.DeriveWriterKey(archive.ClusterID))
			if err != nil {
				return err
			}
			return writer.WriteObject(ctx, successorDirectory+"/"+result.Cluster.ID.String(), location)
		})); err != nil {
			return err
		}
	}
	if err = s.checkSuccessors(ctx, result.Cluster); errors.Is(err, errRestoredMeanwhile) {
		s.deleteSuccessorRecords(ctx, workDirectory)
	}
	return err
}

// deleteSuccessorRecords keeps a failed restore from making the other one's log incomplete.
// It does nothing if an interrupted run has moved a file to the output directory, because a node of the built cluster may then have started.
func (s *Sources) deleteSuccessorRecords(ctx context.Context, workDirectory string) {
	if names, err := durable.ListNames(filepath.Dir(workDirectory)); err != nil || !slices.Equal(names, []string{workDirectoryName}) {
		return
	}
	for _, archive := range s.listReachableArchives() {
		if err := runSuccessorRequest(ctx, func(ctx context.Context) error {
			return logarchive.New(archive.backend, archive.ClusterID).DeleteObject(ctx, successorDirectory+"/"+s.builtID.String())
		}); err != nil {
			slog.Warn("cannot delete the record of this failed restore, which later restores count as a successor", "cluster", archive.ClusterID, "successor", s.builtID, "error", err)
		}
	}
}

// checkSuccessors follows the links itself, because a repeated restore has collected no findings.
func (s *Sources) checkSuccessors(ctx context.Context, built *protocol.Cluster) error {
	s.builtID = built.ID
	var found evidence
	if err := s.followLinks(ctx, &found, nil); err != nil {
		return err
	}
	for _, cluster := range found.successors {
		if !slices.Contains(built.PreviousIDs, cluster) {
			return fmt.Errorf("%w as cluster %v, so cluster %v must never start: delete its directory", errRestoredMeanwhile, cluster, built.ID)
		}
	}
	return nil
}
