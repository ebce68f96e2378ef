package operations

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type rotationOutput struct {
	Generation   uint32
	PendingNodes []string `json:"pending_nodes"`
}

type verifyOutput struct {
	HasRetiredKey bool `json:"retired_key"`
	Receipt       struct{ Kind string }
}

func (e *exchange) revokeNode(name string) {
	clustertest.RequireJSON[rotationOutput](e.T, e.Directory, "node", "revoke", name, "--yes")
}

func (e *exchange) loadNode(name string) *node.Config {
	config, err := node.LoadConfig(provision.GetNodePath(e.Directory, name))
	require.NoError(e.T, err)
	return config
}

// saveOutput returns the file that a command wrote.
func (e *exchange) saveOutput(arguments ...string) string {
	path := filepath.Join(e.T.TempDir(), "output")
	clustertest.RequireOutput(e.T, e.Directory, append(arguments, "--output", path)...)
	return path
}

func (e *exchange) waitForRevocationCount(learner *client.Client, count int) {
	e.WaitUntil("the client learns of the revocations", func() bool {
		_, err := learner.GetClusterInfo(e.Context)
		return err == nil && len(learner.ListServers().Revocations) == count
	})
}

// startReplacement adds and starts a replica at a new address, and waits until it votes.
func (e *exchange) startReplacement() string {
	var ports freeport.Pool
	e.T.Cleanup(ports.ReleaseAddresses)
	planned, err := provision.PlanNode(pki.RoleLedger, ports.ReserveAddress)
	require.NoError(e.T, err)
	name, err := provision.AddNode(e.Directory, planned)
	require.NoError(e.T, err)
	startProcess(e.T, clustertest.NewCommand(e.T, e.Directory, "ledger", "--node", provision.GetNodePath(e.Directory, name)))
	clustertest.RequireOutput(e.T, e.Directory, "member", "add", name)
	type member struct{ Name, Role string }
	e.WaitUntil("the replacement votes", func() bool {
		members := clustertest.RequireJSON[[]member](e.T, e.Directory, "member", "list")
		return slices.Contains(members, member{name, "voter"}) || slices.Contains(members, member{name, "leader"})
	})
	return name
}

// The revoked processes keep running, so the checker must find them partitioned for good.
func TestRevocationOfEachKindOfNodeUnderLoadEndsNoMandate(t *testing.T) {
	e := startExchange(t, localcluster.Options{AggregatorCount: 3, GatewayCount: 1})
	e.createStudy(e.Researcher, "study")
	start, log, steady := history.ReadClock(), new(eventLog), e.enrollPatients(*deviceCount)
	stopLoad := e.startLoad(log, steady, e.enrollPatients(5))
	e.waitForNewVersion()
	leader, err := e.FindLeader(e.Context)
	require.NoError(t, err)
	coordinator := e.getStudy().GetCoordinator()
	for _, fault := range []*history.Fault{{Aggregators: []string{coordinator}}, {Ledgers: []string{"gateway-0"}}, {Ledgers: []string{leader}}} {
		fault.Action, fault.Start = history.ActionPartition, history.ReadClock()
		e.revokeNode(slices.Concat(fault.Aggregators, fault.Ledgers)[0])
		fault.Applied = history.ReadClock()
		log.addEvent(fault)
		e.waitForNewVersion()
	}
	require.NotEqual(t, coordinator, e.getStudy().GetCoordinator())
	replacement := e.startReplacement()
	e.waitForNewVersion()
	stopLoad()

	e.Description, err = protocol.LoadCluster(provision.GetClusterPath(e.Directory))
	require.NoError(t, err)
	e.Auditor = clustertest.NewRoleClient(t, e.Cluster, pki.RoleAuditor)
	require.Empty(t, e.checkHistory(start, log.events).Violations)
	for _, p := range steady {
		audit, err := p.GetAudit(e.Context)
		require.NoError(t, err)
		require.Equal(t, fedfencev1.Coverage_COVERAGE_COVERING, audit.GetMandates()[0].GetCoverage())
	}
	e.waitForRevocationCount(e.Public, 3)
	require.Len(t, clustertest.RequireJSON[[]any](t, e.Directory, "member", "list"), 3)
	require.Equal(t, uint32(2), e.loadNode(replacement).GetSecrets().Generation)
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"))
}

func TestPeersRefuseARevokedNodeAlsoOnOpenConnections(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	revoked, ledgerURL := e.loadNode("aggregator-1"), "https://"+e.Description.Ledgers[0].Address
	rounds := fedfencev1connect.NewRoundServiceClient(revoked.NewPeerClient(pki.RoleLedger), ledgerURL)
	peer := fedfencev1connect.NewAggregatorServiceClient(revoked.NewPeerClient(pki.RoleAggregator), "https://"+e.loadNode("aggregator-0").PeerAddress)
	callPeers := func() (ledgerErr, aggregatorErr error) {
		_, ledgerErr = rounds.Heartbeat(e.Context, new(fedfencev1.HeartbeatRequest))
		_, aggregatorErr = peer.GetProgress(e.Context, new(fedfencev1.GetProgressRequest))
		return ledgerErr, aggregatorErr
	}
	e.WaitUntil("both peers answer", func() bool { return errors.Join(callPeers()) == nil })
	stream, err := rounds.Follow(e.Context, new(fedfencev1.FollowRequest))
	require.NoError(t, err)
	defer stream.Close()
	require.True(t, stream.Receive())

	e.revokeNode("aggregator-1")
	require.NotContains(t, clustertest.RequireOutput(t, e.Directory, "status"), "aggregator-1")
	e.waitForMetric("aggregator-0", `fedfence_secret_generation\{role="aggregator"\} 1`)
	e.WaitUntil("the consent stream ends", func() bool { return !stream.Receive() })
	for range 2 {
		ledgerErr, aggregatorErr := callPeers()
		require.Error(t, ledgerErr)
		require.Error(t, aggregatorErr)
	}
}

func TestRevokedGatewayLosesItsRaftConnectionsAndCannotJoin(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, GatewayCount: 1})
	var raft *tls.Conn
	var err error
	e.WaitUntil("the replica accepts a Raft connection", func() bool {
		raft, err = e.loadNode("gateway-0").DialPeer(e.Context, pki.RoleLedger, e.Description.Ledgers[0].Address, replica.ALPN)
		return err == nil
	})
	defer raft.Close()
	// The kind of an envelope connection, and the length of an envelope whose bytes keep it from being idle.
	_, err = raft.Write(binary.AppendUvarint([]byte{1}, 1<<20))
	require.NoError(t, err)
	e.revokeNode("gateway-0")
	e.WaitUntil("the Raft connection ends", func() bool {
		_, err := raft.Write([]byte{0})
		return err != nil
	})
	e.waitForMetric("gateway-0", "fedfence_ledger_has_quorum 0")
	require.Len(t, clustertest.RequireJSON[[]any](t, e.Directory, "member", "list"), 1)
	require.NotEqual(t, e.loadNode("ledger-0").GetSecrets().Value, e.loadNode("gateway-0").GetSecrets().Value)
	require.Regexp(t, `gateway-0 +revoked`, clustertest.RequireOutput(t, e.Directory, "credential", "list"))
	clustertest.RequireFailure(t, "gateway-0 is revoked", e.Directory, "member", "add", "gateway-0", e.Description.Gateways[0].Address)
	clustertest.RequireFailure(t, "ledger-0 is the only ledger", e.Directory, "node", "revoke", "ledger-0", "--yes")
	clustertest.RequireFailure(t, `no certificate to a node "operator"`, e.Directory, "node", "revoke", "operator", "--yes")
}

func TestReceiptsVerifyAcrossRotationsWithEitherClusterFile(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	outdatedDirectory, retiredSigner := t.TempDir(), e.loadNode("ledger-0").GetSecrets().CheckpointSigner
	require.NoError(t, jsonfile.WriteValue(provision.GetClusterPath(outdatedDirectory), e.Description, 0o600))
	receipts := []string{e.saveOutput("model", "receipt", "study")}
	for range 2 {
		clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
		receipts = append(receipts, e.saveOutput("model", "receipt", "study"))
	}
	for generation, receipt := range receipts {
		require.Equal(t, generation < 2, clustertest.RequireJSON[verifyOutput](t, e.Directory, "verify", receipt).HasRetiredKey)
		clustertest.RequireOutput(t, outdatedDirectory, "verify", receipt)
		e.saveOutput("ledger", "checkpoint", "--since", receipt)
	}
	signed, err := audit.SignCheckpoint(retiredSigner, audit.Checkpoint{Size: uint64(len(e.exportRecords()) - 1)})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(receipts[0], signed, 0o600))
	clustertest.RequireFailure(t, "its key was retired", e.Directory, "verify", receipts[0])
}

func TestStatementMarksAnExportWithARetiredKey(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	export := e.saveOutput("ledger", "export")
	require.False(t, clustertest.RequireJSON[verifyOutput](t, e.Directory, "statement", "--export", export).HasRetiredKey)
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	require.True(t, clustertest.RequireJSON[verifyOutput](t, e.Directory, "statement", "--export", export).HasRetiredKey)
	_, stderr, err := clustertest.RunCommand(t, e.Directory, "statement", "--export", export)
	require.NoError(t, err)
	require.Contains(t, stderr, "retired, and possibly stolen")
}

func TestStoppedReplicaAdoptsTheSecretAndEarlierCodesEnd(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{AggregatorCount: 1})
	key := e.enrollPatients(1)[0].key.PublicKey()
	earlier, err := e.Registrar.IssueEnrollmentCode(e.Context, nil, time.Hour)
	require.NoError(t, err)
	stoppedDirectory := provision.GetNodePath(e.Directory, "ledger-2")
	ownSettings, err := node.LoadSettings(stoppedDirectory)
	require.NoError(t, errors.Join(err, e.TerminateNode("ledger-2")))

	output := clustertest.RequireJSON[rotationOutput](t, e.Directory, "node", "rotate-secret", "ledger", "--yes")
	require.Contains(t, output.PendingNodes, "ledger-2")
	// On a machine of its own, the command would not have reached the node's directory.
	require.NoError(t, errors.Join(node.SaveSettings(stoppedDirectory, ownSettings), e.RestartNode("ledger-2")))
	later, err := e.Registrar.IssueEnrollmentCode(e.Context, nil, time.Hour, client.OnlyAt("ledger-0"))
	require.NoError(t, err)
	_, err = e.Public.RedeemEnrollmentCode(e.Context, earlier.GetCode(), key, client.OnlyAt("ledger-2"))
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_CODE_CANCELLED), err)
	_, err = e.Public.RedeemEnrollmentCode(e.Context, "mistyped-"+later.GetCode(), key, client.OnlyAt("ledger-2"))
	require.True(t, client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE), err)
	_, err = e.Public.RedeemEnrollmentCode(e.Context, later.GetCode(), key, client.OnlyAt("ledger-2"))
	require.NoError(t, err)
}

func TestOperatorCredentialAloneRotatesNothing(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	rotation, err := provision.PrepareRotation(e.Directory, nil, pki.RoleLedger, "")
	require.NoError(t, err)
	rotation.Signed.Payload[len(rotation.Signed.Payload)-1]++
	_, err = clustertest.NewRoleClient(t, e.Cluster, pki.RoleOperator).RotateSecret(e.Context, rotation.Signed)
	require.ErrorContains(t, err, "not signed by the certificate authority")
}

func TestRestoreKeepsClosuresAndEndsNodeRevocations(t *testing.T) {
	testprogram.RunInParallel(t)
	lost := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	lost.createStudy(lost.Researcher, "study")
	patients, backupDirectory := lost.enrollPatients(2), filepath.Join(t.TempDir(), "backup")
	lost.createBackup(backupDirectory)
	lost.revokeNode("aggregator-0")
	clustertest.RequireOutput(t, lost.Directory, "node", "rotate-secret", "ledger", "--yes")
	clustertest.RequireOutput(t, lost.Directory, "patient", "close", patients[0].id.String(), "--yes")
	lost.createBackup(backupDirectory)
	clustertest.RequireOutput(t, lost.Directory, "backup", "verify", backupDirectory)
	require.NoError(t, lost.StopNodes())

	// The restored cluster's only aggregator has the revoked name.
	e := startRestoredCluster(t, backupDirectory, 1)
	require.Len(t, e.Description.Predecessors[0].RetiredCheckpointKeys, 1)
	for _, p := range patients {
		p.Patient = e.Public.NewPatient(p.id, p.key)
	}
	e.requireClosedAccount(patients[0])
	stopLoad := e.startLoad(new(eventLog), patients[1:], nil)
	e.waitForNewVersion()
	stopLoad()
	require.Equal(t, uint32(1), clustertest.RequireJSON[rotationOutput](t, e.Directory, "node", "rotate-secret", "ledger", "--yes").Generation)
	clustertest.RequireOutput(t, e.Directory, "verify", e.saveOutput("ledger", "export"))
}

func TestDeviceGetsANewTokenAfterARotation(t *testing.T) {
	testprogram.RunInParallel(t)
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	e.createStudy(e.Researcher, "study")
	p := e.enrollPatients(1)[0]
	e.changeConsent(new(eventLog), p, false)
	device := e.Public.NewDevice(p.key)
	getToken := func() (token protocol.MAC) {
		e.WaitUntil("a selection", func() bool {
			selection, err := device.CheckIn(e.Context, studyID, 0)
			if err == nil {
				token = selection.Token
			}
			return err == nil
		})
		return token
	}
	earlier := getToken()
	require.Equal(t, earlier, getToken())
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "aggregator", "--yes")
	e.WaitUntil("a new token", func() bool { return getToken() != earlier })
}
