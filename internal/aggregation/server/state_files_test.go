package server

import (
	"context"
	"encoding/binary"
	"hash/crc32"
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
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func readRecords(bookings *schedule.Schedule) []byte {
	if patients := bookings.ListPatients(); !patients.IsEmpty() {
		return bookings.TakeRecords(patients, math.MaxInt)
	}
	return nil
}

func TestSavedBookingsAreRestoredUnlessCorrupt(t *testing.T) {
	const studyID = 7
	config := &node.Config{DataDirectory: t.TempDir(), Cluster: new(protocol.Cluster), Logger: slog.New(slog.DiscardHandler)}
	startServer := func() (*server, []byte) {
		files, err := openStateFiles(config)
		require.NoError(t, err)
		s := &server{config: config, files: files, aggregator: round.New(round.Config{View: view.New()})}
		s.restoreState()
		return s, readRecords(s.aggregator.GetSchedule(studyID))
	}
	var expected []byte
	for patient := range uint32(2*savedChunkCount + 1) {
		expected = schedule.AppendRecord(expected, patient, schedule.Booking{TimeMs: int64(patient), Round: 3, Revision: 2, TurnCount: 900})
	}
	s, _ := startServer()
	require.NoError(t, s.aggregator.GetSchedule(studyID).MergeRecords(expected, schedule.RecordSize, false))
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
		require.NoError(t, bookings.MergeRecords(schedule.AppendRecord(nil, 0, schedule.Booking{TimeMs: 5, Round: 1}), schedule.RecordSize, false))
		s.runBookingSaves(canceled)
		entries, err := os.ReadDir(files.directory)
		require.NoError(t, err)
		require.Len(t, entries, 2*expectedCount)
		require.Len(t, readRecords(bookings), expectedCount*schedule.RecordSize)
	}
}

func TestBookingsOfFormat1AreMigrated(t *testing.T) {
	config := &node.Config{DataDirectory: t.TempDir(), Cluster: new(protocol.Cluster)}
	files, err := openStateFiles(config)
	require.NoError(t, err)
	// Patient 9 has 4 selections, an appointment at time 5000 from round 3, and a standby lead of 900.
	record := []byte{0, 0, 0, 9, 0, 4, 0, 0, 0, 0, 0x13, 0x88, 0, 0, 0, 3, 2, 1, 3, 0x84}
	path := files.getPath(format1BookingsFile, 7)
	require.NoError(t, os.WriteFile(path, binary.BigEndian.AppendUint32(record, crc32.ChecksumIEEE(record)), 0o600))
	for range 2 {
		s := &server{config: config, files: files, aggregator: round.New(round.Config{View: view.New()})}
		s.restoreState()
		records := readRecords(s.aggregator.GetSchedule(7))
		require.Equal(t, schedule.AppendRecord(nil, 9, schedule.Booking{TimeMs: 5000, Round: 3, SelectionCount: 4, Revision: 2, Flags: 1}), records)
		require.NoError(t, files.saveBookings(7, s.aggregator.GetSchedule(7)))
		require.NoFileExists(t, path)
	}
}

func TestRetiredKeysSurviveARestart(t *testing.T) {
	config, files := nodetest.NewCluster(t, 1, 1).Aggregators[0], &stateFiles{directory: t.TempDir()}
	saved := round.RetiredKey{Key: [32]byte{7}, EndTimeMs: 1000}
	require.NoError(t, files.saveRetiredKeys([]round.RetiredKey{saved}))
	s := newServer(config, nil, files)
	s.restoreState()
	require.Contains(t, s.aggregator.RotateKeys([32]byte{1}, [32]byte{2}, 2000), saved)
}
