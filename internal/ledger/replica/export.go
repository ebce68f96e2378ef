package replica

import (
	"context"
	"io"
)

// ExportCheckpoint writes the live state for a backup.
func (r *Replica) ExportCheckpoint(ctx context.Context, writer io.Writer) error {
	return r.storage.ExportCheckpoint(ctx, writer)
}
