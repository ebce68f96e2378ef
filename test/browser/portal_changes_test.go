package browser

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// restoreBackup replaces the cluster with one that is restored from the backup, and accepts grants.
func (e *exchange) restoreBackup(backupDirectory string) {
	require.NoError(e.T, e.StopNodes())
	e.startSuccessor(backupDirectory)
	clustertest.ReopenRestoredCluster(e.T, e.Directory)
}

// startSuccessor starts the result of "restore" with arguments.
func (e *exchange) startSuccessor(arguments ...string) {
	addresses := clustertest.ReserveAddresses(e.T, 3)
	directory := e.T.TempDir()
	e.runCommand(append([]string{"restore", "--cluster", directory, "--ledger-address", addresses[0], "--aggregator-address", addresses[1] + "," + addresses[2]}, arguments...)...)
	e.Cluster = clustertest.StartCluster(e.T, localcluster.Options{Directory: directory})
}

func TestPatientSignsAgainAfterAmendmentAndRestore(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		e := startExchange(t, 1)
		studyPath := e.createBeatStudy("heart", heartTitle, heartDescription, "USD", 5)
		portal := e.startPortal()
		invited := e.invitePatient()
		p, _ := e.enrollAndGrant(invited)

		// Terms that change while the patient reads are not the ones that get signed.
		p.pressButtons("#review-1")
		e.amendStudy(studyPath, "arrhythmia_research", "insurance_pricing")
		p.refreshUntil("#study-1", "Terms changed")
		p.pressButtons("#dialog-submit")
		p.waitForText("#status", "changed before your signature arrived")
		require.Len(t, e.getAudit(invited.PatientID).Mandates, 1)
		require.Regexp(t, "(?s)Terms changed: later rounds.*had begun before this change can still include you", p.getText("#study-1"))
		p.pressButtons("#review-1")
		p.waitForText("dialog", "Insurance pricing")
		p.pressButtons("#dialog-submit")
		p.waitForText("#study-1", "Taking part until")

		// The backup lacks the revocation, and has lower positions than the browser has seen.
		backupDirectory := filepath.Join(t.TempDir(), "backup")
		callLedger[any](e, "backup", backupDirectory)
		p.pressButtons("#revoke-1", "#dialog-submit")
		p.waitForText("#study-1", "Consent revoked")
		portal.stopProcess()
		e.restoreBackup(backupDirectory)
		e.startPortal()
		p.reloadPage()
		p.refreshUntil("#status", "restored from a backup")
		require.Contains(t, p.getText("#study-1"), "Consent revoked")
		require.Contains(t, p.getText("#history"), "restored from a backup")
		p.waitForText("#history", "You revoked consent")
		p.pressButtons("#review-1", "#dialog-submit")
		p.waitForText("#study-1", "Taking part until")
		require.Equal(t, "active", e.getAudit(invited.PatientID).Mandates[2].State)

		p.pressButtons("#remove-key", "#dialog-submit")
		p.waitForText("#enrollment", "Enroll in this browser")
		require.NotContains(t, p.getText("body"), heartTitle)
	})
}

func TestRestoreNoticeSaysWhatWasLost(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		e, backupDirectory := s.exchange, filepath.Join(t.TempDir(), "backup")
		earlierCode := s.saveRecoveryCode()
		callLedger[any](e, "backup", backupDirectory)
		e.createBeatStudy("later", "A later study", heartDescription, "USD", 5)
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		s.joinStudy(2)
		s.pressButtons("#create-recovery-code")
		laterCode := s.saveRecoveryCode()
		laterPatient := openPage(t, e.invitePatient().Link)
		laterPatient.pressButtons("#enroll")
		laterPatient.saveRecoveryCode()

		s.portal.stopProcess()
		e.restoreBackup(backupDirectory)
		e.createBeatStudy("other", "A study with a reused ID", heartDescription, "USD", 5)
		e.startPortal()
		s.refreshUntil("#status", "Nothing trains on your data")
		require.Regexp(t, "Lost: your consent for .?A later study", s.getText("#status"))
		// The page sends its own revocation again, so that is not lost.
		require.NotContains(t, s.getText("#status"), "Lost: the revocation")
		s.waitForText("#history", "You revoked consent")
		require.Len(t, e.getAudit(s.invited.PatientID).Revocations, 2)
		require.Contains(t, s.getText("#study-1"), "Consent revoked")
		s.checkLayoutInBothLanguages("restored")
		s.refreshUntil("#account", "Valid recovery codes: 2")
		for _, code := range []string{earlierCode, laterCode} {
			callLedger[any](e, "patient", "recover", filepath.Join(t.TempDir(), "patient.json"), code)
		}
		s.pressButtons("#dismiss-restore")
		s.waitUntil("!document.querySelector('#dismiss-restore')")
		require.Contains(t, s.getText("#study-1"), "Consent revoked")

		laterPatient.refreshUntil("#status", "a backup that is older than your key")
		require.NotContains(t, laterPatient.getText("body"), "Loading")
		invited := e.invitePatient()
		laterPatient.typeText("#code", invited.Code)
		laterPatient.pressButtons("#enroll")
		laterPatient.waitForText("#patient-id", invited.PatientID)
	})
}

func TestRevocationThatIsPendingDuringRestoreIsSaved(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s := startParticipation(t)
		second, backupDirectory := s.openSecondBrowser(), filepath.Join(t.TempDir(), "backup")
		callLedger[any](s.exchange, "backup", backupDirectory)
		s.portal.stopProcess()
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.waitForText("#status", "You asked to revoke")
		s.exchange.restoreBackup(backupDirectory)
		s.exchange.startPortal()
		s.waitForText("#status", "You revoked consent")
		for _, p := range []*page{s.page, second} {
			p.refreshUntil("#history", "You revoked consent")
			p.waitForText("#study-1", "Consent revoked")
		}
	})
}

func TestLostAccountClosureIsShownAsOne(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		s, backupDirectory := startParticipation(t), filepath.Join(t.TempDir(), "backup")
		callLedger[any](s.exchange, "backup", backupDirectory)
		callLedger[any](s.exchange, "patient", "close", s.invited.PatientID, "--yes")
		s.refreshUntil("#status", "Your account was closed")
		s.portal.stopProcess()
		s.exchange.restoreBackup(backupDirectory)
		s.exchange.startPortal()
		s.refreshUntil("#status", "Nothing trains on your data")
		require.Contains(t, s.getText("#status"), "Lost: the closing of your account")
	})
}
