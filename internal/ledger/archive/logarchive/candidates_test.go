package logarchive

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

func TestCandidateIsReadableOnlyThroughItsReference(t *testing.T) {
	f, model := newFixture(t, objectstore.NewDirectory(t.TempDir())), []byte("weights of a candidate")
	candidate, hash := NewCandidate(model), sha256.Sum256(model)
	require.NoError(t, f.writer.WriteCandidate(t.Context(), candidate, model))
	_, err := f.reader.ReadModel(t.Context(), hash)
	require.ErrorIs(t, err, ErrAbsent)
	_, err = f.reader.ReadObject(t.Context(), candidate.name)
	require.ErrorIs(t, err, ErrDamaged, "the archive's private key must not decrypt a candidate")
	content, err := f.reader.getContent(t.Context(), candidate.name)
	require.NoError(t, err)
	require.NotContains(t, string(content), string(model))

	require.NoError(t, f.writer.CommitCandidate(t.Context(), candidate))
	actual, err := f.reader.ReadModel(t.Context(), hash)
	require.NoError(t, err)
	require.Equal(t, model, actual)
	require.NoError(t, f.writer.CheckModel(t.Context(), hash))

	require.NoError(t, f.writer.putContent(t.Context(), candidate.name, append(content, 0)))
	_, err = f.reader.ReadModel(t.Context(), hash)
	require.ErrorIs(t, err, ErrDamaged)
	require.NoError(t, f.writer.DeleteCandidate(t.Context(), candidate))
	require.ErrorIs(t, f.writer.CheckModel(t.Context(), hash), ErrAbsent)
	require.NoError(t, f.writer.WriteModel(t.Context(), model))
	require.NoError(t, f.writer.CheckModel(t.Context(), hash))
}
