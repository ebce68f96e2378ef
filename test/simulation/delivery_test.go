package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// getManifest returns the manifest of a round of study 1, which must be published.
func (e *exchange) getManifest(number uint64) *roaring.Bitmap {
	round := e.waitForRoundEnd(number)
	requirePublished(e.t, round)
	version, err := e.FindLeader().GetLedger().GetVersion(1, round.GetParentVersion()+1)
	require.NoError(e.t, err)
	manifest := roaring.New()
	require.NoError(e.t, manifest.UnmarshalBinary(version.GetManifest()))
	return manifest
}

// The safety check requires the model to hold exactly one update of each contributor.
func TestUpdatesOfOneMandateAtSeveralAggregatorsCountOnce(t *testing.T) {
	for _, isDifferent := range []bool{false, true} {
		t.Run(fmt.Sprint("different=", isDifferent), func(t *testing.T) {
			e := newRunningExchange(t, options{})
			e.chooseAggregator = func() int { return 0 }
			e.waitForVersions(1)
			number := e.waitForUploads()
			// Only patient 0 ever has two different updates, and the check allows for no more.
			key := updateKey{1, number, e.patients[0].mandates[1]}
			first := e.updates[key][0]
			if len(e.updates[key]) == 1 && isDifferent {
				second := *first
				second.Payload = make([]byte, len(first.Payload))
				e.updates[key] = append(e.updates[key], &second)
			} else if !isDifferent {
				key.mandate = e.patients[1].mandates[1]
			}
			// Each aggregator is offered the updates in turn, and keeps one.
			acceptedUploads := make(map[*protocol.Upload]bool)
			for i, p := range e.processes {
				acceptedCount := 0
				for j := range e.updates[key] {
					upload := e.updates[key][(i+j)%len(e.updates[key])]
					if refusal := p.runUpload(upload); refusal == nil {
						acceptedUploads[upload], acceptedCount = true, acceptedCount+1
					} else {
						require.Equal(t, protocol.CodeConflictingUpdate, refusal.Code)
					}
				}
				require.Equal(t, 1, acceptedCount)
			}
			require.Len(t, acceptedUploads, len(e.updates[key]))
			require.EqualValues(t, len(e.patients), e.getManifest(number).GetCardinality())
		})
	}
}

func TestOneWayPartitionOfCoordinatorCostsNoRevocation(t *testing.T) {
	for _, direction := range []string{"inbound", "outbound"} {
		t.Run(direction, func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 12})
			e.waitForUploads()
			isolated := e.findProcess(e.getStudy(1).GetCoordinator())
			for _, other := range e.listNodeNames() {
				if other != isolated.name && direction == "inbound" {
					e.Network.BlockLink(other, isolated.name)
				} else if other != isolated.name {
					e.Network.BlockLink(isolated.name, other)
				}
			}
			e.patients[1].revokeMandate(1)
			e.RunFor(freshnessBound)
			_, refusal := isolated.aggregator.CheckAdmission()
			require.NotNil(t, refusal)
			require.Equal(t, protocol.CodeStaleView, refusal.Code)
			e.waitForVersions(3)
			require.False(t, e.getManifest(e.getRoundNumber()).Contains(e.patients[1].mandates[1]))
		})
	}
}

// The aggregator resumes at a replica that never applied the records it missed, but received them in a snapshot.
func TestConsentStreamResumesAcrossCompaction(t *testing.T) {
	e := newRunningExchange(t, options{})
	p, replica := e.processes[0], e.Replicas[0]
	e.isolateNodes(p.name)
	replica.WipeDisk()
	for range 40 {
		for _, patient := range e.patients {
			patient.grantMandate(1, scope, longLifetime)
		}
		e.RunFor(200 * time.Millisecond)
	}
	// A grant that is still being retried would follow the revocation.
	e.RunFor(10 * time.Second)
	revoked := e.patients[1]
	revoked.revokeMandate(1)
	replica.StartProcess()
	e.waitUntil("the wiped replica votes", e.IsHealthy)
	require.Positive(t, replica.ReceivedSnapshotCount)

	e.Network.UnblockLinks()
	for _, other := range e.Replicas[1:] {
		e.Network.BlockLink(p.name, other.Name)
	}
	e.chooseAggregator = func() int { return 0 }
	e.waitForVersions(3)
	var expected []uint32
	for _, patient := range slices.DeleteFunc(slices.Clone(e.patients), func(other *patient) bool { return other == revoked }) {
		expected = append(expected, patient.mandates[1])
	}
	number := e.getRoundNumber()
	require.ElementsMatch(t, expected, e.getManifest(number).ToArray())
	require.Zero(t, e.waitForRoundEnd(number).GetCounts().GetExcluded(), "the view admitted an ended mandate")
}

func TestCohortBelowTheMinimumPublishesNothing(t *testing.T) {
	t.Parallel()
	e := newExchange(t, options{patientCount: minContributorCount - 1, cohortSize: minContributorCount})
	require.Equal(t, "1 contributors, below the minimum of 2", e.waitForRoundEnd(3).GetAbortReason())
	require.Zero(t, e.getStudy(1).GetHeadVersion())
	e.enrollPatient(len(e.patients))
	e.waitForVersions(1)
}
