package acceptance

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRoundsOpenAfterAnAbortWhileOnlyTheLeaderIsAtItsReserve(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startOnSmallDisks(t, localcluster.Options{AggregatorCount: 1})
	e.addMember(protocol.Ed25519)
	e.resumeStudy()
	leader, _ := e.findRoles()
	var usage syscall.Statfs_t
	require.NoError(t, syscall.Statfs(e.GetDataDirectory(leader), &usage))
	const freeBytes = 28 << 20 // The reserve is 32 MiB.
	require.NoError(t, os.WriteFile(filepath.Join(e.GetDataDirectory(leader), "filler"), make([]byte, int64(usage.Bavail)*usage.Bsize-freeBytes), 0o600))
	getRoundNumber := func() uint64 {
		study, err := e.Researcher.GetStudy(e.Context, e.study.GetId())
		require.NoError(t, err)
		return study.GetLastRound().GetNumber()
	}
	// No device contributes, so each round aborts.
	firstNumber := getRoundNumber()
	e.WaitUntil("two more rounds open", func() bool { return getRoundNumber() >= firstNumber+2 })
}
