package operator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const archiveProbeTimeout = 30 * time.Second

func NewArchiveCommand() *cobra.Command {
	return command.NewGroupCommand("archive", "Configure and verify the log archive", newArchiveConfigureCommand(), newArchiveVerifyCommand())
}

// archiveOptions choose the log archive of a cluster directory.
type archiveOptions struct {
	archivePath    string
	refusesArchive bool
	// location is the result of resolveArchive.
	location objectstore.Location
}

func (o *archiveOptions) addArchiveFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&o.archivePath, "archive", "", "`LOCATION` of the log archive: a JSON file that names a bucket, or a directory that all ledgers share")
	cmd.Flags().BoolVar(&o.refusesArchive, "no-archive", false, "run without a log archive, so that the loss of most ledger disks loses writes and suspends all mandates")
	cmd.MarkFlagsMutuallyExclusive("archive", "no-archive")
}

// resolveArchive validates the flags for a cluster of nodes, before anything is written.
func (o *archiveOptions) resolveArchive(ctx context.Context, nodes []provision.Node) (err error) {
	if o.archivePath == "" {
		isRemote := func(planned provision.Node) bool {
			_, err := node.ParseHost(planned.Address) // Package provision reports it.
			return err == nil && !node.AreOnLoopback([]protocol.Server{{Address: planned.Address}})
		}
		if !o.refusesArchive && slices.ContainsFunc(nodes, isRemote) {
			return errors.New("a cluster beyond loopback needs a log archive to survive the loss of its ledger disks: pass --archive LOCATION, or --no-archive")
		}
		return nil
	}
	if _, err := os.Stat(o.archivePath); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--archive is %q, expected an existing directory, or a JSON file with format_version, endpoint, bucket, access_key_id and secret_access_key", o.archivePath)
	}
	if o.location, err = objectstore.LoadLocation(o.archivePath); err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	ctx, cancel := context.WithTimeout(ctx, archiveProbeTimeout)
	defer cancel()
	// A directory in a JSON file may be mounted only on the ledgers' machines.
	backend, err := o.location.NewBackend()
	if err == nil && o.location.Directory == "" {
		_, err = backend.ListDirectories(ctx)
	}
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	return nil
}

// saveArchive leaves the choice to 'fedfence up' if neither flag is set.
func (o *archiveOptions) saveArchive(clusterDirectory string) error {
	if o.archivePath == "" && !o.refusesArchive {
		return nil
	}
	return provision.ConfigureArchive(clusterDirectory, o.location)
}

func newArchiveConfigureCommand() *cobra.Command {
	var options archiveOptions
	cmd := &cobra.Command{
		Use:   "configure {--archive LOCATION | --no-archive}",
		Short: "Give an existing cluster directory a log archive, or another one",
		Long: `Write archive.json to the cluster directory, and to the directories of ledgers and gateways
that are still in it. Once the nodes have restarted with that file, the leader copies the
whole history to the archive, and then attaches it.`,
		Args: command.RequireArguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			directory := command.GetClusterDirectory(cmd)
			description, err := command.LoadCluster(cmd)
			switch {
			case err != nil:
				return err
			case options.archivePath == "" && !options.refusesArchive:
				return errors.New("pass --archive LOCATION, or --no-archive")
			case len(description.RootKey) == 0:
				return errors.New("the cluster has no key that could encrypt an archive: run 'fedfence authority create-root' first")
			}
			if err := options.resolveArchive(cmd.Context(), nil); err != nil {
				return err
			}
			if err := options.saveArchive(directory); err != nil {
				return err
			}
			return command.PrintResult(cmd, nil, func(writer io.Writer) {
				if options.refusesArchive {
					fmt.Fprintf(writer, "Delete %s from the directory of each ledger and gateway on another machine.\n", node.ArchiveFileName)
				} else {
					fmt.Fprintf(writer, "Copy %s and %s from %s to the directory of each ledger and gateway on another machine.\n", node.ArchiveFileName, archivekey.WriterFileName, directory)
				}
				fmt.Fprintln(writer, "Then restart the ledgers and gateways in turn.")
			})
		},
	}
	options.addArchiveFlags(cmd)
	return cmd
}
