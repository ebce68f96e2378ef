package statemachine

import (
	"cmp"
	"context"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

// SalvageHistory gives the ledger what an earlier state of it has of the segments in lost: those that are complete
// there, and the rows of the others. Neither ledger may have another user, and earlier must then be discarded.
func (l *Ledger) SalvageHistory(ctx context.Context, earlier *Ledger, lost []segment.Reference) error {
	err := earlier.AwaitArchival(ctx)
	if err == nil {
		err = l.current.Load().db.CopyLostRows(earlier.current.Load().db)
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

// ArchiveCompleteSegments is AwaitArchival that also writes the segments that are not yet due. Only its segments may be read afterwards.
func (l *Ledger) ArchiveCompleteSegments(ctx context.Context) error {
	if err := l.AwaitArchival(ctx); err != nil {
		return err
	}
	return l.current.Load().db.ArchiveCompleteSegments(archive.Head{Position: l.GetState().Position, Studies: l.ListStudies()})
}

// DeleteModelReferences calls that method of the current database. The ledger must have no other user.
func (l *Ledger) DeleteModelReferences() error { return l.current.Load().db.DeleteModelReferences() }
