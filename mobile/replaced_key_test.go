package mobile

import (
	"crypto/elliptic"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestLinkingReportsThePendingRevocationOfALostKey(t *testing.T) {
	clusterJSON, err := json.Marshal(nodetest.NewCluster(t, 1, 1).Description)
	require.NoError(t, err)
	directory, pairingCode := t.TempDir(), protocol.Pairing{Patient: protocol.NewID(), KeyFingerprint: protocol.NewID()}.FormatCode()
	openWithNewKey := func() *Device {
		device, err := OpenDevice(string(clusterJSON), directory, newTestSigner(t, elliptic.P256()), nil)
		require.NoError(t, err)
		return device
	}
	require.NoError(t, openWithNewKey().LinkPatient(pairingCode))
	device := openWithNewKey()
	require.NoError(t, device.LinkPatient(pairingCode))
	require.Error(t, device.RevokeMandates(AllStudies, 0))

	device = openWithNewKey()
	require.ErrorIs(t, device.LinkPatient(pairingCode), client.ErrDeviceKeyReplaced)
	require.True(t, device.IsLinked())
	require.NoError(t, device.LinkPatient(pairingCode))
}
