package operations

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// waitForListedState returns once the ledger advertises minSequence and revocationCount.
func (e *exchange) waitForListedState(minSequence uint64, revocationCount int) {
	e.WaitUntil("the server list has the changes", func() bool {
		description, err := protocol.LoadCluster(provision.GetClusterPath(e.Directory))
		require.NoError(e.T, err)
		description.RevokedNodes = nil
		observer := clustertest.NewClient(e.T, description, client.Options{})
		defer observer.Close()
		_, err = observer.GetClusterInfo(e.Context)
		list := observer.ListServers()
		return err == nil && list.Sequence >= minSequence && len(list.Revocations) == revocationCount
	})
}

func TestClientThatMissedARotationLearnsOfANodeThatTheNewAuthorityRevoked(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	// The phone keeps a connection and a TLS session, so it reads a server list before it meets the new authority.
	phone := e.newClient("")
	_, err := phone.GetClusterInfo(e.Context)
	require.NoError(t, err)
	rotated := clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "rotate")
	e.revokeNode("aggregator-1")
	e.waitForListedState(rotated.Sequence, 1)
	for range 2 {
		_, err = phone.GetClusterInfo(e.Context)
		require.NoError(t, err)
	}
	require.Equal(t, rotated.Sequence, phone.Cluster().Sequence)
	require.Len(t, phone.ListServers().Revocations, 1)
}

func TestDeviceWithATicketFollowsTwoRotationsAndARevocation(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	e.createStudy(e.Researcher, "study")
	p := e.enrollPatients(1)[0]
	e.changeConsent(new(eventLog), p, false)
	phone := clustertest.NewClient(t, e.Description, client.Options{Connections: client.PerDevice})
	device := phone.NewDevice(p.key)
	contributeUpdate := func() bool {
		selection, err := device.CheckIn(e.Context, studyID, 0, client.OnlyAt("aggregator-0"))
		if err != nil {
			return false
		}
		upload := selection.NewUpload(1, make([]byte, 2*parameterCount))
		require.NoError(t, device.SignUpload(upload))
		return selection.Upload(e.Context, upload) == nil
	}
	e.WaitUntil("an upload before the rotations", contributeUpdate)
	e.revokeNode("aggregator-1")
	var retired authorityOutput
	for range 2 {
		clustertest.RequireOutput(t, e.Directory, "authority", "rotate")
		retired = clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "retire", "--yes")
	}
	e.WaitUntil("an upload under the latest statement", func() bool {
		hasStatement := phone.Cluster().Sequence == retired.Sequence
		return contributeUpdate() && hasStatement
	})
	require.Contains(t, phone.Cluster().RevokedNodes, "aggregator-1")
}

func TestRotationThatWasKilledBeforeItsCommitCanBeRepeatedAfterARenewal(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	root, err := pki.LoadRoot(provision.GetRootPath(e.Directory))
	require.NoError(t, err)
	// These are the files of a command that was killed between its statement and its cluster file.
	uncommitted := *e.Description
	statement, err := root.SignStatement(&uncommitted)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(e.Directory, node.StatementFileName), protocol.EncodeStatements(statement), 0o600))

	clustertest.RequireOutput(t, e.Directory, "credential", "renew", filepath.Join(provision.GetNodePath(e.Directory, "aggregator-0"), node.CredentialFileName))
	require.NoError(t, e.RestartNode("aggregator-0"))
	e.WaitUntil("the aggregator serves its port", func() bool {
		_, err := node.ExchangeStatement(e.Context, e.Description.Aggregators[0].Address, nil)
		return err == nil
	})
	require.Empty(t, clustertest.RequireJSON[authorityOutput](t, e.Directory, "authority", "rotate").PendingNodes)
}
