package server

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReportedTimeNeverDecreasesAcrossReplicasAndRestarts(t *testing.T) {
	t.Parallel()
	checkTimeNeverDecreases(t, func(c *testCluster, index int) (int64, error) {
		response, err := c.connectAs("", index).GetClusterInfo(c.ctx, new(fedfencev1.GetClusterInfoRequest))
		return response.GetCluster().GetTimeMs(), err
	})
}

func TestStatusTimeNeverDecreasesAcrossReplicasAndRestarts(t *testing.T) {
	t.Parallel()
	checkTimeNeverDecreases(t, func(c *testCluster, index int) (int64, error) {
		response, err := c.connectAs(pki.RoleOperator, index).GetClusterStatus(c.ctx, new(fedfencev1.GetClusterStatusRequest))
		return response.GetTimeMs(), err
	})
}

func checkTimeNeverDecreases(t *testing.T, fetchTimeMs func(c *testCluster, index int) (int64, error)) {
	c := startCluster(t)
	var previousMs int64
	readTime := func(index int) {
		var timeMs int64
		c.waitUntil(func() bool {
			var err error
			timeMs, err = fetchTimeMs(c, index)
			return err == nil
		})
		require.GreaterOrEqual(t, timeMs, previousMs)
		previousMs = timeMs
	}
	for index, endTime := 0, time.Now().Add(time.Second); previousMs < endTime.UnixMilli(); index++ {
		require.Less(t, time.Since(endTime), waitTimeout, "ledger time must advance")
		readTime(index % replicaCount)
	}
	for _, stopNode := range c.stopFuncs {
		stopNode()
	}
	// No two clocks agree.
	for index := range replicaCount {
		config := c.LoadNode(t, c.Ledgers[index].Name)
		config.ClockOffset = time.Duration(index) * time.Minute
		c.startNode(index, config)
	}
	for index := range replicaCount {
		readTime(index)
	}
}

// Beyond node.MaxRoundTrip, a follower has no samples of the other clocks.
func TestFollowerWithoutAConfirmedEstimateShowsAnExpiry(t *testing.T) {
	t.Parallel()
	const distantIndex = 2
	c := startCluster(t)
	c.createStudy()
	patient := c.newPatient(protocol.Ed25519)
	c.enrollPatients(patient)
	for _, stopNode := range c.stopFuncs {
		stopNode()
	}
	link := slowlink.New(node.MaxRoundTrip+60*time.Millisecond, 1e6)
	for index := range replicaCount {
		config := c.LoadNode(t, c.Ledgers[index].Name)
		for peerIndex, peer := range c.Ledgers {
			if (index == distantIndex) != (peerIndex == distantIndex) {
				listener, err := net.Listen("tcp", "127.0.0.1:0")
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, listener.Close()) })
				go link.ServeProxy(listener, peer.Address)
				config.Routes[peer.Address] = listener.Addr().String()
			}
		}
		c.startNode(index, config)
	}
	c.waitUntilServing(distantIndex)
	var expiryTime time.Time
	c.waitUntil(func() bool {
		expiryTime = time.Now().Add(2 * time.Second)
		_, err := c.sendWrite(0, patient.signPayload(&protocol.Grant{
			Header: patient.newHeader(), Study: 1, Scope: testScope, TermsHash: protocol.Hash(c.encodeInitialTerms().GetHash()),
			ExpiryMs: expiryTime.UnixMilli(), DeviceKeys: []protocol.PublicKey{patient.key.PublicKey()},
		}))
		return err == nil
	})
	time.Sleep(time.Until(expiryTime))
	audit := callWithRetries(c, c.connectAs(pki.RoleAuditor, distantIndex).GetAudit,
		&fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_PatientId{PatientId: patient.id[:]}})
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_EXPIRED, audit.GetMandates()[0].GetState())
}

func TestReadsDoNotWaitForSlowTimeCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var refreshes timeRefreshes
		measureWait := func(ctx context.Context, commitDuration time.Duration) time.Duration {
			startTime := time.Now()
			err := refreshes.awaitCommit(ctx, func() bool { return false }, func() error {
				time.Sleep(commitDuration)
				return nil
			})
			require.Equal(t, ctx.Err(), err)
			return time.Since(startTime)
		}
		const fastCommit, slowCommit = 100 * time.Millisecond, 3 * time.Second
		require.Equal(t, timeRefreshTimeout, measureWait(t.Context(), slowCommit))
		require.Zero(t, measureWait(t.Context(), slowCommit), "the pending entry is overdue")
		time.Sleep(2 * slowCommit)
		require.Equal(t, fastCommit, measureWait(t.Context(), fastCommit))

		ctx, cancel := context.WithTimeout(t.Context(), fastCommit)
		defer cancel()
		require.Equal(t, fastCommit, measureWait(ctx, slowCommit))
		time.Sleep(slowCommit)
	})
}
