package retention

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuffersAreRetainedWithoutACopyUntilTheBudgetIsUsedUp(t *testing.T) {
	store, err := NewStore(7*BlockSize, t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	log, random := store.NewLog(), rand.NewChaCha8([32]byte{})
	receivePayload := func() (*Buffer, []byte) {
		buffer, payload := store.NewBuffer(), make([]byte, 2*BlockSize+7)
		_, _ = random.Read(payload)
		for part := range slices.Chunk(payload, BlockSize) {
			copy(buffer.AppendPart(len(part)), part)
		}
		require.Equal(t, payload, slices.Concat(buffer.GetParts()...))
		return buffer, payload
	}
	var entries []Entry
	var expected [][]byte
	for range 4 {
		usedBytes := store.GetUsedBytes()
		refused, _ := receivePayload()
		refused.ReleaseBlocks()
		require.Equal(t, usedBytes, store.GetUsedBytes())

		buffer, payload := receivePayload()
		entry, err := log.RetainBuffer(buffer)
		require.NoError(t, err)
		buffer.ReleaseBlocks()
		entries, expected = append(entries, entry), append(expected, payload)
	}
	for i, entry := range entries {
		parts, err := log.ReadEntry(entry)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected[i], bytes.Join(parts, nil)), "payload %d differs", i)
		require.Equal(t, i < 2, entry.parts != nil)
	}
	log.ReleaseBlocks()
	require.Zero(t, store.GetUsedBytes())
}

func TestEntryIsComparedWhateverItsParts(t *testing.T) {
	store, err := NewStore(0, t.TempDir())
	require.NoError(t, err)
	log, content := store.NewLog(), make([]byte, 3*BlockSize+5)
	defer log.ReleaseBlocks()
	entry, err := log.RetainBuffer(WrapBytes(content))
	require.NoError(t, err)
	for _, retained := range []Entry{entry, {parts: [][]byte{content[:BlockSize], content[BlockSize:]}}} {
		for _, test := range []struct {
			parts    [][]byte
			expected bool
		}{
			{[][]byte{content}, true},
			{[][]byte{content[:7], content[7:]}, true},
			{[][]byte{content[1:]}, false},
			{[][]byte{content, {0}}, false},
			{[][]byte{content[1:], {1}}, false},
		} {
			isEqual, err := log.IsEntryEqual(retained, WrapBytes(test.parts...))
			require.NoError(t, err)
			require.Equal(t, test.expected, isEqual)
		}
	}
}
