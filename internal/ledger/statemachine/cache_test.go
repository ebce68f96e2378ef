package statemachine

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"
)

func TestBlockCacheGrowsWithPatientsAndNotWithRecords(t *testing.T) {
	const rowBytes, rowCount = 4 << 10, 8 << 10
	g := newSmallStudy(t, 0)
	db := g.ledger.current.Load().db
	for position := range uint64(rowCount) {
		require.NoError(t, db.Set(roundEventTable.newKey().addUint64(position), g.drawBytes(rowBytes), pebble.NoSync))
	}
	for _, patientCount := range []int{0, 8000} {
		for range patientCount {
			g.addPatient()
		}
		_, err := g.ledger.FlushEntries(t.Context())
		require.NoError(t, err)
		// A compaction would evict the blocks of its inputs.
		require.NoError(t, g.ledger.current.Load().db.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
		require.NoError(t, g.ledger.Close())
		g.openLedger()
		db = g.ledger.current.Load().db
		require.NoError(t, scanPrefix(db, roundEventTable.newKey(), func(key, []byte) error { return nil }))
		require.InEpsilon(t, minBlockCacheBytes+blockCacheBytesPerPatient*patientCount, db.Metrics().BlockCache.Size, 0.25)
	}
}
