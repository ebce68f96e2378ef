package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/machine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestWatchLoadNamesTheCoresAndEndsOnDrain(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	stream, err := c.connectAs(pki.RoleAggregator, 1).WatchLoad(c.ctx, new(fedfencev1.WatchLoadRequest))
	require.NoError(t, err)
	defer stream.Close()
	require.True(t, stream.Receive(), stream.Err())
	require.Equal(t, machine.ReadCoreSet(), machine.CoreSet{BootID: stream.Msg().GetBootId(), Indexes: stream.Msg().GetCoreIndexes()})
	c.stopFuncs[1]()
	for stream.Receive() {
		require.Positive(t, stream.Msg().GetConsentDelayMs())
	}
	require.NoError(t, c.ctx.Err())
}
