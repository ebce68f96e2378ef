package acceptance

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// TerminateNode fails unless the process exits within 10 s.
func TestEveryAggregatorIsTerminatedInTurnWithinOneRound(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 3})
	names, patients := e.ListNodes(pki.RoleAggregator), e.startContendedStudy(3, 3, 25*time.Second)
	for i, name := range names {
		e.contributeUpdate(patients[i], name, 7)
	}
	for _, name := range names {
		require.NoError(t, e.TerminateNode(name))
		require.NoError(t, e.RestartNode(name))
		require.NoError(t, e.WaitUntilReady(e.Context))
	}
	study, err := e.Public.GetStudy(e.Context, e.study.GetId())
	require.NoError(t, err)
	require.Zero(t, study.GetHeadVersion(), "the round must outlast the restarts")
	require.EqualValues(t, 3, e.waitForVersion(1).GetContributorCount())
}

func TestRestartedSoleAggregatorCountsTheUpdatesThatItLost(t *testing.T) {
	testprogram.RunInParallel(t)
	const name = "aggregator-0"
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	patients := e.startContendedStudy(2, 2, 12*time.Second)
	e.contributeUpdate(patients[0], name, 7)
	e.WaitUntil("the tally is saved", func() bool {
		paths, _ := filepath.Glob(filepath.Join(e.GetDataDirectory(name), "*", "tallies"))
		if len(paths) == 0 {
			return false
		}
		data, _ := os.ReadFile(paths[0])
		expected := new(roundcount.Journal)
		for _, set := range []roundcount.Set{roundcount.Selected, roundcount.Accepted, roundcount.AcceptedAlone} {
			expected.AddMandate(set, patients[0].mandate)
		}
		return bytes.Contains(data, expected.GetEntries(0))
	})
	require.NoError(t, e.RestartNode(name))
	require.NoError(t, e.WaitUntilReady(e.Context))
	e.contributeUpdate(patients[1], name, 7)
	require.EqualValues(t, 1, e.waitForVersion(1).GetContributorCount())
	rounds, err := e.Researcher.ListRounds(e.Context, e.study.GetId(), 1)
	require.NoError(t, err)
	counts := rounds[0].GetCounts()
	require.Equal(t, []uint32{2, 2, 1, 2}, []uint32{counts.GetSelected(), counts.GetAccepted(), counts.GetLost(), counts.GetAcceptedAlone()})
	e.WaitUntil("the metric has the loss", func() bool {
		return strings.Contains(clustertest.ReadMetrics(t, e.Cluster, name), "fedfence_aggregator_lost_updates_total 1\n")
	})
}
