package auditor

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
)

func NewLedgerCheckpointCommand() *cobra.Command {
	var earlierPath string
	cmd := &cobra.Command{
		Use:   "checkpoint",
		Short: "Save the ledger's signed checkpoint, and check that it extends an earlier one",
		Args:  command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			return command.RunWithClient(cmd, command.NoRole, func(ctx context.Context, exchange *client.Client) error {
				signed, checkpoint, err := fetchCheckpoint(ctx, cmd, exchange, earlierPath)
				if err != nil {
					return err
				}
				path, err := command.SaveText(cmd, fmt.Sprintf("ledger-%d.checkpoint", checkpoint.Size), signed)
				if err != nil {
					return err
				}
				return display.PrintDocument(cmd, display.NewDocumentRecord(path, &audit.Document{Checkpoint: checkpoint}))
			})
		},
	}
	cmd.Flags().StringVar(&earlierPath, display.SinceFlag, "", "earlier checkpoint, receipt or export `file` that the ledger must extend")
	command.AddOutputFlags(cmd, "ledger-SIZE.checkpoint")
	return command.AddRemoteFlags(cmd)
}

// fetchCheckpoint returns a verified checkpoint that extends the one at earlierPath, unless that is empty.
func fetchCheckpoint(ctx context.Context, cmd *cobra.Command, exchange *client.Client, earlierPath string) (signed string, checkpoint audit.Checkpoint, err error) {
	verifier, err := display.LoadVerifier(cmd)
	if err != nil {
		return "", checkpoint, err
	}
	var earlier audit.Checkpoint
	if earlierPath != "" {
		documents, err := display.ReadEarlierDocuments(verifier, []string{earlierPath})
		if err != nil {
			return "", checkpoint, err
		}
		earlier = documents[0].Checkpoint
	}
	response, err := exchange.GetCheckpoint(ctx, earlier.Size)
	if err != nil {
		return "", checkpoint, err
	}
	// The call may have reached a successor cluster.
	if verifier, err = audit.NewVerifier(exchange.Cluster()); err != nil {
		return "", checkpoint, err
	}
	if checkpoint, err = verifier.OpenCheckpoint([]byte(response.GetCheckpoint())); err != nil {
		return "", checkpoint, err
	}
	if err := audit.CheckConsistency(earlier, checkpoint, response.GetConsistencyProof()); err != nil {
		return "", checkpoint, fmt.Errorf("%w\nKeep %s and this checkpoint as evidence:\n%s", err, earlierPath, response.GetCheckpoint())
	}
	return response.GetCheckpoint(), checkpoint, nil
}
