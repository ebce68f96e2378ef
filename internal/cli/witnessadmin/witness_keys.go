package witnessadmin

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/internal/witness"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// loadPin ignores stored statements, because the administrator accepts exactly the cluster of that file.
func loadPin(cmd *cobra.Command) (witness.Pin, error) {
	directory := command.GetClusterDirectory(cmd)
	cluster, err := protocol.LoadCluster(provision.GetClusterPath(directory))
	if err != nil {
		return witness.Pin{}, fmt.Errorf("%w: name the directory of the exchange's cluster.json with --cluster", err)
	}
	return witness.LoadPin(cluster, cmp.Or(command.GetFlag(cmd, command.CredentialFlag), provision.GetCredentialPath(directory, pki.RoleWitness)))
}

func newInitCommand() *cobra.Command {
	var name string
	var addresses []string
	cmd := &cobra.Command{
		Use:     "init DIRECTORY --name NAME --address HOST:PORT...",
		Short:   "Create the root key and the three replica directories of a witness",
		Long:    "Create a witness of the exchange in --cluster. Its operator supplies cluster.json, and a credential with the witness role.",
		Example: "  fedfence witness init clinic-witness --cluster . --credential witness.pem --name witness.clinic.example --address a:7500,b:7500,c:7500",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			pin, err := loadPin(cmd)
			if err != nil {
				return err
			}
			directory := arguments[0]
			if _, err := witness.CreateWitness(directory, name, addresses, pin); err != nil {
				return err
			}
			_, err = fmt.Fprintf(cmd.OutOrStdout(), `Created the witness %s of cluster %v.
  1. Move %s offline. Only 'fedfence witness replace' needs it.
  2. Move each directory in %s to its machine, and run 'fedfence witness --node DIRECTORY' there. Keep no copy.
  3. Publish %s. The exchange's operator passes it to 'fedfence authority set-witness'.
`, name, pin.Cluster.ID, filepath.Join(directory, witness.RootFileName), witness.GetReplicaPath(directory, ""), filepath.Join(directory, witness.DescriptionFileName))
			return err
		},
	}
	cmd.Flags().StringVar(&name, "name", "", "the `name` that patients see, such as the organization's domain")
	cmd.Flags().StringSliceVar(&addresses, "address", nil, "`HOST:PORT` at which a replica serves its peers (three times)")
	command.AddCredentialFlag(cmd, pki.RoleWitness)
	return cmd
}

func newReplaceCommand() *cobra.Command {
	var rootPath, address string
	var skipsPeerCheck bool
	cmd := &cobra.Command{
		Use:   "replace DIRECTORY REPLICA",
		Short: "Give a replica new keys and an empty log, after its disk was lost, rolled back or stolen",
		Long: `Sign a replica list with new keys for REPLICA, and write its new directory. At its first start both peers
drop the old key, and it replays through both their checkpoints before it cosigns. It needs the root key.
Both peers must answer, and neither may be lost or still waiting to complete its own replacement.`,
		Example: "  fedfence witness replace clinic-witness witness-1 --root /mnt/offline/root.pem",
		Args:    command.RequireArguments(2, 2),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			directory, name := arguments[0], arguments[1]
			previousPath, err := witness.ReplaceReplica(cmd.Context(), directory, cmp.Or(rootPath, filepath.Join(directory, witness.RootFileName)), name, address, skipsPeerCheck)
			if errors.Is(err, witness.ErrUnverifiedPeers) {
				return fmt.Errorf("%w. Start or repair that peer first. With --confirm-unverified-peers, the witness can forget confirmed revocations", err)
			}
			if previousPath != "" {
				fmt.Fprintf(cmd.OutOrStdout(), "The earlier directory is now %s.\n", previousPath)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Stop %s, and start it from %s. It needs both peers for its first start.\n", name, witness.GetReplicaPath(directory, name))
			}
			return err
		},
	}
	cmd.Flags().StringVar(&rootPath, "root", "", "the witness's root `file` (default: root.pem in DIRECTORY)")
	cmd.Flags().StringVar(&address, "address", "", "the replica's new `HOST:PORT` (default: unchanged)")
	cmd.Flags().BoolVar(&skipsPeerCheck, "confirm-unverified-peers", false, "replace although a peer is lost, silent or new; the witness can then forget confirmed revocations")
	return cmd
}

func newPinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "pin DIRECTORY",
		Short: "Accept a restored cluster, or install a renewed credential",
		Long: `Install the cluster file in --cluster, and a credential, in a witness directory or a replica directory.
After its next start, a replica follows that cluster if its records extend the replica's log. Otherwise it halts.`,
		Example: "  fedfence witness pin /var/lib/fedfence/witness --cluster restored --credential witness.pem",
		Args:    command.RequireArguments(1, 1),
		RunE: func(cmd *cobra.Command, arguments []string) error {
			pin, err := loadPin(cmd)
			if err == nil {
				err = witness.PinCluster(arguments[0], pin)
			}
			if err == nil {
				fmt.Fprintf(cmd.OutOrStdout(), "Pinned cluster %v in %s. Repeat this for each replica directory elsewhere, and restart the replicas.\n", pin.Cluster.ID, arguments[0])
			}
			return err
		},
	}
	command.AddCredentialFlag(cmd, pki.RoleWitness)
	return cmd
}
