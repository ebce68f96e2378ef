package operations

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type restoreOutput struct {
	ID            string
	IsLogComplete bool `json:"log_complete"`
	KeepsMandates bool `json:"mandates_kept"`
	Reasons       []string
	Restored      map[string]any
}

func planAddressFlags(t *testing.T, ledgerCount, aggregatorCount int) (flags []string) {
	nodes, err := provision.PlanNodes(ledgerCount, aggregatorCount, clustertest.NewPortPool(t).ReserveAddress)
	require.NoError(t, err)
	for _, planned := range nodes {
		flags = append(flags, "--"+string(planned.Role)+"-address", strings.TrimSuffix(planned.Address+","+planned.PeerAddress, ","))
	}
	return flags
}

func (e *exchange) createBackup(directory string) (position uint64) {
	return clustertest.RequireJSON[struct{ Position uint64 }](e.T, e.Directory, "backup", directory).Position
}

// startRestoredCluster restores a backup with one aggregator, and starts the new cluster.
func startRestoredCluster(t *testing.T, backupDirectory string, ledgerCount int, arguments ...string) *exchange {
	directory := t.TempDir()
	clustertest.RequireJSON[any](t, directory, slices.Concat([]string{"restore", backupDirectory}, arguments, planAddressFlags(t, ledgerCount, 1))...)
	e := startExchange(t, localcluster.Options{Directory: directory})
	clustertest.ReopenRestoredCluster(t, directory)
	return e
}

func TestRestoreRevivesNoConsentAndPassesTheChecker(t *testing.T) {
	lost := startExchange(t, localcluster.Options{})
	lost.createStudy(lost.Researcher, "study")
	start, log, backupDirectory := history.ReadClock(), new(eventLog), filepath.Join(t.TempDir(), "backup")
	steady, changing, late := lost.enrollPatients(10), lost.enrollPatients(5), lost.enrollPatients(2)
	stopLoad := lost.startLoad(log, steady, changing)
	lost.waitForNewVersion()
	firstPosition := lost.createBackup(backupDirectory)
	lost.waitForNewVersion()
	position := lost.createBackup(backupDirectory)
	require.Greater(t, position, firstPosition)

	// The restore loses a revocation, a first grant and a version. One more grant is still on its way.
	revoker := steady[0]
	revokedMandate, _ := revoker.GetMandate(studyID)
	oldGrants := []*fedfencev1.SignedPayload{revoker.GetState().Studies[0].Grant, lost.changeConsent(log, late[0], false)}
	for _, p := range []*patient{late[1], steady[1]} {
		unsent, err := p.signGrant()
		require.NoError(t, err)
		oldGrants = append(oldGrants, unsent)
	}
	lost.changeConsent(log, revoker, true)
	lost.waitForNewVersion()
	stopLoad()
	backedUp := lost.exportRecords()[:position]
	require.NoError(t, lost.StopNodes())

	e := startRestoredCluster(t, backupDirectory, 3)
	records := e.exportRecords()
	require.True(t, slices.EqualFunc(backedUp, records[:position], func(a, b *fedfencev1.Record) bool { return proto.Equal(a, b) }))
	require.Equal(t, e.Description.ID[:], records[position].GetCommand().GetRestore().GetClusterId())
	outcomes, err := e.Public.WriteBatch(e.Context, oldGrants)
	require.NoError(t, err)
	for _, outcome := range outcomes {
		require.Contains(t, outcome.GetRejection().GetMessage(), "is signed for cluster "+lost.Description.ID.String())
	}
	e.WaitUntil("a check-in reaches an open round", func() bool {
		_, err = e.Public.NewDevice(revoker.key).CheckIn(e.Context, studyID, revokedMandate.Index)
		return err == nil || !strings.Contains(err.Error(), string(protocol.CodeRoundClosed))
	})
	require.ErrorContains(t, err, string(protocol.CodeNotCovered))
	_, err = e.newClient(provision.GetCredentialPath(lost.Directory, pki.RoleAuditor)).GetPatientAudit(e.Context, revoker.id, client.MaxAttempts(3))
	require.Error(t, err, "a credential of the lost cluster must be refused")

	// Half of the patients grant again, and their devices train.
	for _, p := range slices.Concat(steady, changing) {
		p.Patient = e.Public.NewPatient(p.id, p.key)
	}
	restoredLog := new(eventLog)
	stopLoad = e.startLoad(restoredLog, steady[5:], changing[3:])
	e.waitForNewVersion()
	e.waitForNewVersion()
	stopLoad()
	audit, err := revoker.GetAudit(e.Context)
	require.NoError(t, err)
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_SUSPENDED, audit.GetMandates()[0].GetState())
	require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE, audit.GetRevocations()[0].GetKind())
	for _, contribution := range audit.GetContributions() {
		require.LessOrEqual(t, contribution.GetPinnedPosition(), position)
	}
	require.Contains(t, audit.GetNotice(), "restored from a backup")

	require.Empty(t, e.checkHistory(start, append(removeLostEvents(log.events, backedUp), restoredLog.events...)).Violations)
	require.True(t, slices.ContainsFunc(e.checkHistory(start, append(log.events, restoredLog.events...)).Violations, func(v checker.Violation) bool {
		return v.Invariant == checker.WriteOrder
	}), "the checker must notice the acknowledged writes that the restore lost")

	// An empty replica of the restored cluster needs a snapshot, because no log has the restored entries.
	require.NoError(t, e.WipeNode("ledger-2"))
	require.NoError(t, e.RestartNode("ledger-2"))
	_, err = e.Auditor.GetModel(e.Context, studyID, 1, client.OnlyAt("ledger-2"))
	require.NoError(t, err)
}

// removeLostEvents keeps the writes that a backup holds, and the traffic of the rounds that ended in it.
func removeLostEvents(events []history.Event, backedUp []*fedfencev1.Record) []history.Event {
	var lastRound uint64
	for _, record := range backedUp {
		lastRound = max(lastRound, record.GetCommand().GetPublish().GetRound(), record.GetCommand().GetAbortRound().GetRound())
	}
	return slices.DeleteFunc(slices.Clone(events), func(event history.Event) bool {
		switch event := event.(type) {
		case *history.ConsentWrite:
			return event.Position > uint64(len(backedUp))
		case *history.CheckIn:
			return event.Round > lastRound
		case *history.Upload:
			return event.Round > lastRound
		}
		return false
	})
}

func TestIdentityFileGrantsAgainAfterEachRestore(t *testing.T) {
	testprogram.RunInParallel(t)
	original := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	original.createStudy(original.Researcher, "kept")
	identityPath, firstBackup, secondBackup := filepath.Join(t.TempDir(), "patient.json"), t.TempDir(), t.TempDir()
	runPatient := func(e *exchange, verb string, arguments ...string) {
		clustertest.RequireJSON[any](t, e.Directory, append([]string{"patient", verb, identityPath}, arguments...)...)
	}
	requireStates := func(e *exchange, expected ...string) {
		var states []string
		for _, mandate := range clustertest.RequireJSON[struct{ Mandates []struct{ State string } }](t, e.Directory, "patient", "audit", identityPath).Mandates {
			states = append(states, mandate.State)
		}
		require.Equal(t, expected, states)
	}
	runPatient(original, "enroll")
	runPatient(original, "grant", "kept", "--yes")
	clustertest.RequireJSON[any](t, original.Directory, "credential", "revoke", "registrar", "registrar", "--yes")
	original.Registrar = original.newClient(original.issueCredential(pki.RoleRegistrar, "clinic"))
	original.createBackup(firstBackup)
	// The identity file now remembers a study ID and positions that the restored ledger assigns again.
	original.createStudy(original.Researcher, "lost")
	original.enrollPatients(30)
	runPatient(original, "grant", "lost", "--yes")
	runPatient(original, "revoke", "--all")
	require.NoError(t, original.StopNodes())

	second := startRestoredCluster(t, firstBackup, 1)
	requireStates(second, "suspended")
	second.createStudy(second.Researcher, "new")
	runPatient(second, "grant", "new", "--yes")
	clustertest.RequireFailure(t, "Nothing was revoked", second.Directory, "patient", "revoke", identityPath, "lost")
	runPatient(second, "grant", "kept", "--yes")
	runPatient(second, "revoke", "kept")
	requireStates(second, "suspended", "active", "revoked")
	clustertest.RequireFailure(t, "is a backup of cluster "+original.Description.ID.String(), second.Directory, "backup", firstBackup)
	second.createBackup(secondBackup)
	require.NoError(t, second.StopNodes())

	third := startRestoredCluster(t, secondBackup, 1)
	require.NoError(t, third.TerminateNode("ledger-0"))
	require.NoError(t, third.RestartNode("ledger-0"))
	runPatient(third, "grant", "kept", "--yes")
	requireStates(third, "suspended", "suspended", "revoked", "active")
	exportPath := filepath.Join(t.TempDir(), "ledger.export")
	clustertest.RequireJSON[any](t, third.Directory, "ledger", "export", "--output", exportPath)
	clustertest.RequireJSON[any](t, third.Directory, "verify", exportPath)
	require.NoError(t, third.StopNodes())

	sibling := startRestoredCluster(t, secondBackup, 1, "--replaces", third.Description.ID.String())
	runPatient(sibling, "grant", "new", "--yes")
	requireStates(sibling, "suspended", "suspended", "revoked", "active")
}
