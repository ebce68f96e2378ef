package bench

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The cohort is half of the devices, so they depend on their appointments.
const (
	releasedDeviceCount = 8
	releasedStudyFile   = `name: devices
title: Devices
terms: {purpose: research, fields: [beat_labels, ecg_waveform, rr_intervals], compensation: 5, currency: USD, description: Test, privacy: none}
schedule: {round_duration: 2s}
cohort_size: 4
min_contributors: 1
clip_norm: 1.0
model: {architecture: mlp, preset: ecg_beats}
`
)

// startReleasedDevices creates a study and runs its devices with the released
// binary, until the test ends. It returns their patients.
func startReleasedDevices(t *testing.T, servers *localcluster.Cluster) (patients []*client.Patient) {
	newCommand := func(arguments ...string) *exec.Cmd {
		return exec.CommandContext(t.Context(), *releasedBinary, append(arguments, "--cluster", servers.Directory)...)
	}
	studyPath, registrar := filepath.Join(servers.Directory, "study.yaml"), clustertest.NewRoleClient(t, servers, pki.RoleRegistrar)
	require.NoError(t, os.WriteFile(studyPath, []byte(releasedStudyFile), 0o600))
	output, err := newCommand("study", "create", studyPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	study, err := registrar.FindStudy(t.Context(), "devices")
	require.NoError(t, err)
	for range releasedDeviceCount {
		id := protocol.NewID()
		key, err := protocol.GenerateKey(protocol.P256)
		require.NoError(t, err)
		_, err = registrar.EnrollPatient(t.Context(), id, key.PublicKey())
		require.NoError(t, err)
		patient, devicePath := registrar.NewPatient(id, key), filepath.Join(servers.Directory, id.String())
		deviceKey := readDeviceKey(t, newCommand("device", "key", devicePath, "--json"))
		_, err = patient.Grant(t.Context(), client.NewGrantRequest(study, setup.DistantExpiryMs, deviceKey))
		require.NoError(t, err)
		code, err := protocol.Pairing{Patient: id, KeyFingerprint: key.PublicKey().Fingerprint()}.MarshalText()
		require.NoError(t, err)
		require.NoError(t, newCommand("device", "link", devicePath, string(code)).Run())
		device := newCommand("device", "run", devicePath, "--synthetic")
		require.NoError(t, localcluster.StartChild(device))
		t.Cleanup(func() { _ = device.Wait() })
		patients = append(patients, patient)
	}
	return patients
}

func readDeviceKey(t *testing.T, command *exec.Cmd) protocol.PublicKey {
	output, err := command.Output()
	require.NoError(t, err)
	var printed map[string]string
	require.NoError(t, json.Unmarshal(output, &printed))
	key, err := hex.DecodeString(printed["device_key"])
	require.NoError(t, err)
	return key
}

// requireContributionsAfter requires that every patient is in a version that was published within maxDelay from after.
func requireContributionsAfter(t *testing.T, patients []*client.Patient, after time.Time) {
	// A device that is two turns ahead waits for three rotations of two rounds, and each round also needs time to publish.
	const maxDelay = 6 * 2500 * time.Millisecond
	for index, patient := range patients {
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			audit, err := patient.GetAudit(t.Context())
			require.NoError(collect, err)
			var delays []time.Duration
			for _, contribution := range audit.GetContributions() {
				delays = append(delays, time.UnixMilli(contribution.GetPublishTimeMs()).Sub(after))
			}
			require.True(collect, slices.ContainsFunc(delays, func(delay time.Duration) bool { return delay > 0 && delay <= maxDelay }),
				"released device %d has contributions at %v after the upgrade", index, delays)
		}, maxDelay, time.Second)
	}
}
