package acceptance

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A coordinator logs an abort before it commits it.
func TestAggregatorWithAFullLogPipeAbortsAndPublishesRounds(t *testing.T) {
	testprogram.RunInParallel(t)
	const name = "aggregator-0"
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	nodetest.StallFile(t, e.GetLogPath(name))
	descriptor, err := syscall.Open(e.GetLogPath(name), syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, syscall.Close(descriptor)) })
	for err == nil {
		_, err = syscall.Write(descriptor, []byte{0})
	}
	require.ErrorIs(t, err, syscall.EAGAIN)
	require.NoError(t, e.RestartNode(name))

	p := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	e.WaitUntil("the empty first round is aborted", func() bool {
		study, _ := e.Researcher.GetStudy(e.Context, e.study.GetId())
		return study.GetLastRound().GetNumber() > 1
	})
	require.EqualValues(t, 1, e.waitForVersion(e.contributeUpdateWithResends(p, name, 7)+1).GetContributorCount())
}
