package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/backup"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

func newArchiveVerifyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "verify [LOCATION]",
		Short: "Replay the log archive, and record in the ledger that it is intact (operator)",
		Long: `Decrypt every record and model of the log archive, and replay the records as a restore would,
in a temporary directory inside the cluster directory. If the result has the ledger's Merkle
root, the ledger records that for 'fedfence status'. LOCATION defaults to the cluster
directory's archive.json.`,
		Args: command.RequireArguments(0, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				arguments = []string{provision.GetArchivePath(command.GetClusterDirectory(cmd))}
			}
			return runArchiveVerify(cmd, arguments[0])
		},
	}
	command.AddRootFlag(cmd)
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	return command.AddRemoteFlags(cmd)
}

func runArchiveVerify(cmd *cobra.Command, location string) error {
	description, err := command.LoadCluster(cmd)
	if err != nil {
		return err
	}
	scratchDirectory, err := os.MkdirTemp(command.GetClusterDirectory(cmd), "replay-")
	if err != nil {
		return err
	}
	var progress command.StageProgress
	options := backup.SourceOptions{Locations: []string{location}, RootPath: command.GetRootPath(cmd), ClusterID: description.ID}
	summary, treeHash, err := backup.ReplaySources(cmd.Context(), options, scratchDirectory, progress.StartStage)
	progress.FinishStage()
	if err = errors.Join(err, os.RemoveAll(scratchDirectory)); err != nil {
		return err
	}
	if err := command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
		return exchange.ReportReplay(ctx, summary.Position, treeHash[:])
	}); err != nil {
		return fmt.Errorf("replayed %d records, but the ledger has not confirmed them: %w", summary.Position, err)
	}
	return command.PrintResult(cmd, summary, func(writer io.Writer) {
		fmt.Fprintf(writer, "Replayed the archive through position %d. It has the ledger's records.\n", summary.Position)
	})
}
