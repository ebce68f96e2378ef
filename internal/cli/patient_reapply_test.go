package cli

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
)

func TestKeyReplacementsAndClosuresThatARestoreLostAreReapplied(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 1)
	cli.requireSuccess("study", "create", cli.writeStudy())
	ids := map[string]string{}
	enrollPatients := func(names ...string) {
		for _, name := range names {
			ids[name] = decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "enroll", cli.getPath(name)).PatientID.String()
		}
	}
	enrollPatients("earlier", "rotated", "invited", "closed")
	cli.requireSuccess("patient", "rotate-key", ids["earlier"], cli.getPath("earlier-2"))
	cli.requireSuccess("backup", cli.getPath("backup"))
	enrollPatients("later", "closed-later")
	cli.requireSuccess("patient", "invite", "--patient", ids["later"])
	cli.requireSuccess("patient", "rotate-key", ids["rotated"], cli.getPath("rotated-2"))
	cli.requireSuccess("patient", "invite", "--patient", ids["invited"])
	cli.requireSuccess("patient", "close", ids["closed"], "--yes")
	cli.requireSuccess("patient", "close", ids["closed-later"], "--yes")
	logPath := filepath.Join(cli.clusterDirectory, "account-changes.json")
	cli.restoreBackup(started)
	cli.requireSuccess("study", "reinstate", "1")
	for _, name := range []string{"rotated", "closed"} {
		cli.requireFailure("patient reapply", "patient", "grant", cli.getPath(name), "1", "--yes")
	}
	cli.requireFailure("--no-changes", "patient", "reapply")

	require.JSONEq(t, `{"disabled": ["`+ids["rotated"]+`", "`+ids["invited"]+`"], "closed": ["`+ids["closed"]+`", "`+ids["closed-later"]+`"]}`,
		cli.requireSuccess("patient", "reapply", logPath, "--json"))
	// After a second restore, the registrar names the file of this cluster directory.
	expectedLog, expectedErr := os.ReadFile(logPath)
	actualLog, actualErr := os.ReadFile(filepath.Join(cli.clusterDirectory, "account-changes.json"))
	require.NoError(t, errors.Join(expectedErr, actualErr))
	require.JSONEq(t, string(expectedLog), string(actualLog))
	cli.requireFailure("key generation", "patient", "grant", cli.getPath("rotated"), "1", "--yes")
	cli.requireFailure("key generation", "patient", "audit", cli.getPath("invited"))
	require.Contains(t, cli.requireSuccess("patient", "audit", cli.getPath("closed")), "The account was closed")
	require.Regexp(t, "The account was closed", cli.requireSuccess("patient", "audit", "--patient", ids["closed-later"]))

	// The restore has cancelled all codes, so the registrar renews them. Only the ID that was not closed gets one.
	listPath, renewedPath := cli.getPath("invitations.csv"), cli.getPath("renewed.csv")
	list := "mrn,fedfence_patient_id\n1," + ids["closed-later"] + "\n2," + ids["later"] + "\n"
	require.NoError(t, os.WriteFile(listPath, []byte(list), 0o600))
	cli.requireSuccess("patient", "invite-all", listPath, "--id-column", "mrn", "--output", renewedPath)
	renewed, err := os.ReadFile(renewedPath)
	require.NoError(t, err)
	require.Contains(t, string(renewed), ids["closed-later"]+",,")
	require.Regexp(t, ids["later"]+",[^,]", string(renewed))
	cli.requireFailure("bad_signature", "patient", "grant", cli.getPath("closed-later"), "1", "--yes")

	cli.requireSuccess("patient", "rotate-key", ids["rotated"], cli.getPath("rotated-3"))
	require.JSONEq(t, `{"disabled": [], "closed": []}`, cli.requireSuccess("patient", "reapply", logPath, "--json"))
	cli.requireSuccess("patient", "grant", cli.getPath("rotated-3"), "1", "--yes")
	cli.requireSuccess("patient", "grant", cli.getPath("earlier-2"), "1", "--yes")
}
