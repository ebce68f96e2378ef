package server

import (
	"context"
	"log/slog"
	"math"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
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

func TestClosedStudyLosesItsBookingsAndFilesAfterItsLastRound(t *testing.T) {
	config := &node.Config{DataDirectory: t.TempDir(), Cluster: new(protocol.Cluster), Logger: slog.New(slog.DiscardHandler)}
	files, err := openStateFiles(config)
	require.NoError(t, err)
	s := &server{config: config, files: files, view: view.New()}
	s.environment = &environment{server: s}
	s.aggregator = round.New(round.Config{View: s.view, Environment: s.environment})
	require.NoError(t, files.saveQuota(1, savedQuota{round: 1}))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	for expectedCount, state := range slices.Backward([]fedfencev1.RoundState{
		fedfencev1.RoundState_ROUND_STATE_PUBLISHED, fedfencev1.RoundState_ROUND_STATE_OPEN,
	}) {
		require.NoError(t, s.view.ApplyMessage(&fedfencev1.FollowResponse{Position: new(uint64(9)), Studies: []*fedfencev1.Study{{
			Id: 1, State: fedfencev1.StudyState_STUDY_STATE_CLOSED,
			Config: &fedfencev1.RoundConfig{DurationMs: 1000}, LastRound: &fedfencev1.Round{Number: 1, State: state},
		}}}))
		bookings := s.aggregator.GetSchedule(1)
		require.NoError(t, bookings.MergeRecords(schedule.AppendRecord(nil, 0, schedule.Booking{TimeMs: 5}), false))
		s.runBookingSaves(canceled)
		entries, err := os.ReadDir(files.directory)
		require.NoError(t, err)
		require.Len(t, entries, 2*expectedCount)
		require.Equal(t, expectedCount, bookings.CountChanges(schedule.Cursor{}))
	}
}
