package statemachine

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

func TestSalvageMakesAllHistoryOfAnEarlierStateReadable(t *testing.T) {
	// The first ends within the first segment of each kind. The second has every segment, but none is due yet.
	for position, isComplete := range map[uint64]bool{100: false, 2400: true} {
		m := newSpannedLedger(t)
		records, err := m.ledger.ListRecords(0, position, math.MaxInt)
		require.NoError(t, err)
		options := m.ledger.options
		options.FS = vfs.NewMem()
		earlier, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, earlier.ReplayRecords(records))
		headVersion := earlier.ListStudies()[0].HeadVersion
		readHistory := func() [][]byte {
			rows, err := m.ledger.ListLeaves(0, position, math.MaxInt)
			require.NoError(t, err)
			for number := uint64(1); number <= headVersion; number++ {
				version, err := m.ledger.GetVersion(1, number)
				require.NoError(t, err)
				rounds, err := m.ledger.ListRounds(1, number, 1)
				require.NoError(t, err)
				rows = append(rows, schema.AppendMessage(schema.AppendMessage(nil, version), rounds[0]))
			}
			return rows
		}
		m.migrateSpans(t)
		expected, lost := readHistory(), slices.Clone(m.ledger.ListSegments())
		reopenLedger := func() {
			_, err := m.ledger.FlushEntries(t.Context())
			require.NoError(t, err)
			require.NoError(t, m.ledger.Close())
			m.openLedger(t)
		}
		require.NoError(t, m.ledger.ArchiveModels(1, 1, new([auditindex.BlockSize][]byte), 1))
		require.NoError(t, m.fileSystem.RemoveAll("state/segments"))
		reopenLedger()

		require.NoError(t, m.ledger.SalvageHistory(t.Context(), earlier, lost))
		require.NoError(t, earlier.Close())
		require.NoError(t, m.ledger.DeleteModelReferences())
		reopenLedger()
		require.Equal(t, expected, readHistory())
		require.ElementsMatch(t, lost, m.ledger.ListAllSegments())
		for _, reference := range lost {
			require.Equal(t, isComplete, m.ledger.segments.HasSegment(reference.Hash))
		}
		if _, err := m.ledger.GetVersion(1, headVersion+1); !isComplete {
			require.ErrorAs(t, err, new(*segment.MissingError))
		}
	}
}
