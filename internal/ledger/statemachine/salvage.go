package statemachine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// SalvageHistory gives the ledger what an earlier state of it has of the segments in lost: those that are complete
// there, and the rows of the others. Neither ledger may have another user, and earlier must then be discarded.
func (l *Ledger) SalvageHistory(ctx context.Context, earlier *Ledger, lost []segment.Reference) error {
	// The replay may archive rows of earlier, so they are copied before it too.
	err := l.copyLostRows(ctx, earlier)
	if err == nil {
		err = earlier.replayAvailableRecords(ctx, l)
	}
	if err == nil {
		err = l.copyLostRows(ctx, earlier)
	}
	if err == nil {
		err = earlier.ArchiveCompleteSegments(ctx)
	}
	for _, reference := range earlier.ListSegments() {
		if err == nil && slices.Contains(lost, reference) && earlier.segments.HasSegment(reference.Hash) {
			data, readErr := earlier.segments.ReadSegment(reference)
			err = cmp.Or(readErr, l.segments.WriteSegment(reference, data))
		}
	}
	return err
}

func (l *Ledger) copyLostRows(ctx context.Context, earlier *Ledger) error {
	if err := earlier.AwaitArchival(ctx); err != nil {
		return err
	}
	return l.current.Load().db.CopyLostRows(earlier.current.Load().db)
}

// replayAvailableRecords continues the ledger up to the first record that later has lost.
func (l *Ledger) replayAvailableRecords(ctx context.Context, later *Ledger) error {
	for maxBytes := 256 << 10; maxBytes > 0 && l.GetState().Position < later.GetState().Position; {
		records, err := later.ListRecords(l.GetState().Position, later.GetState().Position, maxBytes)
		if _, isMissing := errors.AsType[*segment.MissingError](err); isMissing {
			maxBytes /= 2
		} else if err := cmp.Or(err, context.Cause(ctx), l.ReplayRecords(records)); err != nil {
			return err
		}
	}
	return nil
}

// ArchiveCompleteSegments is AwaitArchival that also writes the segments that are not yet due. Only its segments may be read afterwards.
func (l *Ledger) ArchiveCompleteSegments(ctx context.Context) error {
	if err := l.AwaitArchival(ctx); err != nil {
		return err
	}
	return l.current.Load().db.ArchiveCompleteSegments(archive.Head{Position: l.GetState().Position, Studies: l.ListStudies()})
}

// DeleteModelReferences calls that method of the current database. The ledger must have no other user.
func (l *Ledger) DeleteModelReferences() error { return l.current.Load().db.DeleteModelReferences() }
