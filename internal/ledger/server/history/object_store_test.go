package history

import (
	"context"
	"crypto/sha256"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

func TestEachUploadMakesTheArchiveKeyCurrent(t *testing.T) {
	objects := new(objectstoretest.MemoryStore)
	var keyErr error
	store := rekeyingStore{objects, func(context.Context) error { return keyErr }}
	uploadText := func(text string) error {
		return store.WriteObject(t.Context(), sha256.Sum256([]byte(text)), func() ([]byte, error) { return []byte(text), nil })
	}
	require.NoError(t, uploadText("before a revocation"))
	keyErr = rpcerror.ErrNoMajority
	require.ErrorIs(t, uploadText("later"), rpcerror.ErrNoMajority)
	_, err := objects.ReadObject(t.Context(), sha256.Sum256([]byte("later")))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
