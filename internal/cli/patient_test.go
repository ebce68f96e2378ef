package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
)

func TestPatientCommands(t *testing.T) {
	t.Parallel()
	cli, _ := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", cli.writeStudy("Your device fits a line to your doses and responses.", `"Trains\u202e locally."`))
	phone, replacement := cli.getPath("phone.json"), cli.getPath("replacement.json")
	id := decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "enroll", phone, "--algorithm=p256").PatientID.String()
	cli.requireFailure("never overwritten", "patient", "enroll", phone)
	cli.requireFailure("never overwritten", "patient", "rotate-key", id, phone)
	cli.requireFailure("never overwritten", "patient", "enroll", cli.getPath("study.yaml"))
	cli.requireFailure("in the future", "patient", "grant", phone, "dose-response", "--expires=2001-01-01")

	_, stderr, err := cli.executeCommand("no\n", "patient", "grant", phone, "dose-response")
	require.ErrorContains(t, err, "not confirmed")
	for _, expected := range []string{"dose_research", " dose\n", " response\n", `Trains\u202e locally.`, "does not erase"} {
		require.Contains(t, stderr, expected)
	}
	require.Empty(t, decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", phone).Mandates)

	granted := decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", phone, "dose-response", "--yes")
	cli.requireFailure("nothing was revoked", "patient", "revoke", phone)
	cli.requireFailure("not_found", "patient", "revoke", phone, "0")
	require.Equal(t, []display.MandateReference{granted.MandateReference}, decodeRemoteJSON[patient.RevocationRecord](cli, "patient", "revoke", phone, "dose-response").Ended)
	cli.requireSuccess("patient", "grant", phone, "1", "--yes")

	byRegistrar := decodeRemoteJSON[patient.RevocationRecord](cli, "patient", "revoke", "--patient", id)
	require.Len(t, byRegistrar.Ended, 1)
	override := fmt.Sprint(byRegistrar.Position)
	cli.requireFailure("add --override "+override, "patient", "grant", phone, "1", "--yes")
	cli.requireFailure("add --override "+override, "patient", "grant", phone, "1", "--yes", "--override=99999")
	cli.requireSuccess("patient", "grant", phone, "1", "--yes", "--override", override)

	rotated := decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "rotate-key", id, replacement)
	require.EqualValues(t, 2, rotated.KeyGeneration)
	require.Len(t, rotated.Ended, 1)
	cli.requireFailure("stale_key_generation", "patient", "grant", phone, "1", "--yes")
	cli.requireSuccess("patient", "grant", replacement, "dose-response", "--yes")

	// A directory at the lock's path makes the identity file impossible to update.
	require.NoError(t, os.Remove(replacement+".lock"))
	require.NoError(t, os.Mkdir(replacement+".lock", 0o700))
	require.Contains(t, cli.requireSuccess("patient", "revoke", replacement, "--all"), "Mandates ended: 1.")

	audit := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", replacement)
	require.Equal(t, []string{"revoked", "revoked", "revoked", "revoked"}, command.ConvertValues(audit.Mandates, func(m patient.AuditMandateRecord) string { return m.State }))
	require.ElementsMatch(t, []string{"patient", "registrar", "key_rotation", "patient"}, command.ConvertValues(audit.Revocations, func(r patient.AuditRevocationRecord) string { return r.Kind }))
	require.Equal(t, audit.Mandates, decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", "--patient", id).Mandates)
	require.Contains(t, cli.requireSuccess("patient", "audit", replacement), "does not erase")
}

func TestPatientCommandsResumeAfterAnOutage(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", cli.writeStudy())
	enrolled, pending := cli.getPath("enrolled.json"), cli.getPath("pending.json")
	cli.requireSuccess("patient", "enroll", enrolled)
	cli.requireSuccess("patient", "grant", enrolled, "dose-response", "--yes")

	require.NoError(t, started.KillNode("ledger-0"))
	cli.requireFailure("Repeating this command uses them again", "patient", "enroll", pending, "--timeout=300ms")
	cli.requireFailure("NOT acknowledged", "patient", "revoke", enrolled, "dose-response", "--timeout=300ms")
	unregistered, err := identity.Load(pending)
	require.NoError(t, err)
	pendingPaths, err := filepath.Glob(enrolled + ".revocations/*.json")
	require.NoError(t, err)
	require.Len(t, pendingPaths, 1)

	require.NoError(t, started.RestartNode("ledger-0"))
	require.Equal(t, unregistered.PatientID, decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "enroll", pending).PatientID)
	cli.requireSuccess("patient", "grant", pending, "dose-response", "--yes")
	require.Len(t, decodeRemoteJSON[patient.RevocationRecord](cli, "patient", "revoke", enrolled, "dose-response").Ended, 1)
	cli.requireSuccess("patient", "grant", enrolled, "dose-response", "--yes")
}

func TestGrantCommandKeepsTheActiveExpiryAndUndoesNoLaterRevocation(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", cli.writeStudy())
	phone, recovered := cli.getPath("phone.json"), cli.getPath("recovered.json")
	code := decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "enroll", phone).RecoveryCode
	expiryMs := decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", phone, "1", "--yes", "--expires=7d").ExpiryMs
	cli.requireSuccess("patient", "recover", recovered, code)
	require.Equal(t, expiryMs, decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", recovered, "1", "--yes").ExpiryMs)

	grant := clustertest.NewCommand(t, started.Directory, "patient", "grant", recovered, "1", "--json")
	stdin, err := grant.StdinPipe()
	require.NoError(t, err)
	pipe, err := grant.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, grant.Start())
	stderr := bufio.NewReader(pipe)
	_, err = stderr.ReadString('?')
	require.NoError(t, err)
	cli.requireSuccess("patient", "revoke", recovered, "--all")
	_, err = io.WriteString(stdin, "y\n")
	require.NoError(t, err)
	message, err := io.ReadAll(stderr)
	require.NoError(t, err)
	require.Error(t, grant.Wait())
	require.Contains(t, string(message), "nothing was granted")
}

// The servers' clocks are set back, so this machine's clock is 400 days ahead of ledger time.
func TestTimesDoNotDependOnTheLocalClock(t *testing.T) {
	t.Parallel()
	const day, toleranceMs = 24 * time.Hour, 600_000
	offset := []string{"--clock-offset", (-400 * day).String()}
	started := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, LedgerArguments: offset, AggregatorArguments: offset})
	cli, expected := &remoteCLI{t, started.Directory, t.TempDir()}, time.Now().Add(-390*day)
	cli.requireSuccess("study", "create", cli.writeStudy())
	cli.requireSuccess("patient", "enroll", cli.getPath("patient.json"))
	for _, value := range []string{"10d", expected.Format(time.RFC3339)} {
		require.InDelta(t, expected.UnixMilli(), decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", cli.getPath("patient.json"), "1", "--yes", "--expires", value).ExpiryMs, toleranceMs)
		require.InDelta(t, expected.UnixMilli(), decodeRemoteJSON[patient.InvitationRecord](cli, "patient", "invite", "--expires", value).ExpiryMs, toleranceMs)
		require.InDelta(t, expected.UnixMilli(), decodeRemoteJSON[study.StudyRecord](cli, "study", "resume", "1", "--at", value).StartTimeMs, toleranceMs)
	}
}

func TestRemovedDeviceLosesItsMandatesAndGetsNoOther(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", cli.writeStudy())
	path, receiptPath := cli.getPath("patient.json"), cli.getPath("removal.tlog-proof")
	cli.requireSuccess("patient", "enroll", path)
	cli.requireSuccess("patient", "grant", path, "dose-response", "--yes")
	deviceKey := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", path).Devices[0].DeviceKey
	for _, malformed := range []string{"", deviceKey[:len(deviceKey)-6], deviceKey[:2] + "0000000000000000" + deviceKey[18:]} {
		cli.requireFailure("mistyped", "patient", "remove-device", path, malformed)
	}
	removal := decodeRemoteJSON[patient.RevocationRecord](cli, "patient", "remove-device", path, deviceKey)
	require.Len(t, removal.Ended, 1)
	audit := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", path)
	require.Equal(t, []any{removal.Position, "device_removal"}, []any{audit.Devices[0].RemovalPosition, audit.Revocations[0].Kind})
	cli.requireFailure("has removed the device", "patient", "grant", path, "dose-response", "--yes")
	cli.requireSuccess("patient", "receipt", path, "--position", fmt.Sprint(removal.Position), "--output", receiptPath)
	output, exportPath := clustertest.RequireOutput(t, started.Directory, "verify", receiptPath), cli.getPath("ledger.export")
	require.Regexp(t, "(?s)"+deviceKey+".*Last version.*dose-response +none", output)
	require.NotContains(t, output, "(all)")
	cli.requireSuccess("ledger", "export", "--output", exportPath)
	clustertest.RequireOutput(t, started.Directory, "verify", exportPath, "--since", receiptPath)
}
