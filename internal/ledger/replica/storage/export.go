package storage

import (
	"context"
	"errors"
	"io"

	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// ExportCheckpoint calls that method of the ledger, with a directory that the next Open deletes after a crash.
func (s *Storage) ExportCheckpoint(ctx context.Context, writer io.Writer) error {
	err := s.ledger.ExportCheckpoint(ctx, s.newTransferPath(), writer)
	if errors.Is(err, statemachine.ErrCorrupt) { // An I/O error can be that of writer.
		s.noteSnapshotError(err)
	}
	return err
}
