package objectstore_test

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

func TestKnownBugObjectNameConfirmsAGuessOfItsContent(t *testing.T) {
	bucket, content := objectstoretest.StartMockBucket(t), []byte("a model that the provider can guess")
	store, err := loadStore(t, bucket.Settings, &fedfencev1.ArchiveKey{Key: make([]byte, 32)})
	require.NoError(t, err)
	hash := sha256.Sum256(content)
	require.NoError(t, store.WriteObject(t.Context(), hash, func() ([]byte, error) { return content, nil }))
	bucket.AccessObjects(func(objects map[string][]byte) {
		require.Len(t, objects, 1)
		for name, data := range objects {
			require.NotContains(t, string(data), string(content))
			require.Contains(t, name, fmt.Sprintf("%x", hash), "if names now depend on a key, update object-name-confirms-content.md")
		}
	})
}
