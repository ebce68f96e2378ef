package statemachine

import (
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDeviceMandateHasTheChargesSinceTheRestoreOfTheCountedCluster(t *testing.T) {
	// A lost record that ended no mandate could be the restore of any cluster that no other record names.
	t.Run("earlier records lost", func(t *testing.T) {
		checkChargesSinceRestore(t, archive.SpanLength, map[protocol.ClusterID]uint64{{}: 80, {1}: 40, {9}: 80})
	})
	t.Run("restores and later grants lost", func(t *testing.T) {
		checkChargesSinceRestore(t, 2, map[protocol.ClusterID]uint64{{}: 80, {1}: 80, {9}: 80})
	})
}

// checkChargesSinceRestore commits revocationCount revocations before two restores, and finally deletes the first record segment.
func checkChargesSinceRestore(t *testing.T, revocationCount int, expectedAfterLoss map[protocol.ClusterID]uint64) {
	s := newScript(t)
	s.approveAmendment(newTerms(scopes[0], protocol.Privacy{Budget: 100, Charge: 10}, ""), false)
	s.requireAccepted(s.newWrite(t, 0, protocol.AllStudies, nil, 0))
	s.requireAccepted(s.newPublication(s.grantMandate()))
	getSpentSinceRestore := func(countedClusterID []byte) uint64 {
		listed, err := s.ledger.ListDeviceMandates(t.Context(), protocol.PatientID{}, s.key, 0, countedClusterID)
		require.NoError(t, err)
		return listed.Mandates[0].SpentSinceRestore
	}
	require.Zero(t, getSpentSinceRestore([]byte{9}))
	for range revocationCount {
		s.commitOperation(s.newWrite(t, 0, protocol.AllStudies, nil, 0))
	}
	restored := s.replayRecords(t)
	require.NoError(t, s.ledger.Close())
	s.ledger = restored

	// The model has no restores, so these commands bypass it.
	commitOperation := func(o operation) *fedfencev1.Record {
		result := s.applyCommand(t, o.command, true)
		require.Nil(t, result.GetRejection())
		return result.GetRecord()
	}
	epoch, headVersion := s.log.getEpoch(privateStudy), uint64(1)
	for _, cluster := range []protocol.ClusterID{{1}, {2}} {
		require.NoError(t, restored.AppendRestore(cluster, 0))
		var granted *fedfencev1.Record
		for range 2 {
			grant := s.newWrite(t, 0, privateStudy, &scopes[0], 1<<40)
			changePayload(t, func(g *protocol.Grant) { g.Cluster, g.PreviousPosition = cluster, granted.GetPosition() })(grant.command)
			granted = commitOperation(grant)
			for range 2 {
				commitOperation(s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{
					OpenRound: &fedfencev1.OpenRound{StudyId: privateStudy, Epoch: epoch, Round: headVersion + 1},
				}}))
				commitOperation(s.newRequest(privateStudy, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{
					StudyId: privateStudy, Epoch: epoch, Round: headVersion + 1, ParentVersion: headVersion, ModelHash: make([]byte, 32),
					ModelHolders: holders, Manifest: consent.MarshalBitmap(roaring.BitmapOf(granted.Granted.Index)), TotalWeight: 1, Charge: 10,
				}}}))
				headVersion++
			}
		}
	}
	for _, windowSize := range []int{1, 1000} {
		restored.Limits.AuditWindowSize = windowSize
		require.Zero(t, getSpentSinceRestore(nil))
		for cluster, expected := range map[protocol.ClusterID]uint64{{}: 80, {1}: 40, {9}: 40} {
			require.Equal(t, expected, getSpentSinceRestore(cluster[:]), "cluster %v, window size %d", cluster, windowSize)
		}
	}

	for range archive.SpanLength {
		revocation := s.newWrite(t, 1, privateStudy, nil, 0)
		changePayload(t, func(r *protocol.Revocation) { r.Cluster = protocol.ClusterID{2} })(revocation.command)
		commitOperation(revocation)
	}
	require.NoError(t, archive.NewArchiver(restored.current.Load().db).WriteSegment(archive.RecordSeries))
	require.NoError(t, restored.options.FS.RemoveAll("state/segments"))
	failSegmentRepairs(t, restored)
	for cluster, expected := range expectedAfterLoss {
		require.Equal(t, expected, getSpentSinceRestore(cluster[:]), "cluster %v without the record segment", cluster)
	}
}
