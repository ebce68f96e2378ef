package objectstore_test

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func loadStore(t *testing.T, settings objectstore.Settings) (objectstore.Store, error) {
	path := filepath.Join(t.TempDir(), "object-store.json")
	require.NoError(t, jsonfile.WriteValue(path, settings, 0o600))
	return objectstore.LoadStore(path, protocol.ClusterID{})
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"": "expected https", "http://store.invalid": "expected https", "https://127.0.0.1/bucket": "expected https", "https://127.0.0.1": "access_key_id",
	} {
		_, err := loadStore(t, objectstore.Settings{FormatVersion: 1, Endpoint: endpoint, Bucket: "history"})
		require.ErrorContains(t, err, expected)
	}
}

func TestCorruptObjectIsReplaced(t *testing.T) {
	settings, client := objectstoretest.StartSeaweedFS(t)
	store, err := loadStore(t, settings)
	require.NoError(t, err)
	expected := []byte("content")
	hash := sha256.Sum256(expected)
	for range 2 {
		_, err = store.ReadObject(t.Context(), hash)
		require.ErrorIs(t, err, fs.ErrNotExist)
		require.NoError(t, store.WriteObject(t.Context(), expected))
		actual, err := store.ReadObject(t.Context(), hash)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		_, err = client.PutObject(t.Context(), settings.Bucket, fmt.Sprintf("%032x/%x", 0, hash), strings.NewReader("corrupt"), 7, minio.PutObjectOptions{})
		require.NoError(t, err)
	}

	settings.SecretAccessKey = "wrong"
	store, err = loadStore(t, settings)
	require.NoError(t, err)
	_, err = store.ReadObject(t.Context(), hash)
	require.Error(t, err)
	require.NotErrorIs(t, err, fs.ErrNotExist)
}
