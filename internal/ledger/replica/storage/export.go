package storage

import (
	"context"
	"io"
)

// ExportCheckpoint calls that method of the ledger, with a directory that the next Open deletes after a crash.
func (s *Storage) ExportCheckpoint(ctx context.Context, writer io.Writer) error {
	return s.ledger.ExportCheckpoint(ctx, s.newTransferPath(), writer)
}
