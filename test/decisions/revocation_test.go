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
	runTest("patient", "empty_file_with_a_signed_write", checkEmptyFileWithSignedWrite)
	runTest("patient", "empty_file", checkEmptyFile)
	runTest("patient", "replaced_during_its_call", checkReplacementDuringCall)
	runTest("linked", "replaced_during_its_call", checkReplacementDuringCall)
	runTest("patient", "replaced_beside_a_held_lock", func(t *testing.T, r *runner) {
		r.runSteps("storage locked")
		checkReplacementDuringCall(t, r)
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
	// An earlier release resends the signed write, and leaves the file.
	r.runSteps("grant alpha")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	requireExpiry(1, 0)
	requireExpiry(-1, 0)
}

func checkEmptyFileWithSignedWrite(t *testing.T, r *runner) {
	r.runSteps("grant alpha", "network offline", "revoke alpha", "network online")
	require.NoError(t, os.Truncate(r.listRevocationFiles()[0], 0))
	r.runSteps("restart", "grant beta", "expect_training beta", "resend", "expect_active beta")
	require.Empty(t, r.listRevocationFiles())
}

func checkEmptyFile(t *testing.T, r *runner) {
	require.NoError(t, os.Mkdir(r.path+".revocations", 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(r.path+".revocations", protocol.NewID().String()+".json"), nil, 0o600))
	r.runSteps("grant alpha", "expect_active alpha")
	require.ErrorContains(t, r.runParticipant("alpha"), "may be an unsent revocation")
	r.runSteps("revoke all")
	require.Empty(t, r.listRevocationFiles())
}

func checkReplacementDuringCall(t *testing.T, r *runner) {
	r.runSteps("other_grant alpha", "network offline")
	retryingClient := r.client
	defer retryingClient.Close()
	replaceAndGrant := sync.OnceFunc(func() {
		r.startClient()
		r.runSteps("network online", "revoke all", "other_grant beta")
	})
	require.NoError(t, r.callRevoke(r.ctx, "all", client.Observe(func(client.Attempt) { replaceAndGrant() })))
	r.runSteps("expect_active beta")
}
