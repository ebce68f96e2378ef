package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NewAuthorityCommand returns the commands that use the offline root key.
func NewAuthorityCommand() *cobra.Command {
	createRoot := &cobra.Command{
		Use:   "create-root",
		Short: "Give a cluster of an earlier release its offline root key",
		Long: `Write a new root key to --root, endorse it with ca.pem, and send it to all nodes. Clients pin it
at their next call, without a new cluster.json. 'fedfence init' and 'up' create the key themselves.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAuthorityChange(cmd, (*authorityChange).createRoot)
		},
	}
	rotate := &cobra.Command{
		Use:   "rotate",
		Short: "Add a new certificate authority, and renew the cluster directory's credentials",
		Long: `Replace ca.pem, make nodes and clients trust both authorities, and renew the credentials in the
cluster directory. The cluster keeps serving. It needs the root key, but not the previous ca.pem.
Then install each node's credential.pem, renew people's credentials, and run 'fedfence authority retire'.
Clients of 1716145b and earlier cannot follow, not even to revoke: upgrade them first.`,
		Example: "  fedfence authority rotate --root /mnt/offline/root.pem",
		RunE: func(cmd *cobra.Command, _ []string) error {
			return runAuthorityChange(cmd, (*authorityChange).rotateAuthority)
		},
	}
	retire := &cobra.Command{
		Use:   "retire",
		Short: "End the trust in every certificate authority but the newest",
		Long: `Make nodes and clients refuse every credential of an earlier authority, also on open connections.
It refuses while a node still uses one. It needs the root key, and cannot be undone.`,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := confirmRetirement(cmd); err != nil {
				return err
			}
			return runAuthorityChange(cmd, (*authorityChange).retireAuthorities)
		},
	}
	command.AddYesFlag(retire)
	retire.Flags().Bool(ignoreUnreachableFlag, false, "continue although nodes do not answer; each needs its renewed credential.pem to return")
	for _, cmd := range []*cobra.Command{createRoot, rotate, retire} {
		cmd.Args = command.RequireArguments(0, 0)
	}
	cmd := command.NewGroupCommand("authority", "Replace the certificate authority or name a witness, with the offline root key", createRoot, rotate, retire, newSetWitnessCommand())
	command.AddCredentialFlag(cmd, pki.RoleOperator)
	command.AddRootFlag(cmd)
	return command.AddRemoteFlags(cmd)
}

const ignoreUnreachableFlag = "ignore-unreachable"

// authorityChange is one run of an authority command. Repeating it after an interruption is safe.
type authorityChange struct {
	cmd       *cobra.Command
	exchange  *client.Client
	directory string
	// cluster is the cluster file, with the ledger's revoked nodes and checkpoint keys.
	cluster *protocol.Cluster
	nodes   []*listedNode
}

// authorityRecord is the output of the authority commands.
type authorityRecord struct {
	Sequence uint64 `json:"sequence"`
	// AdoptedNodes hold the statement. PendingNodes get it from the first replica that they reach.
	AdoptedNodes []command.UserText `json:"adopted_nodes"`
	PendingNodes []command.UserText `json:"pending_nodes"`
}

// runAuthorityChange calls change, which returns advice on the next steps, and sends the resulting statement to all nodes.
func runAuthorityChange(cmd *cobra.Command, change func(*authorityChange, context.Context) (advice string, err error)) error {
	if _, err := command.LoadCluster(cmd); err != nil {
		return err
	}
	c := &authorityChange{cmd: cmd, directory: command.GetClusterDirectory(cmd)}
	unlock, err := provision.LockDirectory(cmd.Context(), c.directory)
	if err != nil {
		return err
	}
	defer unlock()
	if c.cluster, err = protocol.LoadCluster(provision.GetClusterPath(c.directory)); err != nil {
		return err
	}
	return command.RunWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) error {
		c.exchange = exchange
		if err := c.readLedger(ctx); err != nil {
			return err
		}
		if err := c.checkNodeStatements(); err != nil {
			return err
		}
		advice, err := change(c, ctx)
		if err != nil {
			return err
		}
		record, err := c.sendStatement()
		if err != nil {
			return err
		}
		return command.PrintResult(cmd, record, func(writer io.Writer) {
			fmt.Fprintf(writer, "Statement:\t%d\nIn use at:\t%s\n", record.Sequence, command.JoinValues(record.AdoptedNodes))
			if len(record.PendingNodes) > 0 {
				fmt.Fprintf(writer, "NOT yet at:\t%s, until they reach a replica\n", command.JoinValues(record.PendingNodes))
			}
			fmt.Fprintf(writer, "\n%s\nBack up the cluster directory.\n", advice)
		})
	})
}

func formatRootAdvice(path string) string {
	return fmt.Sprintf("Move %s offline, and keep two copies: only it decrypts archives and backups, and leads clients to a restored cluster.", path)
}

func (c *authorityChange) createRoot(context.Context) (advice string, err error) {
	if len(c.cluster.RootKey) > 0 {
		return "The cluster already has a root key.", nil
	}
	path := command.GetRootPath(c.cmd)
	if err := provision.AddRoot(c.directory, path); err != nil {
		return "", err
	}
	c.cluster, err = protocol.LoadCluster(provision.GetClusterPath(c.directory))
	return formatRootAdvice(path) + "\nCopy " + archivekey.WriterFileName + " to the directory of each replica and gateway on another machine.", err
}

func (c *authorityChange) loadRoot() (*pki.Root, error) {
	if len(c.cluster.RootKey) == 0 {
		return nil, errors.New("the cluster has no root key: run 'fedfence authority create-root' first")
	}
	root, err := pki.LoadRoot(command.GetRootPath(c.cmd))
	if err != nil {
		return nil, err
	}
	return root, root.CheckCluster(c.cluster)
}

func (c *authorityChange) rotateAuthority(ctx context.Context) (string, error) {
	root, err := c.loadRoot()
	if err != nil {
		return "", err
	}
	if err := provision.AddAuthority(c.directory, root, c.cluster); err != nil {
		return "", err
	}
	// Nodes must trust the authority before one of them presents its certificate.
	if _, err := c.sendStatement(); err != nil {
		return "", err
	}
	err = provision.RenewNodeCredentials(c.directory, c.cluster)
	for _, role := range pki.ClientRoles {
		err = errors.Join(err, c.renewDefaultCredential(ctx, role))
	}
	if err != nil {
		return "", fmt.Errorf("%w\nThe new authority is in use. Run the command again to finish", err)
	}
	return `Both authorities are trusted. To finish:
  1. Copy nodes/NAME/credential.pem to each node on another machine. No restart is needed.
  2. Run 'fedfence credential renew' or 'issue' for each person, and restart the programs that use their credentials.
  3. Run 'fedfence authority retire'.`, nil
}

// renewDefaultCredential skips a credential that is absent, renewed, revoked or expired. It replaces
// the file only after the registration, without which a holder who was once revoked by name is refused.
func (c *authorityChange) renewDefaultCredential(ctx context.Context, role pki.Role) error {
	path := jsonfile.ResolvePath(provision.GetCredentialPath(c.directory, role))
	credential, holder, err := pki.LoadCredential(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	holders, err := listOutdatedHolders(ctx, c.exchange, c.cluster, []provision.Certificate{{Identity: holder, Certificate: credential.Leaf}})
	if len(holders) == 0 {
		return err
	}
	nextPath := path + ".next"
	_ = os.Remove(nextPath) // If the file of an interrupted run remains, the next call fails.
	certificate, err := provision.IssueCredential(c.directory, nextPath, holder, credential.Leaf.NotAfter)
	if err != nil {
		return err
	}
	if err := c.exchange.RegisterCredential(ctx, describeCertificate(certificate)); err != nil {
		return err
	}
	return durable.RenameFile(nextPath, path)
}

// listOutdatedHolders returns the people who have a valid certificate among certificates, but none from the newest authority of cluster.
func listOutdatedHolders(ctx context.Context, exchange *client.Client, cluster *protocol.Cluster, certificates []provision.Certificate) ([]string, error) {
	authority, err := cluster.ParseAuthority()
	if err != nil {
		return nil, err
	}
	revocations, err := exchange.GetRevocationList(ctx)
	if err != nil {
		return nil, err
	}
	isRenewed := map[string]bool{}
	for _, certificate := range certificates {
		if slices.Contains(pki.ClientRoles, certificate.Role) && !isRevoked(certificate, revocations) && time.Now().Before(certificate.NotAfter) {
			isRenewed[certificate.String()] = isRenewed[certificate.String()] || certificate.CheckSignatureFrom(authority) == nil
		}
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isRenewed)), func(holder string) bool { return isRenewed[holder] }), nil
}

func confirmRetirement(cmd *cobra.Command) error {
	certificates, err := provision.ListCertificates(command.GetClusterDirectory(cmd))
	if err != nil {
		return err
	}
	holders, err := command.FetchWithClient(cmd, pki.RoleOperator, func(ctx context.Context, exchange *client.Client) ([]string, error) {
		return listOutdatedHolders(ctx, exchange, exchange.Cluster(), certificates)
	})
	if err != nil {
		return err
	}
	if len(holders) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "These holders lose access until they get a new credential: %s.\n", strings.Join(holders, ", "))
	}
	return command.ConfirmAction(cmd, "Retire all earlier certificate authorities?")
}

func (c *authorityChange) retireAuthorities(context.Context) (string, error) {
	root, err := c.loadRoot()
	if err != nil {
		return "", err
	}
	if err := c.checkNodeCertificates(); err != nil {
		return "", err
	}
	return "Only the newest authority is trusted. If an earlier one was stolen, run 'fedfence node rotate-secret' for both roles.",
		provision.RetireAuthorities(c.directory, root, c.cluster)
}
