package acceptance

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAggregatorWithStalledFilesPublishesAndCanBeStopped(t *testing.T) {
	testprogram.RunInParallel(t)
	const name = "aggregator-0"
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	directories, err := filepath.Glob(filepath.Join(e.GetDataDirectory(name), "schedule-*"))
	require.NoError(t, err)
	require.Len(t, directories, 1)
	nodetest.StallFile(t, filepath.Join(directories[0], fmt.Sprintf("%d.quota", e.study.GetId())))
	nodetest.StallFile(t, filepath.Join(provision.GetNodePath(e.Directory, name), node.CredentialFileName))
	time.Sleep(node.CredentialCheckInterval)
	p := e.addMember(protocol.Ed25519)
	e.resumeStudy()
	require.EqualValues(t, 1, e.waitForVersion(e.contributeUpdateWithResends(p, name, 7)+1).GetContributorCount())
	require.NoError(t, e.TerminateNode(name))
}
