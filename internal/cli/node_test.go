package cli

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/operator"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/raftlog"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica/storage"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
)

// The cluster version stays 1, because ledger-2 never runs.
func TestNodeRevocationThatTheClusterVersionRefusesRemovesNoMember(t *testing.T) {
	t.Parallel()
	cluster := nodetest.NewCluster(t, 3, 1)
	for _, config := range cluster.Ledgers[:2] {
		config.Logger = slog.New(slog.DiscardHandler)
		options := storage.Options{FS: vfs.Default, Directory: config.DataDirectory, Name: config.Name, SegmentBytes: 64 << 10, GetFileID: raftlog.GetSystemFileID}
		require.NoError(t, storage.BootstrapMember(options, config.ListLedgerMembers(), 1))
		runErr := make(chan error, 1)
		go func() { runErr <- server.RunNode(t.Context(), config) }()
		t.Cleanup(func() { require.NoError(t, <-runErr) })
	}
	cli := &remoteCLI{t, cluster.Directory, t.TempDir()}
	cli.requireFailure("upgrade every replica first", "node", "revoke", "ledger-2", "--yes")
	require.Len(t, decodeRemoteJSON[[]operator.MemberRecord](cli, "member", "list"), 3)
}
