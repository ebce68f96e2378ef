package operations

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestKnownBugRestoreDiscardsAServedSuccessorWhoseArchiveIsAnEmptyMountPoint(t *testing.T) {
	lost, directory, successorArchive := startArchivedExchange(t, 1), t.TempDir(), t.TempDir()
	lost.destroyLedgers()
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--archive", successorArchive, "--confirm-incomplete")...)...)
	first := archivedExchange{exchange: startExchange(t, localcluster.Options{Directory: directory, LedgerArguments: longArchiveTimeout})}
	first.waitForAttachment()
	first.enrollPatients(1)
	require.NoError(t, first.StopNodes())
	require.NoError(t, os.Rename(successorArchive, filepath.Join(t.TempDir(), "unmounted")))
	require.NoError(t, os.Mkdir(successorArchive, 0o700))

	arguments := lost.listRestoreArguments(append(planAddressFlags(t, 1, 1),
		"--cluster-id", lost.Description.ID.String(), "--discard", first.Description.ID.String(), "--confirm-complete")...)
	output, err := clustertest.NewCommand(t, t.TempDir(), arguments...).CombinedOutput()
	require.NoError(t, err, "if the restore is no longer complete, update discard-ignores-served-successor.md: %s", output)
	require.Contains(t, string(output), "Restored the log as complete")
}

func TestKnownBugSecondRestoreDoesNotFenceASuccessorThatChangedItsArchive(t *testing.T) {
	lost, directory := startArchivedExchange(t, 1), t.TempDir()
	lost.destroyLedgers()
	lost.killNodes(pki.RoleAggregator)
	clustertest.RequireOutput(t, directory, lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--archive", t.TempDir(), "--confirm-incomplete")...)...)
	clustertest.RequireOutput(t, directory, "archive", "configure", "--archive", t.TempDir())
	options := localcluster.Options{Directory: directory, LedgerArguments: longArchiveTimeout}
	first := archivedExchange{exchange: startExchange(t, options)}
	first.waitForAttachment()
	require.NoError(t, first.StopNodes())
	clustertest.RequireOutput(t, t.TempDir(), lost.listRestoreArguments(append(planAddressFlags(t, 1, 1), "--cluster-id", lost.Description.ID.String(), "--confirm-incomplete")...)...)

	t.Log("if the first successor now refuses to start, update replaced-successor-is-not-fenced.md")
	startExchange(t, options).enrollPatients(1)
}

func TestKnownBugAggregatorWithASlowClockAcceptsAnExpiredPeer(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	slow, correct := e.Description.Aggregators[0], e.Description.Aggregators[1]
	require.NoError(t, e.KillNode(slow.Name))
	require.NoError(t, e.RestartWithClockOffset(slow.Name, -time.Hour))
	require.NoError(t, e.WaitUntilReady(e.Context, slow.Name))
	authority, err := pki.LoadAuthority(provision.GetAuthorityPath(e.Directory))
	require.NoError(t, err)
	_, identity, err := pki.LoadCredential(filepath.Join(provision.GetNodePath(e.Directory, correct.Name), node.CredentialFileName))
	require.NoError(t, err)
	var encoded []byte
	e.WaitUntil("a credential is issued before its expiry", func() bool {
		encoded, err = authority.IssueCredential(identity, time.Now().Add(time.Second))
		return err == nil
	})
	credential, err := tls.X509KeyPair(encoded, encoded)
	require.NoError(t, err)
	e.WaitUntil("the credential has expired", func() bool { return time.Since(credential.Leaf.NotAfter) > time.Second })
	roots, err := e.Description.NewCertPool()
	require.NoError(t, err)

	// A TLS 1.3 client learns of a refused certificate from its first read.
	readFromPeer := func(name string, timeout time.Duration) error {
		settings, err := node.LoadConfig(provision.GetNodePath(e.Directory, name))
		require.NoError(t, err)
		conn, err := tls.Dial("tcp", settings.PeerAddress, &tls.Config{
			MinVersion: tls.VersionTLS13, RootCAs: roots, ServerName: pki.RoleAggregator.GetServerName(),
			Certificates: []tls.Certificate{credential}, NextProtos: []string{mirror.Protocol, protocol.CredentialALPN},
		})
		require.NoError(t, err)
		defer conn.Close()
		require.NoError(t, conn.SetReadDeadline(time.Now().Add(timeout)))
		_, err = conn.Read(make([]byte, 1))
		return err
	}
	require.ErrorContains(t, readFromPeer(correct.Name, time.Minute), "expired certificate")
	require.NotContains(t, fmt.Sprint(readFromPeer(slow.Name, time.Second)), "certificate", "if it is now refused, update slow-clock-replica-serves-expired-credential.md")
}

func TestKnownBugVerificationWithoutTheRootMissesADeletedModelBesideSurplusObjects(t *testing.T) {
	testprogram.RunInParallel(t)
	e, directory := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	e.createStudy(e.Researcher, "study")
	e.createBackup(directory)
	// Two objects, as from an interrupted run, replace the only model.
	modelPath := findFile(t, directory, "*/models/*/*")
	prefix := modelPath[:len(modelPath)-8]
	require.NoError(t, errors.Join(os.Link(modelPath, prefix+"00000000"), os.Rename(modelPath, prefix+"11111111")))
	clustertest.RequireFailure(t, "", e.Directory, "backup", "verify", directory, "--root", provision.GetRootPath(e.Directory))
	t.Log("if the verification now fails, update backup-succeeds-with-corrupt-files.md")
	clustertest.RequireOutput(t, e.Directory, "backup", "verify", directory)
}
