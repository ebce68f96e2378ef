package auditor

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const extendFlag = "extend"

func NewLedgerExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Save every record with a signed checkpoint, for 'fedfence verify' (auditor)",
		Long: `Save every record of the ledger with a signed checkpoint, for 'fedfence verify'.
The file links patient IDs to studies, so keep it private.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return command.RunWithClient(cmd, pki.RoleAuditor, func(ctx context.Context, exchange *client.Client) error {
				signed, checkpoint, err := fetchCheckpoint(ctx, cmd, exchange, command.GetFlag(cmd, extendFlag))
				if err != nil {
					return err
				}
				path, err := command.SaveOutput(cmd, fmt.Sprintf("ledger-%d.export", checkpoint.Size), func(file io.Writer) error {
					return writeExport(ctx, cmd, exchange, audit.NewExportWriter(file, []byte(signed)), checkpoint)
				})
				if err != nil {
					return err
				}
				record := display.NewDocumentRecord(path, &audit.Document{Checkpoint: checkpoint})
				record.Type = "export"
				return display.PrintDocument(cmd, record)
			})
		},
	}
	cmd.Flags().String(extendFlag, "", "earlier export `file` whose records are copied, so that only new ones are downloaded")
	command.AddOutputFlags(cmd, "ledger-SIZE.export")
	command.AddCredentialFlag(cmd, pki.RoleAuditor)
	return command.AddRemoteFlags(cmd)
}

func writeExport(ctx context.Context, cmd *cobra.Command, exchange *client.Client, writer *audit.ExportWriter, checkpoint audit.Checkpoint) error {
	var progress command.StageProgress
	defer progress.FinishStage()
	advance := progress.StartStage("exporting records", int(checkpoint.Size))
	var copiedCount uint64
	if path := command.GetFlag(cmd, extendFlag); path != "" {
		verifier, err := display.LoadVerifier(cmd)
		if err != nil {
			return err
		}
		if err := display.ReadDocument(verifier, path, func(earlier *audit.Document) error {
			copiedCount = earlier.Checkpoint.Size
			return earlier.ReadLeaves(func(leaf []byte) error {
				command.RecordProgress(ctx)
				advance(1)
				return cmp.Or(context.Cause(ctx), writer.AppendLeaf(leaf))
			})
		}); err != nil {
			return err
		}
	}
	if err := exchange.ExportLeaves(ctx, copiedCount, func(record *fedfencev1.Record, leaf []byte) error {
		command.RecordProgress(ctx)
		if record.GetPosition() > checkpoint.Size {
			return nil
		}
		advance(1)
		return writer.AppendLeaf(leaf)
	}); err != nil {
		return err
	}
	return writer.FinishExport(checkpoint)
}
