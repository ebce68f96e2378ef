package server

import (
	"context"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/accesslog"
)

func TestStaffReadWaitsForItsSyncOrIsRefused(t *testing.T) {
	directory := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		log := &roleLog{Log: accesslog.New(directory, 1<<20)}
		defer func() { require.NoError(t, log.Close()) }()
		// An earlier fsync is in progress for syncDuration.
		const syncDuration = accessLogSyncTimeout + time.Second
		startTime := time.Now()
		go func() {
			assert.NoError(t, log.syncs.AwaitBarrier(t.Context(), 0, func() error {
				time.Sleep(time.Until(startTime.Add(syncDuration)))
				return nil
			}))
		}()
		synctest.Wait()
		require.NoError(t, log.AppendEntry(&fedfencev1.Access{Reader: "auditor"}))
		require.ErrorIs(t, log.commitEntries(t.Context()), context.DeadlineExceeded)
		require.NoFileExists(t, filepath.Join(directory, "v1-0000000001.jsonl"), "a write in the read's goroutine has no timeout")
		require.NoError(t, log.commitEntries(t.Context()))
		require.Equal(t, syncDuration, time.Since(startTime))
		synctest.Wait()
		require.NoError(t, log.commitEntries(t.Context()))
		require.FileExists(t, filepath.Join(directory, "v1-0000000001.jsonl"))
	})
}
