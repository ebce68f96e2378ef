package witnessadmin

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func newStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "status DIRECTORY",
		Short: "Ask each replica for its state",
		Long:  "Ask each replica of the witness in DIRECTORY for its state. The exit status is 0 only if all are cosigning.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			_, list, err := witness.LoadDirectory(arguments[0])
			if err != nil {
				return err
			}
			record := display.NewWitnessRecord(list.Name, command.ConvertValues(witness.FetchStatuses(cmd.Context(), list), func(status witness.Status) *fedfencev1.WitnessReplicaStatus {
				return &fedfencev1.WitnessReplicaStatus{Name: status.Name, State: status.State, Detail: status.Detail, TreeSize: status.TreeSize}
			}))
			return cmp.Or(command.PrintResult(cmd, record, record.PrintText), record.CheckReplicas(protocol.WitnessReplicaCount))
		},
	}
	command.AddJSONFlag(cmd)
	return cmd
}

func newResumeCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "resume REPLICA_DIRECTORY",
		Short: "Let a halted replica try again at its next start",
		Long:  "Let a halted replica try again at its next start. It halts again unless the ledger's records are valid, and extend its log.",
		Args:  command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			evidencePath, err := witness.ResumeReplica(arguments[0])
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "The evidence is now in %s. Restart the replica.\n", evidencePath)
			}
			return err
		},
	}
}

func newExportCommand() *cobra.Command {
	const defaultPath = "witness.export"
	cmd := &cobra.Command{
		Use:   "export REPLICA_DIRECTORY",
		Short: "Save a replica's log, for 'fedfence restore' or 'fedfence verify'",
		Long: `Save the log of a running or stopped replica as a ledger export, which has none of the witness's keys.
The file links patient IDs to studies, so keep it private.`,
		Args: command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			var checkpoint audit.Checkpoint
			path, err := command.SaveOutput(cmd, defaultPath, func(file io.Writer) (err error) {
				checkpoint, err = witness.ExportLog(arguments[0], file)
				return err
			})
			if err != nil {
				return err
			}
			record := display.NewDocumentRecord(path, &audit.Document{Checkpoint: checkpoint})
			record.Type = "export"
			return display.PrintDocument(cmd, record)
		},
	}
	command.AddOutputFlags(cmd, defaultPath)
	command.AddJSONFlag(cmd)
	return cmd
}
