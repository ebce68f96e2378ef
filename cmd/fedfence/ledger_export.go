package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/pki"
)

func newLedgerExportCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "export",
		Short: "Save every record with a signed checkpoint, for 'fedfence verify' (auditor)",
		Long: `Save every record of the ledger with a signed checkpoint, for 'fedfence verify'.
The file links patient IDs to studies, so keep it private.`,
		Args: requireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runWithClient(cmd, pki.RoleAuditor, func(ctx context.Context, exchange *client.Client) error {
				signed, checkpoint, err := fetchCheckpoint(ctx, cmd, exchange, "")
				if err != nil {
					return err
				}
				path, err := saveOutput(cmd, fmt.Sprintf("ledger-%d.export", checkpoint.Size), func(file io.Writer) error {
					return writeExport(ctx, exchange, audit.NewExportWriter(file, []byte(signed)), checkpoint)
				})
				if err != nil {
					return err
				}
				record := newDocumentRecord(path, &audit.Document{Checkpoint: checkpoint})
				record.Type = "export"
				return printDocument(cmd, record)
			})
		},
	}
	addOutputFlags(cmd, "ledger-SIZE.export")
	addCredentialFlag(cmd, pki.RoleAuditor)
	return addRemoteFlags(cmd)
}

func writeExport(ctx context.Context, exchange *client.Client, writer *audit.ExportWriter, checkpoint audit.Checkpoint) error {
	var progress stageProgress
	defer progress.finishStage()
	advance := progress.startStage("exporting records", int(checkpoint.Size))
	if err := exchange.ExportLeaves(ctx, 0, func(record *fedfencev1.Record, leaf []byte) error {
		recordProgress(ctx)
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
