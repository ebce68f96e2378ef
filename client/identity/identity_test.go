package identity_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func lockFile(t *testing.T, path string) *identity.File {
	file, err := identity.Lock(t.Context(), path)
	require.NoError(t, err)
	t.Cleanup(file.Unlock)
	return file
}

func generateIdentity(t *testing.T, cluster protocol.ClusterID, algorithm protocol.Algorithm) *identity.Identity {
	generated, err := identity.Generate(cluster, protocol.NewID(), algorithm)
	require.NoError(t, err)
	return generated
}

func TestPatientStateIsSavedPrivatelyThroughASymbolicLink(t *testing.T) {
	cluster := nodetest.NewCluster(t, 1, 1).Description
	c, err := client.New(cluster, client.Options{})
	require.NoError(t, err)
	for _, algorithm := range []protocol.Algorithm{protocol.Ed25519, protocol.P256} {
		path, link := filepath.Join(t.TempDir(), "patient.json"), filepath.Join(t.TempDir(), "link.json")
		created, file := generateIdentity(t, cluster.ID, algorithm), lockFile(t, path)
		require.NoError(t, file.Save(created))
		_, _, err := file.OpenPatient(c)
		require.ErrorContains(t, err, "has not acknowledged")
		created.State.KeyGeneration = 1
		require.NoError(t, file.Save(created))
		file.Unlock()

		require.NoError(t, os.Symlink(path, link))
		_, patient, err := lockFile(t, link).OpenPatient(c)
		require.NoError(t, err)
		revocation, err := patient.SignRevocation(1)
		require.NoError(t, err)

		loaded, err := identity.Load(path)
		require.NoError(t, err)
		reopened, err := loaded.NewPatient(c)
		require.NoError(t, err)
		require.True(t, reopened.GetState().IsRevocationPending(1))
		require.Equal(t, created.DeviceKey.PublicKey(), loaded.DeviceKey.PublicKey())
		require.True(t, created.PatientKey.PublicKey().Verify(revocation.GetPayload(), revocation.GetSignature()))
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(0o600), info.Mode())
	}
}

func TestSaveReplacesNoOtherFile(t *testing.T) {
	identityPath, notesPath := filepath.Join(t.TempDir(), "patient.json"), filepath.Join(t.TempDir(), "notes.txt")
	first := lockFile(t, identityPath)
	require.NoError(t, first.Save(generateIdentity(t, protocol.ID{}, protocol.Ed25519)))
	first.Unlock()
	require.NoError(t, os.WriteFile(notesPath, []byte("notes"), 0o600))
	for _, path := range []string{identityPath, notesPath} {
		before, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Error(t, lockFile(t, path).Save(generateIdentity(t, protocol.ID{}, protocol.Ed25519)))
		after, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, before, after)
	}
}

func TestLockExcludesOtherHolders(t *testing.T) {
	path := filepath.Join(t.TempDir(), "patient.json")
	held := lockFile(t, path)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, err := identity.Lock(ctx, path)
	require.ErrorContains(t, err, "another process holds the lock")
	held.Unlock()
	lockFile(t, path)
}

func TestLoadNamesTheDefectAndNeverTheKey(t *testing.T) {
	path, created := filepath.Join(t.TempDir(), "patient.json"), generateIdentity(t, protocol.ID{}, protocol.Ed25519)
	require.NoError(t, lockFile(t, path).Save(created))
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for expected, content := range map[string]string{
		"format_version 3":     strings.Replace(string(data), `"format_version": 2`, `"format_version": 3`, 1),
		"unexpected end":       string(data[:len(data)/2]),
		`unknown field "stat"`: strings.Replace(string(data), `"state"`, `"stat"`, 1),
		"64 hexadecimal":       strings.Replace(string(data), "ed25519:", "", 1),
		"lacks patient_key":    `{"format_version": 1}`,
	} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := identity.Load(path)
		require.ErrorContains(t, err, expected)
		require.NotContains(t, err.Error(), fmt.Sprintf("%x", created.PatientKey.Seed()))
	}
}
