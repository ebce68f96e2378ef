package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestIntactCopyEndsAnAcceptedLossWithoutARepairCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.publishFirstVersion()
	request := &fedfencev1.AcceptHistoryLossRequest{RequestId: newRequestID(), Loss: &fedfencev1.HistoryLoss{ModelBlocks: []*fedfencev1.LostModel{{StudyId: 1, Version: 1}}}}
	_, err := rpc.NewHistoryServiceClient(c.httpClients[pki.RoleOperator], c.getURL(0)).AcceptHistoryLoss(c.ctx, request)
	require.NoError(t, err)

	var repair *fedfencev1.HistoryLoss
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
	require.True(t, proto.Equal(&fedfencev1.HistoryLoss{Repaired: true, Models: request.GetLoss().GetModelBlocks()}, repair), repair)
}
