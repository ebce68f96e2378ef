package backup

// A successor's object in successorDirectory names its log archive, so that a later restore of the same log can fence it there.

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// encodeSuccessorArchive returns the location of the built cluster's archive. An interrupted run may have moved its file to the output directory.
func encodeSuccessorArchive(workDirectory string) ([]byte, error) {
	outputDirectory, err := filepath.Abs(filepath.Dir(workDirectory))
	if err != nil {
		return nil, err
	}
	var location objectstore.Location
	for _, directory := range []string{filepath.Join(workDirectory, builtDirectoryName), outputDirectory} {
		if err = jsonfile.ReadValue(provision.GetArchivePath(directory), objectstore.SettingsFormatVersion, &location); !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		location.Directory, err = filepath.Join(outputDirectory, provision.DefaultArchiveName), nil
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(location)
}

// openSuccessorArchives adds the recorded archives of successors that are not among the sources.
// It only warns of a failure, because the loss of such an archive may be the reason for this restore.
func (s *Sources) openSuccessorArchives(ctx context.Context, successors []protocol.ClusterID) {
	for _, source := range s.listArchives() {
		for _, cluster := range successors {
			if slices.ContainsFunc(s.successorArchives, func(log *storedLog) bool { return log.clusterID == cluster }) {
				continue
			}
			switch log, err := s.openSuccessorArchive(ctx, source.archive, cluster); {
			case err != nil:
				slog.Warn("cannot fence the cluster from an earlier restore in its log archive: never start it again", "cluster", cluster, "error", err)
			case log != nil:
				s.successorArchives, s.openTime = append(s.successorArchives, log), time.Now()
				if log.cluster != nil {
					s.successorClusters = append(s.successorClusters, log.cluster)
				}
			}
		}
	}
}

// openSuccessorArchive returns nil if source names no archive of cluster, or cluster has never written to it.
func (s *Sources) openSuccessorArchive(ctx context.Context, source *logarchive.Reader, cluster protocol.ClusterID) (*storedLog, error) {
	data, err := source.ReadObject(ctx, successorDirectory+"/"+cluster.String())
	if errors.Is(err, logarchive.ErrAbsent) || err == nil && len(data) == 0 {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var location objectstore.Location
	if err := json.Unmarshal(data, &location); err != nil || location.Directory == "" && location.Endpoint == "" {
		return nil, err
	}
	backend, err := newRetryingBackend(location)
	if err != nil {
		return nil, err
	}
	if isArchive, err := hasLogObjects(ctx, backend, cluster); err != nil || !isArchive {
		return nil, err
	}
	reader, err := logarchive.New(backend, cluster).OpenReader(ctx, s.key)
	if err != nil {
		return nil, err
	}
	return openEncryptedLog(ctx, location.Directory+location.Endpoint, cluster, reader)
}
