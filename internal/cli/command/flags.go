// Package command holds what all commands share: flags, connections, retries and output.
package command

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	ClusterFlag     = "cluster"
	ClusterVariable = "FEDFENCE_CLUSTER"
	CredentialFlag  = "credential"
)

// GetFlag returns the value of a flag of cmd or its parents, or "" if there is no such flag.
func GetFlag(cmd *cobra.Command, name string) string {
	if flag := cmd.Flag(name); flag != nil {
		return flag.Value.String()
	}
	return ""
}

func GetDefaultClusterDirectory() string {
	return cmp.Or(os.Getenv(ClusterVariable), "fedfence-cluster")
}

func GetClusterDirectory(cmd *cobra.Command) string {
	return cmp.Or(GetFlag(cmd, ClusterFlag), GetDefaultClusterDirectory())
}

// LoadCluster returns the cluster file, with any later statement that a command of this user has received.
func LoadCluster(cmd *cobra.Command) (*protocol.Cluster, error) {
	description, err := ReadClusterFile(cmd)
	if err != nil {
		return nil, err
	}
	return client.ApplyStoredStatement(description, ""), nil
}

// ReadClusterFile is LoadCluster without the stored statement. A patient's client applies that itself,
// and keeps the file's addresses as fallbacks, at which a later successor may serve.
func ReadClusterFile(cmd *cobra.Command) (*protocol.Cluster, error) {
	path := provision.GetClusterPath(GetClusterDirectory(cmd))
	description, err := protocol.LoadCluster(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cluster file %s does not exist: start a local cluster with 'fedfence up', or name another with --cluster", path)
	}
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, fmt.Errorf("--cluster is %s, expected the directory that contains cluster.json", GetClusterDirectory(cmd))
	}
	return description, err
}

// AddCredentialFlag defines --credential on cmd and its subcommands.
func AddCredentialFlag(cmd *cobra.Command, role pki.Role) {
	cmd.PersistentFlags().String(CredentialFlag, "",
		fmt.Sprintf("credential `file` (default: %s in the cluster directory)", provision.GetCredentialPath("", role)))
}

// getCredentialPath returns --credential, or else the cluster directory's credential for role.
// The server decides whether its role suffices.
func getCredentialPath(cmd *cobra.Command, role pki.Role) string {
	return cmp.Or(GetFlag(cmd, CredentialFlag), provision.GetCredentialPath(GetClusterDirectory(cmd), role))
}

func LoadCredential(cmd *cobra.Command, role pki.Role) (tls.Certificate, error) {
	return LoadCredentialFile(cmd, getCredentialPath(cmd, role))
}

func LoadCredentialFile(cmd *cobra.Command, path string) (tls.Certificate, error) {
	description, err := LoadCluster(cmd)
	if err != nil {
		return tls.Certificate{}, err
	}
	credential, _, err := pki.LoadCredential(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	if pki.VerifyCredential(credential, description) != nil {
		// A server's statement may introduce the issuer.
		_ = RunWithClient(cmd, NoRole, func(ctx context.Context, exchange *client.Client) error {
			err := exchange.RefreshCluster(ctx)
			description = exchange.Cluster()
			return err
		})
	}
	return credential, pki.VerifyCredential(credential, description)
}

// RequireArguments accepts minCount to maxCount arguments, and otherwise shows the command's usage line.
func RequireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("argument count is %d, expected '%s'", len(arguments), cmd.UseLine())
		}
		return nil
	}
}

const ExpiresFlag = "expires"

func AddNodeCountFlags(cmd *cobra.Command, ledgerCount, aggregatorCount *int) {
	cmd.Flags().IntVar(ledgerCount, "ledgers", 3, "`count` of ledger replicas in a new cluster")
	cmd.Flags().IntVar(aggregatorCount, "aggregators", 3, "`count` of aggregators in a new cluster")
}
