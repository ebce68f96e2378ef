package server

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

func TestContactAdvancesWithoutLedgerTimeAndARestartConfirmsNoSilence(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	config.DataDirectory, config.Logger = t.TempDir(), slog.New(slog.DiscardHandler)
	tracker, start := newContactTracker(config, view.New()), time.Now()
	tracker.recordAnswer(&fedfencev1.HeartbeatResponse{Position: 7, TimeMs: 1000}, start, start)
	tracker.runMeter.RecordSample(start.Add(5 * time.Second))
	tracker.recordAnswer(&fedfencev1.HeartbeatResponse{Position: 9, TimeMs: 1000}, start.Add(5*time.Second), start.Add(5*time.Second))
	require.NoError(t, config.SaveLedgerContact(tracker.getContact(start.Add(6*time.Second))))

	contact := newContactTracker(config, view.New()).getContact(start.Add(time.Hour))
	require.EqualValues(t, 9, contact.GetPosition())
	require.EqualValues(t, 6000, contact.GetTimeMs())
	require.EqualValues(t, 1000, contact.GetSilenceMs())
}

func TestAnswerThatWaitedDuringAPauseConfirmsNoSilence(t *testing.T) {
	config := nodetest.NewCluster(t, 1, 1).Aggregators[0]
	config.DataDirectory = t.TempDir()
	tracker, start := newContactTracker(config, view.New()), time.Now()
	tracker.runMeter.RecordSample(start)
	tracker.runMeter.RecordSample(start.Add(time.Hour))
	tracker.recordAnswer(&fedfencev1.HeartbeatResponse{Position: 7, TimeMs: 1000}, start, start.Add(time.Hour))
	require.Zero(t, tracker.getContact(start.Add(time.Hour+time.Second)).GetSilenceMs())
}
