package browser

import (
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/freeport"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

// restoreBackup stops the cluster, and starts one that is restored from the backup.
func (e *exchange) restoreBackup(backupDirectory string) {
	require.NoError(e.T, e.StopNodes())
	var ports freeport.Pool
	addresses := make([]string, 3)
	for index := range addresses {
		var err error
		addresses[index], err = ports.ReserveAddress()
		require.NoError(e.T, err)
	}
	directory := e.T.TempDir()
	e.runCommand("restore", backupDirectory, "--cluster", directory, "--ledger-address", addresses[0], "--aggregator-address", addresses[1]+","+addresses[2])
	ports.ReleaseAddresses()
	e.Cluster = clustertest.StartCluster(e.T, localcluster.Options{Directory: directory})
}

func TestPatientSignsAgainAfterAmendmentAndRestore(t *testing.T) {
	t.Parallel()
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
	require.Contains(t, p.getText("#study-1"), "Terms changed")
	p.pressButtons("#review-1")
	p.waitForText("dialog", "Insurance pricing")
	p.pressButtons("#dialog-submit")
	p.waitForText("#study-1", "Taking part until")

	p.pressButtons("#devices li button")
	p.waitForText("dialog", "This device still has your consent")
	p.pressButtons("#dialog-cancel")

	// The backup lacks the revocation, and has lower positions than the browser has seen.
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	callLedger[any](e, "backup", backupDirectory)
	p.pressButtons("#revoke-1", "#dialog-submit")
	p.waitForText("#study-1", "Consent revoked")
	portal.stopProcess()
	e.restoreBackup(backupDirectory)
	e.startPortal()
	p.runActions(chromedp.Reload())
	p.refreshUntil("#study-1", "Stopped after a system restore")
	require.Contains(t, p.getText("#history"), "restored from a backup")
	p.pressButtons("#review-1", "#dialog-submit")
	p.waitForText("#study-1", "Taking part until")
	require.Equal(t, "active", e.getAudit(invited.PatientID).Mandates[2].State)

	p.pressButtons("#remove-key", "#dialog-submit")
	p.waitForText("#enrollment", "Enroll in this browser")
	require.NotContains(t, p.getText("body"), heartTitle)
}
