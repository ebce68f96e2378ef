package browser

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The restore loses the device's revocation, and the device does not connect again.
func TestKnownBugPortalOffersToRenewAMandateThatAnOfflineDeviceRevoked(t *testing.T) {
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
	require.Equal(t, 1, p.countElements("#renew"), "if the portal now offers no renewal, update portal-renews-device-revoked-mandate.md")
}
