package cli

import (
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

	require.JSONEq(t, `{"disabled": ["`+ids["rotated"]+`", "`+ids["invited"]+`"], "closed": ["`+ids["closed"]+`", "`+ids["closed-later"]+`"]}`,
		cli.requireSuccess("patient", "reapply", logPath, "--json"))
	cli.requireFailure("key generation", "patient", "grant", cli.getPath("rotated"), "1", "--yes")
	cli.requireFailure("key generation", "patient", "audit", cli.getPath("invited"))
	require.Contains(t, cli.requireSuccess("patient", "audit", cli.getPath("closed")), "The account was closed")
	require.Regexp(t, "(?s)The account was closed.*epsilon at least 0", cli.requireSuccess("patient", "audit", "--patient", ids["closed-later"]))

	cli.requireSuccess("patient", "rotate-key", ids["rotated"], cli.getPath("rotated-3"))
	require.JSONEq(t, `{"disabled": [], "closed": []}`, cli.requireSuccess("patient", "reapply", logPath, "--json"))
	cli.requireSuccess("patient", "grant", cli.getPath("rotated-3"), "1", "--yes")
	cli.requireSuccess("patient", "grant", cli.getPath("earlier-2"), "1", "--yes")
}
