package browser

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func TestPatientHasNothingToDoAfterCompleteRestore(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		requireEngine(t)
		e := newExchange(t, clustertest.StartCluster(t, localcluster.Options{
			LedgerCount: 1, ConfigureDirectory: provision.ConfigureDefaultArchive, LedgerArguments: []string{"--archive-timeout=1h"},
		}))
		s := e.startParticipation()
		e.WaitUntil("the archive is attached", func() bool {
			return callLedger[object](e, "status")["log_archive"].(map[string]any)["state"] == "attached"
		})
		s.saveRecoveryCode()
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		s.joinStudy(1)
		s.pressButtons("#dismiss-0")
		s.portal.stopProcess()
		require.NoError(t, e.KillNode("ledger-0"))
		e.startSuccessor(filepath.Join(e.Directory, "archive.json"), "--confirm-complete")
		e.startPortal()

		evaluateScript[any](s.page, `new MutationObserver(() => { window.shownStatus ||= document.getElementById('status').textContent; })
			.observe(document.getElementById('status'), { childList: true })`)
		s.refreshState()
		s.waitUntil(importModule("store.js") + ".then(({ getState }) => getState().outbox[0].answer.clusterId === '" + e.Description.ID.String() + "')")
		s.refreshState()
		require.Empty(t, evaluateScript[string](s.page, "window.shownStatus ?? ''"))
		require.Contains(t, s.getText("#study-1"), "Taking part until")
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		require.Empty(t, s.listActiveDevices())
	})
}

func TestOneConfirmationRenewsTheChosenMandatesAfterRestore(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		e, studyPaths := s.exchange, map[string]string{}
		for index, name := range []string{"renewed", "deselected", "revoked", "amended", "replaced"} {
			studyPaths[name] = e.createBeatStudy(name, name, heartDescription, "USD", 5)
			s.refreshState()
			s.joinStudy(index + 2)
		}
		e.amendStudy(studyPaths["amended"], "arrhythmia_research", "insurance_pricing")
		backupDirectory, suspended := e.createBackup(), e.getAudit(s.invited.PatientID).Mandates
		s.pressButtons("#revoke-4", "#dialog-submit")
		s.waitForText("#study-4", "Consent revoked")
		s.pressButtons("#review-6", "#dialog-submit")
		s.waitForText("#status", "You gave consent")

		s.portal.stopProcess()
		require.NoError(t, e.StopNodes())
		e.startSuccessor(backupDirectory)
		e.startPortal()
		s.refreshUntil("#status", "Not possible yet")
		require.Zero(t, s.countElements("#renew"))
		clustertest.ReopenRestoredCluster(t, e.Directory)
		s.refreshUntil("#status", "Choose studies")
		s.checkLayoutInBothLanguages("restored-renewal", "#renew")
		s.pressButtons("#renew")
		require.Equal(t, []string{"1", "2", "3", "5"}, s.listValues("dialog input"))
		require.Equal(t, []string{"5"}, s.listValues("dialog input:disabled:not(:checked)"))
		require.Empty(t, s.listValues("dialog input:checked"), "a device may have revoked any of them in the lost part of the log")
		s.toggleCheckbox("1")
		s.toggleCheckbox("2")
		s.pressButtons("#dialog-submit")
		s.waitForText("#study-1", "Taking part until")
		s.waitForText("#study-2", "Taking part until")
		s.waitForText("#status", "did not revoke them here: 1")
		require.ElementsMatch(t, suspended[:2], e.getAudit(s.invited.PatientID).Mandates[len(suspended):])
	})
}

func TestDeviceResendsALostRevocationOfASuspendedMandate(t *testing.T) {
	t.Parallel()
	e := startExchange(t, 1)
	e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
	portal := e.startPortal()
	p, devicePath := e.enrollAndGrant(e.invitePatient())
	portal.stopProcess()
	backupDirectory := e.createBackup()
	callLedger[any](e, "device", "revoke", devicePath, "--all")
	e.restoreBackup(backupDirectory)
	e.startPortal()
	p.refreshUntil("#status", "Choose studies")

	e.startProcess("device", "run", devicePath, "--synthetic")
	p.refreshUntil("#study-1", "Consent revoked")
	require.Zero(t, p.countElements("#renew"))
	exportPath := filepath.Join(t.TempDir(), "ledger.export")
	e.runCommand("ledger", "export", "--output", exportPath)
	e.runCommand("verify", exportPath)
}
