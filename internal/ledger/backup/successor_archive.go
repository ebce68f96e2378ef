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

const (
	// successorRequestTimeout bounds a small request to a recorded archive, with its retries.
	successorRequestTimeout = 10 * time.Second
	// successorAttemptCount exceeds 1 so that a pause of this process does not fail such a request.
	successorAttemptCount = 2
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
// A successor that has written to its archive has served, so it becomes evidence even if it is among discarded.
func (s *Sources) openSuccessorArchives(ctx context.Context, e *evidence, discarded []protocol.ClusterID) {
	for _, source := range s.listArchives() {
		for _, cluster := range e.listReplacedClusters(discarded) {
			if slices.ContainsFunc(s.successorArchives, func(log *storedLog) bool { return log.clusterID == cluster }) {
				continue
			}
			switch log, err := s.openSuccessorArchive(ctx, source.archive, cluster, e); {
			case err != nil:
				slog.Warn("cannot read the log archive of the cluster from an earlier restore, which may have served and cannot be fenced there: never start it again", "cluster", cluster, "error", err)
			case log != nil:
				log.isOptional = true
				s.successorArchives, s.openTime = append(s.successorArchives, log), time.Now()
				if log.cluster != nil {
					s.successorClusters = append(s.successorClusters, log.cluster)
				}
			}
		}
	}
}

// tolerateFailure returns err, unless log is optional and ctx has not ended. It then only warns.
func (log *storedLog) tolerateFailure(ctx context.Context, err error) error {
	if err == nil || !log.isOptional || ctx.Err() != nil {
		return err
	}
	slog.Warn("cannot fence the cluster from an earlier restore in its log archive: never start it again", "cluster", log.clusterID, "error", err)
	return nil
}

// runSuccessorRequest repeats request only after successorRequestTimeout.
func runSuccessorRequest(ctx context.Context, request func(context.Context) error) error {
	for attempt := 1; ; attempt++ {
		attemptContext, cancel := context.WithTimeout(ctx, successorRequestTimeout)
		err := request(attemptContext)
		isTimeout := attemptContext.Err() != nil
		cancel()
		if err == nil || !isTimeout || attempt == successorAttemptCount {
			return err
		}
	}
}

// openSuccessorArchive returns nil if source names no archive of cluster, or cluster has never written to it.
// It adds a cluster that has written to e, also if the rest of its archive is unreadable.
func (s *Sources) openSuccessorArchive(ctx context.Context, source *logarchive.Reader, cluster protocol.ClusterID, e *evidence) (*storedLog, error) {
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
	var isArchive bool
	if err := runSuccessorRequest(ctx, func(ctx context.Context) (err error) {
		isArchive, err = hasLogObjects(ctx, backend, cluster)
		return err
	}); err != nil || !isArchive {
		return nil, err
	}
	e.addServedSuccessors(cluster)
	reader, err := logarchive.New(backend, cluster).OpenReader(ctx, s.key)
	if err != nil {
		return nil, err
	}
	return openEncryptedLog(ctx, location.Directory+location.Endpoint, cluster, reader)
}
