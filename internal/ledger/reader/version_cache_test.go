package reader

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestVersionCacheKeepsTheNewestVersionOfEachSlot(t *testing.T) {
	const slotCount = 4
	cache := versionCache[[2]uint64]{}
	isCached := func(studyID uint32, number uint64) bool {
		expected, wasRead := [2]uint64{uint64(studyID), number}, false
		actual, err := cache.getValue(studyID, number, slotCount, func() ([2]uint64, error) { wasRead = true; return expected, nil })
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		return !wasRead
	}
	_, err := cache.getValue(1, 1, slotCount, func() ([2]uint64, error) { return [2]uint64{}, io.EOF })
	require.ErrorIs(t, err, io.EOF)
	require.False(t, isCached(1, 1), "a failed read must not be cached")
	require.True(t, isCached(1, 1))
	require.False(t, isCached(2, 1))
	require.False(t, isCached(1, 1+slotCount))
	require.False(t, isCached(1, 1))
	require.True(t, isCached(1, 1+slotCount))
}

func TestVersionCacheHoldsABoundedNumberOfStudies(t *testing.T) {
	var cache versionCache[uint32]
	for studyID := range uint32(500) {
		value, err := cache.getValue(studyID, 1, 1, func() (uint32, error) { return studyID, nil })
		require.NoError(t, err)
		require.Equal(t, studyID, value)
	}
	studyCount := 0
	for range cache.slotsByStudy.Range {
		studyCount++
	}
	require.Equal(t, 96, studyCount)
}
