package archiving

import (
	"context"
	"errors"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
)

// ReportArchiveEnd gives a replica that has just started the archive's last position, which may reveal a rollback.
// It repeats a failed listing until the replica serves.
func (a *Archiver) ReportArchiveEnd(ctx context.Context) {
	for delay := minRetryDelay; a.archive != nil && !a.config.Replica.IsServing(); delay = min(2*delay, maxRetryDelay) {
		listContext, cancel := context.WithTimeout(ctx, requestTimeout)
		position, err := a.archive.FindLastPosition(listContext, a.ledger.GetState().Position)
		if cancel(); err == nil || errors.Is(err, logarchive.ErrAbsent) {
			a.config.Replica.ObserveArchiveEnd(position)
			return
		}
		if timeutil.Sleep(ctx, delay) != nil {
			return
		}
	}
}
