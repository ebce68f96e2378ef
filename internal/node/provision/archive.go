package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DefaultArchiveName is that of the archive of a loopback cluster, in its cluster directory.
const DefaultArchiveName = "archive"

// GetArchivePath returns the path of the file that names the log archive, in a cluster directory or a node directory.
func GetArchivePath(directory string) string { return filepath.Join(directory, node.ArchiveFileName) }

// ConfigureArchive names the log archive in a cluster directory, and in the directories of its ledgers and gateways that are still there.
// A relative location.Directory is relative to the cluster directory. The zero location records that the cluster is to have no archive.
func ConfigureArchive(directory string, location objectstore.Location) error {
	cluster, err := protocol.LoadCluster(GetClusterPath(directory))
	if err != nil {
		return err
	}
	location.FormatVersion = objectstore.SettingsFormatVersion
	for _, name := range listLocalNodes(directory, cluster.Ledgers, cluster.Gateways) {
		if err := writeArchiveSettings(directory, name, location); err != nil {
			return err
		}
	}
	return jsonfile.WriteValue(GetArchivePath(directory), location, secretFileMode)
}

// ConfigureDefaultArchive archives to DefaultArchiveName, unless the operator has chosen or refused an archive.
func ConfigureDefaultArchive(directory string) error {
	if _, err := os.Stat(GetArchivePath(directory)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if key, err := readOptionalFile(getArchiveKeyPath(directory)); key == nil {
		return err // The cluster has no root yet.
	}
	if err := durable.MkdirAll(filepath.Join(directory, DefaultArchiveName), secretDirectoryMode); err != nil {
		return err
	}
	return ConfigureArchive(directory, objectstore.Location{Directory: DefaultArchiveName})
}

// copyArchiveSettings does nothing in a cluster directory without them.
func copyArchiveSettings(directory, nodeName string) error {
	var location objectstore.Location
	if err := jsonfile.ReadValue(GetArchivePath(directory), objectstore.SettingsFormatVersion, &location); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return writeArchiveSettings(directory, nodeName, location)
}

func writeArchiveSettings(directory, nodeName string, location objectstore.Location) error {
	path := GetArchivePath(GetNodePath(directory, nodeName))
	if location.Directory == "" && location.Endpoint == "" {
		return os.RemoveAll(path)
	}
	if location.Directory != "" && !filepath.IsAbs(location.Directory) {
		location.Directory = filepath.Join("..", "..", location.Directory)
	}
	return jsonfile.WriteValue(path, location, secretFileMode)
}
