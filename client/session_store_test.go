package client

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestParticipantsOfOneSessionFileLeaveEachTicketInOnePlace(t *testing.T) {
	c, err := New(nodetest.NewCluster(t, 1, 1).LoadNode(t, "aggregator-0").Cluster, Options{})
	require.NoError(t, err)
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	patient := c.NewPatient(protocol.PatientID{1}, key)
	patient.statePath = filepath.Join(t.TempDir(), "state.json")

	device := c.NewDevice(key)
	device.link.Chains.RestoreChains([]transport.TicketChain{{Server: "aggregator-0"}})
	for _, study := range []uint32{1, 2} {
		require.NoError(t, sessionStore{patient, device, study}.saveState(scheduleState{}, true))
		require.Empty(t, device.link.Chains.FindServer())
	}
	for _, expected := range []string{"aggregator-0", ""} {
		restarted := c.NewDevice(key)
		sessionStore{patient, restarted, 1}.loadState()
		require.Equal(t, expected, restarted.link.Chains.FindServer())
	}
}
