package witness

import (
	"bytes"
	"log/slog"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestDamagedStoredHashIsNoFork(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(getDataPath(directory, ""), directoryMode))
	log, err := openRecordLog(directory)
	require.NoError(t, err)
	defer func() { require.NoError(t, log.closeFiles()) }()
	_, err = log.appendLeaves(logEnd{}, bytes.Fields([]byte("a b c d")))
	require.NoError(t, err)
	getTree := func(size int64) audit.Checkpoint {
		root, err := tlog.TreeHash(size, log)
		require.NoError(t, err)
		return audit.Checkpoint{Size: uint64(size), Root: root}
	}
	r := &replica{
		Config: Config{Directory: directory, Logger: slog.New(slog.DiscardHandler)}, settings: new(settings), store: &store{log: log}, list: new(protocol.WitnessList),
		state: protocol.WitnessCosigning, committed: getTree(4), changed: make(chan struct{}), stopFollowing: func() {},
	}
	peerTree := getTree(3)
	_, err = log.hashes.WriteAt([]byte("damage"), tlog.StoredHashIndex(0, 2)*tlog.HashSize)
	require.NoError(t, err)

	_, err = r.compareTree(peerTree, "witness-1", "")
	require.Equal(t, protocol.WitnessCosigning, r.state)
	require.ErrorIs(t, err, errHashesDamaged)

	isIncluded, err := r.compareTree(audit.Checkpoint{Size: 4}, "witness-1", "")
	require.NoError(t, err)
	require.False(t, isIncluded)
	require.Equal(t, protocol.WitnessHalted, r.state)
}
