package replica

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestRecoveredPanicOfCoreStopsReplica(t *testing.T) {
	r, err := Start(Config{Name: "ledger-0", FS: vfs.NewMem(), Directory: "data", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	defer func() { require.NoError(t, r.Close()) }()
	require.Panics(t, func() { r.stepCore(func() { panic("violated invariant") }) })
	require.ErrorIs(t, r.GetError(), ErrClosed)
}
