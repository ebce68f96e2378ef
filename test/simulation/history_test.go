package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/replicasim"
)

func (e *exchange) newReplicator(replica *replicasim.Replica) *segment.Replicator {
	var peers []segment.Source
	for _, other := range e.Replicas {
		if other != replica && e.canCall(replica, other) {
			peers = append(peers, func(_ context.Context, reference segment.Reference) ([]byte, error) {
				return other.GetLedger().GetSegmentStore().ReadRange(reference.Hash, 0, int64(reference.SizeBytes))
			})
		}
	}
	replicator, err := segment.NewReplicator(replica.GetLedger().GetSegmentStore(), func() []segment.Source { return peers }, nil)
	require.NoError(e.t, err)
	return replicator
}

// maintainSegments ignores errors, because the next pass retries.
func (e *exchange) maintainSegments(replica *replicasim.Replica) {
	_ = e.newReplicator(replica).RepairSegments(context.Background(), replica.GetLedger().ListAllSegments(), surveyPeers)
	_ = e.stores[replica].ArchiveModels(context.Background())
}

// waitForSegments also waits in real time, in which the ledgers' archivers run.
func (e *exchange) waitForSegments(minCount uint64) {
	isIncomplete := func(replica *replicasim.Replica) bool {
		counts := e.newReplicator(replica).CountCopies(replica.GetLedger().ListAllSegments())
		return counts.Local < minCount || counts.Missing > 0
	}
	for deadline := time.Now().Add(5 * time.Minute); slices.ContainsFunc(e.Replicas, isIncomplete); time.Sleep(time.Millisecond) {
		require.True(e.t, time.Now().Before(deadline), "a replica has fewer than %d segments", minCount)
		for _, replica := range e.Replicas {
			e.maintainSegments(replica)
		}
	}
}

func (e *exchange) stopAllServers(duration time.Duration) {
	for index, p := range e.processes {
		p.crashProcess()
		e.ScheduleAction(duration, func() { e.startAggregator(index) })
	}
	for _, replica := range e.Replicas {
		replica.CrashProcess()
		e.ScheduleAction(duration, replica.StartProcess)
	}
	e.RunFor(duration + time.Second)
}

// The cleanup's safety check then reads every record and model through the segments.
func TestFaultsWhileHistoryIsArchived(t *testing.T) {
	testprogram.SkipIfShort(t)
	const firstSegmentVersion, enrollmentCount = 192, 700
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 1); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			e := newRunningExchange(t, options{seed: seed})
			for range enrollmentCount {
				enroll := &fedfencev1.Enroll{PatientId: e.newRequestID(), PublicKey: e.patients[0].key}
				e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: enroll}})
			}
			for e.getStudy(1).GetHeadVersion() < firstSegmentVersion-2 {
				e.patients[e.Random.IntN(len(e.patients))].grantMandate(1, scope, longLifetime)
				e.waitForVersions(1)
			}
			e.stopAllServers(time.Hour)
			e.RunWithFaults(faultDuration)
			e.waitUntil("the ledger is healthy", e.IsHealthy)
			e.waitForVersions(2)
			// One segment each of records, manifests and models.
			e.RunFor(2 * maintenanceInterval)
			e.waitForSegments(3)
			for _, replica := range e.Replicas {
				replica.CrashProcess()
				replica.WipeDisk()
				replica.StartProcess()
				e.waitUntil("the ledger is healthy", e.IsHealthy)
				e.RunFor(2 * maintenanceInterval)
				e.waitForSegments(3)
			}
		})
	}
}

// surveyPeers orders a repair by hash, so that a seed reproduces it.
func surveyPeers() func(segment.Hash) int {
	return func(hash segment.Hash) int { return int(hash[0])<<8 | int(hash[1]) }
}
