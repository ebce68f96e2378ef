package command

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NoRole is the role of public calls, which need no credential.
const NoRole pki.Role = ""

// AddRemoteFlags defines --json and --timeout on a command that calls the ledger, and on its subcommands.
func AddRemoteFlags(cmd *cobra.Command) *cobra.Command {
	AddJSONFlag(cmd)
	cmd.PersistentFlags().Duration(TimeoutFlag, defaultRetryTimeout, "how long to retry before failing")
	return cmd
}

// RunWithClient calls run with a client of the given role, and a context from limitRetries.
// A command that prompts calls it before and after the prompt.
func RunWithClient(cmd *cobra.Command, role pki.Role, run func(context.Context, *client.Client) error) error {
	if role == NoRole {
		return RunWithCredential(cmd, "", run)
	}
	return RunWithCredential(cmd, getCredentialPath(cmd, role), run)
}

// RunAsPatient is RunWithClient with NoRole and without the staff's server list, which would override the one beside the patient's file.
func RunAsPatient(cmd *cobra.Command, run func(context.Context, *client.Client) error) error {
	description, err := ReadClusterFile(cmd)
	if err != nil {
		return err
	}
	return runWithServers(cmd, description, "", "", run)
}

// FetchWithClient is runWithClient for a function with a result.
func FetchWithClient[Result any](cmd *cobra.Command, role pki.Role, fetch func(context.Context, *client.Client) (Result, error)) (result Result, err error) {
	err = RunWithClient(cmd, role, func(ctx context.Context, exchange *client.Client) error {
		result, err = fetch(ctx, exchange)
		return err
	})
	return result, err
}

// RunWithCredential is runWithClient with the credential at credentialPath, or with none if that is empty.
func RunWithCredential(cmd *cobra.Command, credentialPath string, run func(context.Context, *client.Client) error) error {
	loadDescription := LoadCluster
	if credentialPath == "" {
		loadDescription = ReadClusterFile
	}
	description, err := loadDescription(cmd)
	if err != nil {
		return err
	}
	return runWithServers(cmd, description, credentialPath, getStaffServerListPath(cmd, client.ApplyStoredStatement(description, "")), run)
}

// RunWithCluster is RunWithClient with description in place of the cluster file.
func RunWithCluster(cmd *cobra.Command, description *protocol.Cluster, role pki.Role, run func(context.Context, *client.Client) error) error {
	return runWithServers(cmd, description, getCredentialPath(cmd, role), getStaffServerListPath(cmd, description), run)
}

// RunWithServerList is RunWithClient with that client.Options.ServerListPath.
func RunWithServerList(cmd *cobra.Command, role pki.Role, serverListPath string, run func(context.Context, *client.Client) error) error {
	description, err := LoadCluster(cmd)
	if err != nil {
		return err
	}
	return runWithServers(cmd, description, getCredentialPath(cmd, role), cmp.Or(serverListPath, getStaffServerListPath(cmd, description)), run)
}

func runWithServers(cmd *cobra.Command, description *protocol.Cluster, credentialPath, serverListPath string, run func(context.Context, *client.Client) error) error {
	timeout, err := GetRetryTimeout(cmd)
	if err != nil {
		return err
	}
	ctx, observeAttempt, cancel := limitRetries(cmd.Context(), timeout)
	defer cancel(nil)
	options := client.Options{Connections: client.Pooled, Observer: observeAttempt, WriteWaitTimeout: timeout, ServerListPath: serverListPath}
	if credentialPath != "" {
		credential, err := LoadCredentialFile(cmd, credentialPath)
		if errors.Is(err, fs.ErrNotExist) && cmd.Flags().Lookup(CredentialFlag) != nil && !cmd.Flags().Changed(CredentialFlag) {
			return fmt.Errorf("%w: name your own credential with --%s", err, CredentialFlag)
		} else if err != nil {
			return err
		}
		options.Credential = &credential
	}
	exchange, err := client.New(description, options)
	if err != nil {
		return err
	}
	defer exchange.Close()
	err = run(ctx, exchange)
	// Only the servers' clocks decide, so the local one just explains a failure.
	if _, isUnavailable := errors.AsType[*client.UnavailableError](err); isUnavailable && credentialPath != "" && time.Now().After(options.Credential.Leaf.NotAfter) {
		return fmt.Errorf("%w\nThe credential expired at %s. The operator can renew it", err, FormatTime(options.Credential.Leaf.NotAfter.UnixMilli()))
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return fmt.Errorf("%w\nA replica runs an earlier release. Use that release's command line until all replicas are upgraded", err)
	}
	return ExplainUnavailability(err)
}

// ExplainUnavailability adds the likely cause to the error of a call that no replica completed.
func ExplainUnavailability(err error) error {
	unavailable, ok := errors.AsType[*client.UnavailableError](err)
	if !ok || len(unavailable.ServerErrors) == 0 || errors.Is(unavailable.Cause, context.Canceled) {
		return err
	}
	if _, isForeign := errors.AsType[x509.UnknownAuthorityError](err); isForeign {
		return fmt.Errorf("%w\nThese servers belong to another cluster, which the root key has not signed. After a restore without that key, get the new cluster.json from the operator", err)
	}
	if client.IsDataLoss(err) {
		return fmt.Errorf("%w\nNo replica has an intact copy of this history. The operator can put it back with 'fedfence backup repair'", err)
	}
	if slices.ContainsFunc(unavailable.ServerErrors, reportsOtherCause) {
		return err
	}
	for _, serverErr := range unavailable.ServerErrors {
		if !errors.Is(serverErr, syscall.ECONNREFUSED) {
			return fmt.Errorf("%w\nA majority of the ledger replicas must be running and reachable. 'fedfence status' shows each one. A read of old history also needs the object store, if there is one", err)
		}
	}
	if unavailable.IsPinned {
		return fmt.Errorf("%w\nThis command needs that replica, which is not running. 'fedfence status' shows each one", err)
	}
	return fmt.Errorf("%w\nThe cluster is not running. 'fedfence up' starts a local one", err)
}

// reportsOtherCause reports whether serverErr is a replica's answer that a missing majority does not explain, such as a quota.
func reportsOtherCause(serverErr error) bool {
	return connect.IsWireError(serverErr) && connect.CodeOf(serverErr) == connect.CodeUnavailable &&
		!slices.ContainsFunc([]string{"majority", "no leader", "recovering", "shutting down"}, func(cause string) bool { return strings.Contains(serverErr.Error(), cause) })
}

// FetchLedgerTime returns the time against which the ledger compares expiries and start times. The local clock may be wrong.
func FetchLedgerTime(ctx context.Context, exchange *client.Client) (time.Time, error) {
	info, err := exchange.GetClusterInfo(ctx)
	return time.UnixMilli(info.GetTimeMs()).UTC(), err
}

// ParseLedgerTime returns the value of a flag of the form that parseTime accepts. A duration starts at ledger time.
func ParseLedgerTime(cmd *cobra.Command, flagName string) (time.Time, error) {
	if parsed, isAbsolute := ParseAbsoluteTime(GetFlag(cmd, flagName)); isAbsolute {
		return parsed, nil
	}
	if _, err := ParseTime(flagName, GetFlag(cmd, flagName), time.Time{}); err != nil {
		return time.Time{}, err
	}
	now, err := FetchWithClient(cmd, NoRole, FetchLedgerTime)
	if err != nil {
		return time.Time{}, fmt.Errorf("--%s is a duration from ledger time: %w", flagName, err)
	}
	return ParseTime(flagName, GetFlag(cmd, flagName), now)
}

// IsLoopbackCluster reports whether only this machine can reach the cluster's servers.
func IsLoopbackCluster(description *protocol.Cluster) bool {
	return node.AreOnLoopback(slices.Concat(description.Ledgers, description.Gateways, description.Aggregators))
}
