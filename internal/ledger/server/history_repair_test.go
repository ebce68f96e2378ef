package server

import (
	"crypto/sha256"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestIntactCopyEndsAnAcceptedLossWithoutARepairCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	models := []*fedfencev1.LostModel{{StudyId: 1, Version: 1}}
	repair := c.acceptLossAndAwaitRepair(&fedfencev1.HistoryLoss{ModelBlocks: models})
	require.True(t, proto.Equal(&fedfencev1.HistoryLoss{Repaired: true, Models: models}, repair), repair)
}

func startClusterWithoutLocalHistory(t *testing.T) *testCluster {
	t.Parallel()
	settings := objectstoretest.StartMockBucket(t).Settings
	settings.LocalDays = new(uint16(0))
	return startCluster(t, func(config *node.Config) {
		require.NoError(t, jsonfile.WriteValue(config.ObjectStorePath, settings, 0o600))
	})
}

func TestModelInTheBucketEndsItsAcceptedLoss(t *testing.T) {
	c := startClusterWithoutLocalHistory(t)
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1 << 17}}}, make([]float32, 1<<17), nil)
	require.NoError(t, err)
	c.createStudyWithModel(model)
	c.addParticipant()
	c.openRound()
	require.Nil(t, c.commitCommand(c.stagePublication(c.buildModel(1), roaring.BitmapOf(0), 0, 1, 2)).GetRejection())
	for index := range replicaCount {
		c.waitUntil(func() bool {
			return len(c.listDataFiles(index, "models/initial/*")) == 0 && c.getReplicaStatus(index).GetMissingModelCount() == 0
		})
	}
	models := []*fedfencev1.LostModel{{StudyId: 1, Version: 0}}
	repair := c.acceptLossAndAwaitRepair(&fedfencev1.HistoryLoss{Models: models})
	require.True(t, proto.Equal(&fedfencev1.HistoryLoss{Repaired: true, Models: models}, repair), repair)
}

func TestSegmentInTheBucketEndsItsAcceptedLoss(t *testing.T) {
	c := startClusterWithoutLocalHistory(t)
	c.publishSegment()
	hash, err := hex.DecodeString(filepath.Base(c.listDataFiles(0, segmentPattern)[0])[:2*sha256.Size])
	require.NoError(t, err)
	for index := range replicaCount {
		for _, path := range c.listDataFiles(index, segmentPattern) {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)))
		}
		c.waitUntil(func() bool { return c.getReplicaStatus(index).GetLocalSegmentCount() == 0 })
	}
	repair := c.acceptLossAndAwaitRepair(&fedfencev1.HistoryLoss{SegmentHashes: [][]byte{hash}})
	require.Equal(t, [][]byte{hash}, repair.GetSegmentHashes())
}

// acceptLossAndAwaitRepair returns the record that ends the acceptance.
func (c *testCluster) acceptLossAndAwaitRepair(loss *fedfencev1.HistoryLoss) (repair *fedfencev1.HistoryLoss) {
	t, request := c.t, &fedfencev1.AcceptHistoryLossRequest{RequestId: newRequestID(), Loss: loss}
	_, err := rpc.NewHistoryServiceClient(c.httpClients[pki.RoleOperator], c.getURL(0)).AcceptHistoryLoss(c.ctx, request)
	require.NoError(t, err)
	c.waitUntil(func() bool {
		stream, err := c.connectAs(pki.RoleAuditor, 0).ExportRecords(c.ctx, new(fedfencev1.ExportRecordsRequest))
		require.NoError(t, err)
		defer stream.Close()
		for stream.Receive() {
			for _, leaf := range stream.Msg().GetRecords() {
				record := new(fedfencev1.Record)
				require.NoError(t, proto.Unmarshal(leaf, record))
				if loss := record.GetCommand().GetAcceptHistoryLoss(); loss.GetRepaired() {
					repair = loss
				}
			}
		}
		return repair != nil
	})
	return repair
}
