package cli

import (
	"context"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/cli/auditor"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/cli/patient"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// decodeAuditingJSON runs a command without --timeout, which offline commands
// lack, and checks that the manual names every key of the output.
func decodeAuditingJSON[Record any](c *remoteCLI, arguments ...string) (record Record) {
	c.t.Helper()
	stdout, err := executeRootCommand(c.t, append(arguments, "--cluster", c.clusterDirectory, "--json")...)
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal([]byte(stdout), &record))
	requireDocumentedKeys(c.t, strings.ReplaceAll(stdout, `"USD":`, ""), "auditing.md", "cli.md")
	return record
}

// contributeUntil trains study 1 on the device of each identity, until each has minCount contributions.
func contributeUntil(cli *remoteCLI, started *localcluster.Cluster, minCount int, paths ...string) {
	exchange := clustertest.NewClient(cli.t, started.Description, client.Options{})
	var participants sync.WaitGroup
	defer participants.Wait()
	ctx, cancel := context.WithTimeout(cli.t.Context(), 2*time.Minute)
	defer cancel()
	for _, path := range paths {
		loaded, err := identity.Load(path)
		require.NoError(cli.t, err)
		patient, err := loaded.NewPatient(exchange)
		require.NoError(cli.t, err)
		participant := client.Participant[int]{
			Patient: patient, Device: exchange.NewDevice(loaded.DeviceKey), Study: 1, ReadField: func(string) (int, error) { return 0, nil },
			Trainer: client.TrainerFunc[int](func(context.Context, *client.TrainingTask[int]) (client.Update, error) {
				return client.Update{Delta: []float32{0.1, 0.1}, Weight: 1}, nil
			}),
		}
		participants.Go(func() { cli.t.Log(participant.Run(ctx)) })
	}
	for _, path := range paths {
		for len(decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", path).Contributions) < minCount {
			require.NoError(cli.t, timeutil.Sleep(ctx, 50*time.Millisecond), "too few versions include %s", path)
		}
	}
}

func TestAuditingCommands(t *testing.T) {
	t.Parallel()
	cli, started := startRemoteCLI(t, 3)
	const title = "=1+1"
	cli.requireSuccess("study", "create", cli.writeStudy("Response to a dose", `"`+title+`"`))
	leaving, lostPhone, staying := cli.getPath("leaving.json"), cli.getPath("lost.json"), cli.getPath("staying.json")
	ids, grants := make(map[string]protocol.PatientID), make(map[string]patient.GrantRecord)
	for _, path := range []string{leaving, lostPhone, staying} {
		ids[path] = decodeRemoteJSON[patient.RegistrationRecord](cli, "patient", "enroll", path).PatientID
		cli.requireFailure("no grant or revocation", "patient", "receipt", path)
		grants[path] = decodeRemoteJSON[patient.GrantRecord](cli, "patient", "grant", path, "1", "--yes")
	}
	// saveDocument returns the path of the file that a command wrote, and its description.
	saveDocument := func(name string, arguments ...string) (string, display.DocumentRecord) {
		return cli.getPath(name), decodeAuditingJSON[display.DocumentRecord](cli, append(arguments, "--timeout=1m", "--output", cli.getPath(name))...)
	}
	checkpointPath, _ := saveDocument("checkpoint", "ledger", "checkpoint")
	contributeUntil(cli, started, 2, leaving, lostPhone, staying)
	cli.requireSuccess("patient", "revoke", leaving, "1")
	cli.requireSuccess("patient", "rotate-key", ids[lostPhone].String(), cli.getPath("new.json"))
	contributeUntil(cli, started, 4, staying)
	cli.requireSuccess("patient", "revoke", "--patient", ids[staying].String())

	// Each way to revoke shows in the audit, keeps the earnings, and has a receipt.
	earlierArguments, earned := []string{"--since", checkpointPath}, uint64(0)
	for path, kinds := range map[string][2]string{
		leaving: {"patient", "revocation"}, cli.getPath("new.json"): {"key_rotation", "rotate_key"}, staying: {"registrar", "registrar_revoke"},
	} {
		patientAudit := decodeRemoteJSON[patient.AuditRecord](cli, "patient", "audit", path)
		require.Equal(t, kinds[0], patientAudit.Revocations[0].Kind)
		receiptPath, saved := saveDocument(kinds[0], "patient", "receipt", path)
		require.Equal(t, kinds[1], saved.Receipt.Kind)
		require.Equal(t, []display.LastVersionRecord{{StudyID: 1, StudyName: "dose-response", Version: patientAudit.Contributions[0].Version}}, saved.Receipt.LastVersions)
		require.Equal(t, saved, decodeAuditingJSON[display.DocumentRecord](cli, "verify", receiptPath))
		statement := decodeAuditingJSON[auditor.StatementRecord](cli, "statement", path)
		require.Equal(t, map[string]uint64{"USD": 10 * uint64(len(patientAudit.Contributions))}, statement.Totals)
		earlierArguments, earned = append(earlierArguments, "--since", receiptPath), earned+statement.Totals["USD"]
	}
	_, saved := saveDocument("grant", "patient", "receipt", "--patient", ids[leaving].String(), "--position", fmt.Sprint(grants[leaving].Position))
	require.Equal(t, grants[leaving].MandateReference, saved.Receipt.Granted.MandateReference)
	for _, version := range []string{"0", "1"} {
		model := decodeRemoteJSON[study.ModelRecord](cli, "model", "get", "1", "--version", version, "--output", cli.getPath("model"+version))
		_, saved = saveDocument("version"+version, "model", "receipt", "1", "--version", version)
		require.Equal(t, &display.ProvenVersion{StudyID: 1, Version: model.Version, ModelHash: model.ModelHash, ManifestCommitment: model.ManifestCommitment}, saved.Receipt.Published)
	}

	// A patient gets one answer for every record that is not their own.
	for _, position := range []uint64{0, grants[staying].Position, saved.Receipt.Position, 1 << 63} {
		cli.requireFailure(fmt.Sprintf("position %d is not a grant or revocation of this patient", position), "patient", "receipt", leaving, "--position", fmt.Sprint(position))
	}
	researcher := provision.GetCredentialPath(started.Directory, pki.RoleResearcher)
	cli.requireFailure("stale_key_generation", "patient", "receipt", lostPhone, "--position", fmt.Sprint(grants[lostPhone].Position))
	cli.requireFailure("permission_denied", "patient", "receipt", "--patient", ids[leaving].String(), "--position=3", "--credential", researcher)
	cli.requireFailure("permission_denied", "ledger", "export", "--credential", researcher, "--output", cli.getPath("refused"))
	require.NoFileExists(t, cli.getPath("refused"))
	cli.requireFailure("pass --force", "ledger", "checkpoint", "--output", checkpointPath)
	cli.requireFailure("must be before --to", "statement", "--study=1", "--from=2030-01-01", "--to=2030-01-01")

	var bundle struct {
		Entry []struct {
			Resource struct {
				Status           string
				SourceAttachment struct{ Data []byte }
			}
		}
	}
	require.NoError(t, json.Unmarshal([]byte(cli.requireSuccess("patient", "fhir", leaving)), &bundle))
	require.Equal(t, "inactive", bundle.Entry[0].Resource.Status)
	require.NoError(t, os.WriteFile(cli.getPath("attachment"), bundle.Entry[0].Resource.SourceAttachment.Data, 0o600))
	require.Equal(t, grants[leaving].Position, decodeAuditingJSON[display.DocumentRecord](cli, "verify", cli.getPath("attachment")).Receipt.Position)

	firstExportPath, _ := saveDocument("first-export", "ledger", "export")
	decodeAuditingJSON[display.DocumentRecord](cli, "verify", firstExportPath, "--state", cli.getPath("state"))
	require.NoError(t, started.KillNode("ledger-0"))
	saveDocument("later", "ledger", "checkpoint", "--since", checkpointPath)
	exportPath, _ := saveDocument("export", "ledger", "export", "--extend", firstExportPath)
	require.Equal(t, decodeAuditingJSON[display.DocumentRecord](cli, "verify", exportPath),
		decodeAuditingJSON[display.DocumentRecord](cli, "verify", exportPath, "--state", cli.getPath("state")))
	cli.requireFailure("not a ledger export", "ledger", "export", "--extend", checkpointPath, "--output", cli.getPath("refused"))
	asReviewer := "--credential=" + provision.GetCredentialPath(started.Directory, pki.RoleReviewer)
	byStudy := decodeAuditingJSON[auditor.StatementRecord](cli, "statement", "--study", "dose-response", asReviewer)
	require.Equal(t, byStudy.Totals, decodeAuditingJSON[auditor.StatementRecord](cli, "statement", "--study", "dose-response").Totals)
	require.Equal(t, earned, byStudy.Totals["USD"])
	require.Empty(t, byStudy.Lines[0].PatientID)
	require.Empty(t, decodeAuditingJSON[auditor.StatementRecord](cli, "statement", "--study=1", "--to=2001-01-01").Lines)

	for _, source := range [][]string{{"--export", exportPath}, {"--study=1"}, {leaving}} {
		for _, bound := range []string{"--to=2999-02-01", "--from=2999-01-01"} {
			cli.requireFailure("is complete only before", append([]string{"statement", bound}, source...)...)
		}
	}
	completeBeforeMs := decodeAuditingJSON[auditor.StatementRecord](cli, "statement", "--export", exportPath).CompleteBeforeMs
	require.Equal(t, byStudy.Totals, decodeAuditingJSON[auditor.StatementRecord](cli, "statement", "--export", exportPath, "--to", command.FormatExactTime(completeBeforeMs)).Totals)

	// The rest needs no server, and no file of the cluster but its description.
	require.NoError(t, started.StopNodes())
	description, err := os.ReadFile(provision.GetClusterPath(started.Directory))
	require.NoError(t, err)
	cli.clusterDirectory = t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(cli.clusterDirectory, "cluster.json"), description, 0o600))
	replay := decodeAuditingJSON[display.DocumentRecord](cli, append([]string{"verify", exportPath}, earlierArguments...)...).Replay
	require.Equal(t, earned, 10*replay.ContributionCount)
	require.EqualValues(t, 8, replay.SignatureCount, "3 grants, 1 revocation and 4 key authorizations")
	rows, err := csv.NewReader(strings.NewReader(cli.requireSuccess("statement", "--export", exportPath))).ReadAll()
	require.NoError(t, err)
	require.Len(t, rows, 4)
	for path, grant := range grants {
		line := byStudy.Lines[grant.MandateIndex]
		require.Contains(t, rows, []string{ids[path].String(), "1", "dose-response", "'" + title, fmt.Sprint(*line.MandateIndex), fmt.Sprint(line.ContributionCount), fmt.Sprint(line.Amount), "USD"})
	}
}
