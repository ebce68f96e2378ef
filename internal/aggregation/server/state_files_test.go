package server

import (
	"log/slog"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSavedBookingsAreRestoredUnlessCorrupt(t *testing.T) {
	const studyID = 7
	config := &node.Config{DataDirectory: t.TempDir(), Cluster: new(protocol.Cluster), Logger: slog.New(slog.DiscardHandler)}
	startServer := func() (*server, []byte) {
		files, err := openStateFiles(config)
		require.NoError(t, err)
		s := &server{config: config, files: files, aggregator: round.New(round.Config{View: view.New()})}
		s.restoreState()
		records, _ := s.aggregator.GetSchedule(studyID).ReadChanges(schedule.Cursor{}, math.MaxInt)
		return s, records
	}
	var expected []byte
	for patient := uint32(2*savedChunkCount + 1); patient > 0; patient-- {
		expected = schedule.AppendRecord(expected, patient, schedule.Booking{TimeMs: int64(patient), Round: 3, Revision: 2, StandbyLead: 900})
	}
	s, _ := startServer()
	require.NoError(t, s.aggregator.GetSchedule(studyID).MergeRecords(expected, false))
	require.NoError(t, s.files.saveBookings(studyID, s.aggregator.GetSchedule(studyID)))
	_, restored := startServer()
	require.Equal(t, expected, restored)

	require.NoError(t, os.Truncate(s.files.getPath(bookingsFile, studyID), 5*schedule.RecordSize+4))
	_, restored = startServer()
	require.Empty(t, restored)
}
