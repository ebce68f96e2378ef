package browser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugPortalOffersToRenewAMandateThatTheDeviceHasRevoked(t *testing.T) {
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
	p.refreshUntil("#status", "restored")
	require.Equal(t, 1, p.countElements("#renew"), "if the offer is gone, update portal-renews-device-revoked-mandate.md")
}
