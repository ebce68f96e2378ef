// Package witnessadmin has the command witness, with which another organization runs and administers a witness.
package witnessadmin

import (
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/witness"
)

func NewWitnessCommand() *cobra.Command {
	var config witness.Config
	cmd := &cobra.Command{
		Use:   "witness --node DIRECTORY",
		Short: "Run one replica of a witness, or administer the witness",
		Long: `Run one of the three replicas of a witness. It replays the ledger with the rules of 'fedfence verify',
and cosigns its checkpoints. A fork or an invalid record halts it. A witness protects
patients only if another organization than the exchange's operator runs it.`,
		Example: "  fedfence witness --node clinic-witness/replicas/witness-0",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Directory == "" {
				return errors.New("--node is missing, expected a replica directory, which 'fedfence witness init' creates")
			}
			for address, via := range config.Routes {
				if _, _, err := net.SplitHostPort(via); err != nil {
					return fmt.Errorf("--route for %q is not ADDRESS=VIA: %w", address, err)
				}
			}
			config.Logger = slog.Default()
			return witness.RunReplica(cmd.Context(), config)
		},
	}
	cmd.Flags().StringVar(&config.Directory, "node", "", "the replica's `directory`")
	cmd.Flags().StringVar(&config.ListenAddress, "listen", "", "`HOST:PORT` on which to listen for peers (default: the address in the replica list)")
	cmd.Flags().StringVar(&config.MetricsAddress, "metrics-address", "", "`HOST:PORT` for /metrics, /healthz and /readyz")
	cmd.Flags().StringToStringVar(&config.Routes, "route", nil, "`ADDRESS=VIA` dials the server that advertises ADDRESS at VIA (repeatable)")
	cmd.AddCommand(newInitCommand(), newStatusCommand(), newReplaceCommand(), newPinCommand(), newResumeCommand(), newExportCommand())
	return cmd
}
