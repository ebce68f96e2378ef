package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// SourceOptions name the sources of a restore or a repair.
type SourceOptions struct {
	// Locations are backups, log archives, node directories, ledger exports, and the settings files of buckets.
	Locations []string
	// DataDirectories maps a node directory to its data directory, if that is elsewhere.
	DataDirectories map[string]string
	// ClusterDirectory is that of the sources' cluster. By default it is one that contains a source, or that made a backup.
	ClusterDirectory string
	// RootPath defaults to the root file in ClusterDirectory.
	RootPath string
	// ClusterID, unless it is zero, selects another cluster than the latest in the sources.
	ClusterID protocol.ClusterID
}

// Sources is what remains of one cluster.
type Sources struct {
	// SourceOptions has the defaults filled in. ClusterDirectory and RootPath stay empty if there is none.
	SourceOptions
	// Cluster is the latest description in the sources.
	Cluster *protocol.Cluster

	logs  logSet
	nodes []*node.Config
	// bucketPaths are the settings files of stores that may hold evicted history.
	bucketPaths []string
	exportPaths []string
	// earlierExports are those of exportPaths that belong to another cluster than the selected one.
	earlierExports []earlierExport
	// servedSuccessors are later clusters of which the sources have data.
	servedSuccessors []protocol.ClusterID
	// directories are all known cluster directories, and directorySuccessors the clusters outside the lineage that they name.
	directories         []clusterDirectory
	directorySuccessors []protocol.ClusterID
	// successorClusters are the known descriptions of later clusters.
	successorClusters []*protocol.Cluster
	linkedArchives    []*linkedArchive
	// builtID is that of the restore's result, once that is being published.
	builtID protocol.ClusterID
	// hasForeignDirectory is set if ClusterDirectory is not that of Cluster.
	hasForeignDirectory bool
	key                 *archivekey.PrivateKey
	// openTime follows the reads of the logs' ends.
	openTime time.Time
}

// OpenSources reads only the descriptions and ends of the sources.
func OpenSources(ctx context.Context, options SourceOptions) (*Sources, error) {
	directories := listClusterDirectories(options)
	s := &Sources{SourceOptions: options, directories: directories}
	for _, directory := range directories {
		if path := provision.GetRootPath(directory.path); s.RootPath == "" && hasFile(path) {
			s.RootPath = path
		}
	}
	for _, location := range options.Locations {
		if err := s.openLocation(ctx, location); err != nil {
			return nil, fmt.Errorf("source %s: %w", location, err)
		}
	}
	s.openTime = time.Now()
	if err := s.selectCluster(directories); err != nil {
		return nil, err
	}
	return s, s.openExports()
}

func hasFile(pathElements ...string) bool {
	_, err := os.Stat(filepath.Join(pathElements...))
	return err == nil
}

func (s *Sources) openLocation(ctx context.Context, location string) error {
	info, err := os.Stat(location)
	if err != nil {
		return err
	}
	if audit.IsExportFile(location) {
		s.exportPaths = append(s.exportPaths, location)
		return nil
	}
	if hasFile(location, node.SettingsFileName) {
		config, err := node.LoadConfig(location)
		if err == nil {
			config.DataDirectory = cmp.Or(s.DataDirectories[location], config.DataDirectory)
			s.nodes = append(s.nodes, config)
		}
		return err
	}
	logCount := len(s.logs.logs)
	if hasFile(location, manifestName) {
		log, err := openUnencryptedLog(location)
		if err != nil {
			return err
		}
		s.logs.logs = append(s.logs.logs, log)
	}
	if err := s.openEncryptedLogs(ctx, location); err != nil || len(s.logs.logs) > logCount {
		return err
	}
	if info.IsDir() {
		return errors.New("the directory holds no complete backup, no log archive and no node")
	}
	s.bucketPaths = append(s.bucketPaths, location)
	return nil
}

func (s *Sources) openEncryptedLogs(ctx context.Context, location string) error {
	backend, err := openRetryingBackend(location)
	if err != nil {
		return err
	}
	clusters, err := logarchive.ListClusters(ctx, backend)
	if err != nil {
		return err
	}
	var keyErr error
	logCount := len(s.logs.logs)
	for _, cluster := range clusters {
		// A bucket of evicted history has the same prefixes.
		if isArchive, err := hasLogObjects(ctx, backend, cluster); err != nil {
			return err
		} else if !isArchive {
			continue
		}
		if s.RootPath == "" {
			return errors.New("it is encrypted: name the exchange's root.pem with --root")
		}
		if s.key, err = archivekey.LoadPrivateKey(s.RootPath); err != nil {
			return err
		}
		reader, err := logarchive.New(backend, cluster).OpenReader(ctx, s.key)
		if errors.Is(err, logarchive.ErrWrongKey) {
			keyErr = err // Another exchange may share the location.
			continue
		} else if err != nil {
			return err
		}
		log, err := openEncryptedLog(ctx, location, cluster, reader)
		if err != nil {
			return err
		}
		s.logs.logs = append(s.logs.logs, log)
	}
	if len(s.logs.logs) > logCount {
		return nil
	}
	return keyErr
}

func hasLogObjects(ctx context.Context, backend objectstore.Backend, cluster protocol.ClusterID) (bool, error) {
	for _, directory := range []string{"heartbeats", "records", "tail"} {
		if names, err := backend.ListNames(ctx, cluster.String()+"/"+directory, ""); err != nil || len(names) > 0 {
			return true, err
		}
	}
	return false, nil
}
