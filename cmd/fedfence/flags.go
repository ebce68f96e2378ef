package main

import (
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	clusterFlag     = "cluster"
	clusterVariable = "FEDFENCE_CLUSTER"
	credentialFlag  = "credential"
)

// getFlag returns the value of a flag of cmd or its parents, or "" if there is no such flag.
func getFlag(cmd *cobra.Command, name string) string {
	if flag := cmd.Flag(name); flag != nil {
		return flag.Value.String()
	}
	return ""
}

func getDefaultClusterDirectory() string {
	return cmp.Or(os.Getenv(clusterVariable), "fedfence-cluster")
}

func getClusterDirectory(cmd *cobra.Command) string {
	return cmp.Or(getFlag(cmd, clusterFlag), getDefaultClusterDirectory())
}

func loadCluster(cmd *cobra.Command) (*protocol.Cluster, error) {
	path := provision.GetClusterPath(getClusterDirectory(cmd))
	description, err := protocol.LoadCluster(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("cluster file %s does not exist: start a local cluster with 'fedfence up', or name another with --cluster", path)
	}
	if errors.Is(err, syscall.ENOTDIR) {
		return nil, fmt.Errorf("--cluster is %s, expected the directory that contains cluster.json", getClusterDirectory(cmd))
	}
	return description, err
}

// addCredentialFlag defines --credential on cmd and its subcommands.
func addCredentialFlag(cmd *cobra.Command, role pki.Role) {
	cmd.PersistentFlags().String(credentialFlag, "",
		fmt.Sprintf("credential `file` (default: %s in the cluster directory)", provision.GetCredentialPath("", role)))
}

// getCredentialPath returns --credential, or else the cluster directory's credential for role.
// The server decides whether its role suffices.
func getCredentialPath(cmd *cobra.Command, role pki.Role) string {
	return cmp.Or(getFlag(cmd, credentialFlag), provision.GetCredentialPath(getClusterDirectory(cmd), role))
}

func loadCredential(cmd *cobra.Command, role pki.Role) (tls.Certificate, error) {
	return loadCredentialFile(cmd, getCredentialPath(cmd, role))
}

func loadCredentialFile(cmd *cobra.Command, path string) (tls.Certificate, error) {
	description, err := loadCluster(cmd)
	if err != nil {
		return tls.Certificate{}, err
	}
	credential, _, err := pki.LoadCredential(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	return credential, pki.VerifyCredential(credential, description)
}

// requireArguments accepts minCount to maxCount arguments, and otherwise shows the command's usage line.
func requireArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, arguments []string) error {
		if len(arguments) < minCount || len(arguments) > maxCount {
			return fmt.Errorf("argument count is %d, expected '%s'", len(arguments), cmd.UseLine())
		}
		return nil
	}
}
