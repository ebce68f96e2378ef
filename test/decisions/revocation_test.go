package decisions

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// These faults concern files and overlapping calls, which the portal does not have.
func TestPendingRevocations(t *testing.T) {
	e := startExchange(t, "")
	e.createStudies("alpha", "beta")
	runTest := func(kind, name string, run func(*testing.T, *runner)) {
		t.Run(kind+"/"+name, func(t *testing.T) {
			t.Parallel()
			run(t, startRunner(t, e, nil, e.enrollPatient(t), kind))
		})
	}
	runTest("patient", "default_expiry", checkDefaultExpiry)
	runTest("patient", "empty_file_of_a_request_in_memory", func(t *testing.T, r *runner) {
		r.runSteps("grant alpha", "network offline", "revoke alpha", "network online")
		require.NoError(t, os.Truncate(r.listRevocationFiles()[0], 0))
		r.runSteps("grant beta", "expect_training beta", "expect_active beta")
		require.Empty(t, r.listRevocationFiles())
	})
	for _, kind := range []string{"patient", "linked"} {
		runTest(kind, "truncated_file", func(t *testing.T, r *runner) {
			r.runSteps("grant alpha", "grant beta", "network offline", "revoke alpha")
			require.NoError(t, os.Truncate(r.listRevocationFiles()[0], 20))
			r.runSteps("restart", "network online", "resend", "expect_active beta", "expect_training beta")
		})
	}
	runTest("patient", "empty_answered_file", checkEmptyAnsweredFile)
	runTest("patient", "device_removal", checkDeviceRemoval)
	runTest("patient", "empty_file", checkEmptyFile)
	runTest("patient", "repeated_during_its_call", checkRepetitionDuringCall)
	runTest("linked", "repeated_during_its_call", checkRepetitionDuringCall)
	runTest("patient", "repeated_beside_a_held_lock", func(t *testing.T, r *runner) {
		r.runSteps("storage locked")
		checkRepetitionDuringCall(t, r)
	})
	runTest("linked", "finished_beside_a_held_lock", func(t *testing.T, r *runner) {
		r.runSteps("other_grant alpha", "storage locked", "revoke all", "other_grant beta", "restart", "expect_pending no", "resend", "expect_active beta")
		require.NoError(t, client.CheckUnlinking(r.path, r.keys.PatientID))
	})
	runTest("linked", "no_training_beside_a_held_lock", func(_ *testing.T, r *runner) {
		r.runSteps("grant alpha", "grant beta", "storage locked", "revoke alpha", "restart", "expect_training beta", "storage working", "grant alpha", "expect_training alpha beta")
		r.waitUntil(func() bool { return len(r.listRevocationFiles()) == 0 })
	})
}

func (r *runner) listRevocationFiles() []string {
	paths, err := filepath.Glob(r.path + ".revocations/*.json")
	require.NoError(r.t, err)
	return paths
}

func checkDefaultExpiry(t *testing.T, r *runner) {
	// Both offsets are from the expiry of the last mandate.
	requireExpiry := func(fallbackOffsetMs, expectedOffsetMs int64) {
		var activeMs int64
		for _, mandate := range r.getAudit().GetMandates() {
			activeMs = max(activeMs, mandate.GetExpiryMs())
		}
		expiryMs, err := r.patient.FetchDefaultExpiry(r.ctx, r.known.studies["alpha"], activeMs+fallbackOffsetMs)
		require.NoError(t, err)
		require.Equal(t, expectedOffsetMs, expiryMs-activeMs)
	}
	requireExpiry(1, 1)
	r.runSteps("grant alpha", "network offline", "revoke alpha", "network online")
	requireExpiry(1, 0)
	requireExpiry(-1, -1)
	path := r.listRevocationFiles()[0]
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// A crash after the answer is stored leaves the pending file.
	r.runSteps("grant alpha")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	requireExpiry(1, 0)
	requireExpiry(-1, 0)
}

func checkEmptyFile(t *testing.T, r *runner) {
	require.NoError(t, os.Mkdir(r.path+".revocations", 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(r.path+".revocations", protocol.NewID().String()+".json"), nil, 0o600))
	r.runSteps("grant alpha", "expect_active alpha")
	require.ErrorContains(t, r.runParticipant("alpha"), "may be an unsent revocation")
	r.runSteps("revoke all")
	require.Empty(t, r.listRevocationFiles())
}

func checkEmptyAnsweredFile(t *testing.T, r *runner) {
	r.runSteps("grant alpha", "grant beta", "revoke alpha")
	name := r.patient.GetState().RevocationRequests[0].Nonce.String() + ".json"
	answeredPath := filepath.Join(r.path+".revocations", "answered", name)
	require.NoError(t, os.Truncate(answeredPath, 0))
	r.runSteps("restart")
	require.Positive(t, r.patient.GetState().RevocationRequests[0].Answer.Position)

	require.NoError(t, os.Truncate(filepath.Join(r.path+".revocations", "copies", name), 0))
	r.runSteps("restart")
	require.ErrorContains(t, r.runParticipant("beta"), answeredPath+" is damaged")
	r.runSteps("revoke all")
	require.NoFileExists(t, answeredPath)
}

func checkRepetitionDuringCall(t *testing.T, r *runner) {
	r.runSteps("other_grant alpha", "network offline")
	retryingClient := r.client
	defer retryingClient.Close()
	repeatAndGrant := sync.OnceFunc(func() {
		r.startClient()
		r.runSteps("network online", "revoke all", "other_grant beta")
	})
	require.NoError(t, r.callRevoke(r.ctx, "all", client.Observe(func(client.Attempt) { repeatAndGrant() })))
	r.runSteps("expect_active beta")
}

func checkDeviceRemoval(t *testing.T, r *runner) {
	tablet, err := protocol.GenerateKey(protocol.P256)
	require.NoError(t, err)
	_, err = r.patient.LinkDevice(r.ctx, tablet.PublicKey())
	require.NoError(t, err)
	require.EqualValues(t, tablet.PublicKey(), r.getAudit().GetDevices()[0].GetPublicKey())
	request := r.newGrantRequest(r.known, "alpha")
	request.DeviceKeys = append(request.DeviceKeys, tablet.PublicKey())
	_, err = r.patient.Grant(r.ctx, request)
	require.NoError(t, err)
	grant := r.patient.ListMandates()[0].Grant
	earlier, err := protocol.RemoveValidity(grant).Marshal()
	require.NoError(t, err)
	require.True(t, r.keys.PatientKey.PublicKey().Verify(earlier, r.patient.GetState().Studies[0].Grant.GetEarlierFormatSignature()))

	r.runSteps("grant beta", "network offline")
	_, err = r.patient.RemoveDevice(r.ctx, tablet.PublicKey(), client.MaxAttempts(1))
	require.ErrorAs(t, err, new(*client.UnavailableError))
	r.runSteps("restart", "expect_training beta", "expect_active alpha beta", "network online")
	_, err = r.patient.Grant(r.ctx, request)
	require.ErrorContains(t, err, "has removed the device")
	r.runSteps("expect_active beta", "restart", "expect_training beta", "grant alpha", "expect_training alpha beta")
}
