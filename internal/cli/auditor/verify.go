// Package auditor has the commands verify, statement, ledger export and ledger checkpoint.
package auditor

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
)

func NewVerifyCommand() *cobra.Command {
	var earlierPaths []string
	var statePath string
	cmd := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a receipt, a checkpoint or a whole ledger export, offline",
		Long: `Check a receipt or a checkpoint, or replay an export: every patient signature,
every link of each version chain, and every manifest against the mandates at its
pinned position. It needs only cluster.json, and contacts no server.

It cannot prove that a file is recent, that every request was recorded, or that a
model was computed from its manifest's updates.`,
		Example: "  fedfence verify receipt-42.tlog-proof\n  fedfence verify ledger-9000.export --since ledger-5000.checkpoint",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			verifier, err := display.LoadVerifier(cmd)
			if err != nil {
				return err
			}
			earlier, err := display.ReadEarlierDocuments(verifier, earlierPaths)
			if err != nil {
				return err
			}
			for i, document := range earlier {
				if document.Receipt != nil && document.Receipt.LacksPatient() {
					fmt.Fprintf(cmd.ErrOrStderr(), "The last versions in %s are not checked, because it names no patient. Fetch that receipt again.\n", command.UserText(earlierPaths[i]))
				}
			}
			options := audit.ReplayOptions{Earlier: earlier}
			if statePath != "" {
				if options.SavedState, err = os.ReadFile(statePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
				options.SaveState = func(data []byte) error { return durable.WriteFile(statePath, data, 0o600) }
			}
			return display.ReadDocument(verifier, arguments[0], func(document *audit.Document) error {
				record := display.NewDocumentRecord(command.UserText(arguments[0]), document)
				switch {
				case document.IsExport():
					summary, err := display.ReplayExport(cmd, verifier, document, options)
					if err != nil {
						return err
					}
					record.Replay = &summary
				case statePath != "":
					return errors.New("--state needs an export")
				case len(earlier) > 0:
					return errors.New("--since needs an export: without one, 'fedfence ledger checkpoint --since FILE' asks the ledger for a proof")
				}
				return display.PrintDocument(cmd, record)
			})
		},
	}
	cmd.Flags().StringArrayVar(&earlierPaths, display.SinceFlag, nil, "earlier checkpoint, receipt or export `file` that the export must be consistent with (repeatable)")
	cmd.Flags().StringVar(&statePath, "state", "", "private `file` in which the replay is saved, so that the next one verifies only new records")
	cmd.Flags().String(display.WitnessFlag, "", "witness.json `file` from the witness itself, against which a receipt's cosignatures are checked (default: the witness in cluster.json)")
	command.AddJSONFlag(cmd)
	return cmd
}
