package modelstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore/objectstoretest"
)

func TestModelIsDeletedOnlyAfterVerification(t *testing.T) {
	f, objects := newStudyFixture(t), &objectstoretest.MemoryStore{IsUnreachable: true}
	f.config.Objects = objects
	f.resetObjectProgress()
	f.publishModel([]byte("first"))
	f.publishModel([]byte("head"))
	require.NoError(t, f.RepairNewVersions(t.Context()))
	require.ErrorIs(t, f.UploadModels(t.Context()), objectstoretest.ErrUnreachable)
	f.requireFiles(string(initialModel), "first", "head")

	objects.IsUnreachable = false
	require.NoError(t, f.UploadModels(t.Context()))
	wiped := newFixture(t, f.ledger)
	wiped.config.Objects, wiped.peers = objects, []Peer{f.fetchModel}
	require.NoError(t, wiped.RepairHeadModels(t.Context()))
	require.EqualValues(t, 2, wiped.CountMissingModels())
	require.NoError(t, wiped.RepairNewVersions(t.Context()))
	for _, replica := range []*fixture{f, wiped} {
		model, _, err := replica.ReadModel(t.Context(), studyID, 1)
		require.NoError(t, err)
		require.Equal(t, "first", string(model))
		require.Zero(t, replica.CountMissingModels())
		replica.requireFiles("head")
	}

	objects.IsUnreachable = true
	_, _, err := f.ReadModel(t.Context(), studyID, 1)
	require.ErrorIs(t, err, objectstoretest.ErrUnreachable)

	// The fixture reopens without an object store.
	require.NoError(t, f.SaveProgress())
	f.crashAndReopen()
	require.EqualValues(t, 2, f.CountMissingModels())
}
