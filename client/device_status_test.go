package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (m *mockExchange) recordStatuses(_ context.Context, request *fedfencev1.ReportDeviceStatusRequest) (*fedfencev1.ReportDeviceStatusResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, status := range request.GetStatuses() {
		m.statuses = append(m.statuses, status.GetState().String()[len("DEVICE_STATE_"):]+"/"+status.GetColumn())
	}
	return &fedfencev1.ReportDeviceStatusResponse{IsDeferred: m.defersStatuses}, nil
}

// collectReports moves the wall clock, runs a new process whose CheckStudy returns checkErr, and returns its reports.
func (p *testPhone) collectReports(clockStep time.Duration, checkErr error) (reported []string) {
	p.clockOffset += clockStep
	_, participant := p.startProcess(func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
		return client.Update{}, client.MarkAppTooOld(errors.New("a failure that the model may have caused"))
	})
	participant.CheckStudy = func(uint32, *protocol.Terms) error { return checkErr }
	_, err := participant.RunSession(p.t.Context())
	require.NoError(p.t, err)
	p.mock.runLocked(func() { reported, p.mock.statuses = p.mock.statuses, nil })
	return reported
}

func TestDeviceReportsItsStatusOnlyAfterAChange(t *testing.T) {
	t.Parallel()
	p, cause := newTestPhone(t), errors.New("cause")
	p.joinStudy(1)
	for _, step := range []struct {
		checkErr error
		expected string
	}{
		{&cells.MissingColumnError{Column: "qtc", Err: cause}, "DATA_MISSING/qtc"},
		{client.MarkAppTooOld(cause), "APP_TOO_OLD/"},
		{cause, "DATA_UNAVAILABLE/"},
		{nil, "READY/"},
	} {
		require.Equal(t, []string{step.expected}, p.collectReports(time.Hour, step.checkErr))
		require.Empty(t, p.collectReports(time.Hour, step.checkErr))
	}
	p.mock.runLocked(func() { require.NotEmpty(t, p.mock.uploads) })
}

func TestDeferredStatusIsResentWithGrowingDelays(t *testing.T) {
	t.Parallel()
	p, reportCount := newTestPhone(t), 0
	p.joinStudy(1)
	p.mock.runLocked(func() { p.mock.defersStatuses = true })
	for range 24 {
		reportCount += len(p.collectReports(time.Minute, nil))
	}
	require.InDelta(t, 9, reportCount, 1)
	p.mock.runLocked(func() { p.mock.defersStatuses = false })
	require.Equal(t, []string{"READY/"}, p.collectReports(time.Hour, nil))
	require.Empty(t, p.collectReports(time.Hour, nil))
}

func TestStatusIsReportedAgainToARestoredCluster(t *testing.T) {
	t.Parallel()
	p, cause := newTestPhone(t), errors.New("cause")
	p.joinStudy(1)
	require.Equal(t, []string{"DATA_UNAVAILABLE/"}, p.collectReports(time.Hour, cause))

	previous, restored := p.mock.cluster.ID, *p.mock.cluster
	restored.ID, restored.PreviousIDs, restored.LogComplete = protocol.NewID(), []protocol.ClusterID{previous}, true
	p.mock.cluster = &restored
	// The session that learns of a restore saves its state for the new cluster ID.
	paths := mustSucceed(filepath.Glob(filepath.Join(p.directory, "*.session")))
	require.Len(t, paths, 1)
	content := strings.Replace(string(mustSucceed(os.ReadFile(paths[0]))), previous.String()+"/", restored.ID.String()+"/", 1)
	require.NoError(t, os.WriteFile(paths[0], []byte(content), 0o600))

	require.Equal(t, []string{"DATA_UNAVAILABLE/"}, p.collectReports(time.Hour, cause))
	require.Empty(t, p.collectReports(time.Hour, cause))
}
