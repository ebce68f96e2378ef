package mobile

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestPhoneTrainsOnSignedSamplesAndDeletesThemAtRevocation(t *testing.T) {
	t.Parallel()
	model, err := filepath.Abs("../examples/device/initial.safetensors")
	require.NoError(t, err)
	_, startApp := startLinkedDevice(t, `terms: {purpose: research, currency: USD, description: Text., fields: [pulse], eligibility: [age >= 40, born < 1990-01-01],
  samples: {columns: {pulse: {code: heart_rate, aggregate: mean, window: 7d}, age: {code: birth_date, aggregate: age}, born: {code: birth_date}}}}
model: {file: `+model+"}", newFixedSource(1))
	openApp := func() *Device {
		device := startApp()
		require.NoError(t, device.OpenSamples(make([]byte, 32), 0))
		return device
	}
	runSession := func(device *Device) *SessionResult {
		session := device.NewSession(3000)
		session.SetTrainer(trainerFunc(func(task *Task) error {
			assert.Equal(t, [][]string{{"65"}}, task.GetRecords().listRecords())
			return task.SetUpdate(make([]byte, 8), 1)
		}))
		result, err := session.Run()
		require.NoError(t, err)
		return result
	}
	device := openApp()
	require.NoError(t, device.SyncMandates(clustertest.TestTimeout.Milliseconds()))
	require.Contains(t, runSession(startApp()).Log, "needs a sample store")
	requests, err := device.ListSampleRequests()
	require.NoError(t, err)
	require.Equal(t, 2, requests.GetCount())
	formatTime := func(dayCount int) string { return time.Now().UTC().AddDate(0, 0, -dayCount).Format(time.RFC3339) }
	for dayCount, value := range map[int]float64{2: 60, 3: 70, 4: 500, 9: 900} {
		at := formatTime(dayCount)
		require.NoError(t, device.AddSample("8867-4", at, at, value, "count/min"))
		require.NoError(t, device.AddSample("40443-4", at, at, 1000, "count/min"))
		require.NoError(t, device.DeleteSample("8867-4", at, at, 500, "/min"))
	}
	require.ErrorContains(t, device.AddSample("8867-4", "2024-03-31T08:00:00", formatTime(2), 1, "/min"), "UTC offset")
	require.NoError(t, device.AddTextSample("21112-8", "", "", "1970-05-17"))
	require.Contains(t, runSession(device).Log, "lacks its history")
	require.NoError(t, device.CommitSamples())
	require.Eventually(t, func() bool { return runSession(openApp()).UpdateCount > 0 }, clustertest.TestTimeout, clustertest.PollInterval)

	listBlocks := func() []string {
		paths, _ := filepath.Glob(device.path + ".samples/*.block")
		return paths
	}
	require.NotEmpty(t, listBlocks())
	require.NoError(t, device.RevokeMandates(AllStudies, clustertest.TestTimeout.Milliseconds()))
	require.Empty(t, listBlocks())
}
