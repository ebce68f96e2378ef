package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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
		require.ErrorIs(t, log.commitEntries(t.Context()), context.DeadlineExceeded)
		require.NoError(t, log.commitEntries(t.Context()))
		require.Equal(t, syncDuration, time.Since(startTime))
	})
}
