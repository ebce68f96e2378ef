package mobile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestPhoneChecksInOnlyForAGraphWithinItsLimits(t *testing.T) {
	t.Parallel()
	servers, startApp := startLinkedDevice(t, `terms: {purpose: research, currency: USD, description: Text.}
model:
  label: pulse
  standardize: false
  ranges: {age: [18, 100], pulse: [30, 200]}
  layers: [{type: dense, size: 50}, {type: batch_norm}, {type: gelu}, {type: dropout, rate: 0.1}, {type: dense, size: 1, frozen: [bias]}]`,
		newFixedSource(50, 60, 70, 80))
	require.Regexp(t, `Model graph: +SHA-256 [0-9a-f]{64}, \d+ bytes of memory, \d+ operations per record`, clustertest.RequireOutput(t, servers.Directory, "study", "show", "study"))
	require.NoError(t, startApp().SyncMandates(clustertest.TestTimeout.Milliseconds()))
	runSession := func(memoryBytes, operationCount int64) *SessionResult {
		session := startApp().NewSession(3000)
		session.SetGraphLimits(memoryBytes, operationCount)
		result, err := session.Run()
		require.NoError(t, err)
		return result
	}
	// A study is "stopped" only before its check-in.
	require.Regexp(t, `^study 1: stopped: device is not ready for the study: graph needs \d+ bytes of memory, above the device's limit of 1000$`, runSession(1000, 0).Log)
	require.Regexp(t, `^study 1: stopped: device is not ready for the study: graph needs \d+ operations per record, above the device's limit of 100$`, runSession(0, 100).Log)
	var result *SessionResult
	require.Eventually(t, func() bool {
		result = runSession(0, 0)
		return result.UpdateCount > 0
	}, clustertest.TestTimeout, clustertest.PollInterval)
	require.NotContains(t, result.Log, "zeros")
}
