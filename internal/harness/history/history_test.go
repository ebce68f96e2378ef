package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAttemptsAreClassifiedByWhatTheClientReturns(t *testing.T) {
	reject := func(reason fedfencev1.RejectionReason) error {
		return fmt.Errorf("wrapped: %w", &client.RejectionError{Rejection: &fedfencev1.Rejection{Reason: reason}})
	}
	for err, expected := range map[error]Attempt{
		nil: {Outcome: Accepted},
		reject(fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT): {Outcome: Refused, Code: CodeGrantConflict},
		reject(fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND):      {Outcome: Refused, Code: CodeNotFound},
		&protocol.Refusal{Code: protocol.CodeCohortFull}:                   {Outcome: Refused, Code: "cohort_full"},
		&protocol.Refusal{Code: protocol.CodeStaleView}:                    {Outcome: Unavailable, Code: "stale_view"},
		connect.NewWireError(connect.CodeUnavailable, errors.New("")):      {Outcome: Unavailable, Code: "unavailable"},
		connect.NewWireError(connect.CodePermissionDenied, errors.New("")): {Outcome: Refused, Code: "permission_denied"},
		connect.NewError(connect.CodeUnavailable, io.EOF):                  {Outcome: NoAnswer},
		context.Canceled: {Outcome: Canceled},
	} {
		outcome, code := classifyError(err)
		require.Equal(t, expected, Attempt{Outcome: outcome, Code: code}, "%v", err)
	}
}

func TestAttemptKeepsItsWaitForAConnection(t *testing.T) {
	var request Request
	request.AppendAttempt(client.Attempt{StartTime: time.UnixMicro(1), SendTime: time.UnixMicro(2), ReplyTime: time.UnixMicro(3)},
		func(t time.Time) Time { return Time(t.UnixMicro()) })
	require.Equal(t, []Attempt{{Started: 1, Sent: 2, Received: 3, Outcome: Accepted}}, request.Attempts)
}

var sampleUpload = &Upload{Request: Request{Scheduled: 4, Attempts: []Attempt{{Server: "a", Started: 5, Sent: 6, Received: 7}}}, Study: 1, Values: []byte{1, 2}}

func readEvents(path string) (events []Event, err error) {
	h, err := OpenShards(path)
	if err != nil {
		return nil, err
	}
	err = h.ScanEvents(DeviceSection, func(_ *Shard, event Event) { events = append(events, event) })
	return events, err
}

// A damaged file must give an error or the original events, never other ones.
func FuzzOpen(f *testing.F) {
	path := filepath.Join(f.TempDir(), "history")
	recorder, err := CreateShard(path, Header{ShardCount: 1, LedgerCount: 1})
	require.NoError(f, err)
	recorder.RecordEvent(sampleUpload)
	require.NoError(f, recorder.Close())
	events, err := readEvents(path)
	require.NoError(f, err)
	require.Equal(f, []Event{sampleUpload}, events)
	data, err := os.ReadFile(path)
	require.NoError(f, err)
	f.Add(data)
	f.Add(data[:len(data)-1])
	f.Fuzz(func(t *testing.T, data []byte) {
		path := filepath.Join(t.TempDir(), "history")
		require.NoError(t, os.WriteFile(path, data, 0o600))
		if events, err := readEvents(path); err == nil && len(events) > 0 {
			require.Equal(t, []Event{sampleUpload}, events)
		}
	})
}

func FuzzDecodeEvents(f *testing.F) {
	f.Add([]byte{byte(sampleUpload.getKind()), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		if events, err := decodeEvents(data, FormatVersion); err == nil {
			require.LessOrEqual(t, len(events), len(data))
		}
	})
}
