package objectstore_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func loadStore(t *testing.T, settings objectstore.Settings, keys ...*fedfencev1.ArchiveKey) (objectstore.Store, error) {
	path := filepath.Join(t.TempDir(), "object-store.json")
	require.NoError(t, jsonfile.WriteValue(path, settings, 0o600))
	return objectstore.LoadStore(path, protocol.ClusterID{}, func() []*fedfencev1.ArchiveKey { return keys })
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	for endpoint, expected := range map[string]string{
		"": "expected https", "http://store.invalid": "expected https", "https://127.0.0.1/bucket": "expected https", "https://127.0.0.1": "access_key_id",
	} {
		_, err := loadStore(t, objectstore.Settings{FormatVersion: 1, Endpoint: endpoint, Bucket: "history"})
		require.ErrorContains(t, err, expected)
	}
}

func TestObjectsAreEncryptedVerifiedAndReplaced(t *testing.T) {
	testprogram.SkipIfShort(t)
	bucket := objectstoretest.StartSeaweedFS(t)
	oldKey, newKey := &fedfencev1.ArchiveKey{Key: make([]byte, 32)}, &fedfencev1.ArchiveKey{Key: bytes.Repeat([]byte{1}, 32)}
	openStore := func(keys ...*fedfencev1.ArchiveKey) objectstore.Store {
		store, err := loadStore(t, bucket.Settings, keys...)
		require.NoError(t, err)
		return store
	}
	store, expected := openStore(oldKey), bytes.Repeat([]byte("patient "), 1000)
	hash, readContent := sha256.Sum256(expected), func() ([]byte, error) { return expected, nil }
	name := fmt.Sprintf("%032x/%x", 0, hash)
	requireContent := func(store objectstore.Store, expectedErr error) {
		t.Helper()
		actual, err := store.ReadObject(t.Context(), hash)
		if require.ErrorIs(t, err, expectedErr); err == nil {
			require.Equal(t, expected, actual)
		}
		_, err = store.CheckObject(t.Context(), hash, objectstore.FullReadInterval)
		require.ErrorIs(t, err, expectedErr)
	}
	for _, test := range []struct {
		changeBucket func()
		expectedErr  error
	}{
		{func() {}, fs.ErrNotExist},
		{func() { bucket.PutObject(name, nil) }, fs.ErrNotExist},
		{func() { bucket.PutObject(name, bucket.ReadObjects()[name][:1000]) }, fs.ErrNotExist},
		{func() { bucket.PutObject(name, expected) }, nil},
		{func() { bucket.DeleteObject(name); bucket.DeniesListing.Store(true) }, fs.ErrNotExist},
	} {
		test.changeBucket()
		requireContent(store, test.expectedErr)
		require.NoError(t, store.WriteObject(t.Context(), hash, readContent))
		requireContent(store, nil)
		require.NotContains(t, string(bucket.ReadObjects()[name]), "patient")
	}
	requireContent(openStore(oldKey, newKey), nil)
	requireContent(openStore(newKey), fs.ErrNotExist)

	bucket.DownloadedBytes.Store(0)
	isEncrypted, err := store.CheckObject(t.Context(), hash, 0)
	require.NoError(t, err)
	require.True(t, isEncrypted)
	require.EqualValues(t, len("fedfence/object/1\n"), bucket.DownloadedBytes.Load())

	bucket.ErrorCodes.Store(name, "InvalidObjectState")
	requireContent(store, objectstore.ErrArchived)
	require.ErrorIs(t, store.WriteObject(t.Context(), hash, readContent), objectstore.ErrArchived)

	// No answer about the endpoint, the bucket, a permission or the secret passes for a lost object.
	requireNoLoss := func() {
		_, err := openStore(oldKey).ReadObject(t.Context(), hash)
		require.Error(t, err)
		require.NotErrorIs(t, err, fs.ErrNotExist)
	}
	bucket.ProxyStatus.Store(http.StatusNotFound)
	requireNoLoss()
	requireContent(store, objectstore.ErrUnreachable)
	bucket.ProxyStatus.Store(0)
	bucket.ErrorCodes.Store(name, "NoSuchBucket")
	requireNoLoss()
	bucket.ErrorCodes.Store(name, "AccessDenied")
	bucket.ErrorCodes.Store(fmt.Sprintf("%032x/permission-probe", 0), "AccessDenied")
	requireNoLoss()
	bucket.ErrorCodes.Clear()
	bucket.Settings.SecretAccessKey = "wrong"
	requireNoLoss()
}
