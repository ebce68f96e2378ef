package backup

// A log is complete only if no cluster outside its lineage can have served after it. Links between archives lead to those clusters:
// a restore records its result in successorDirectory of every archive that it reaches, and those archives in its cluster directory.

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/node/archivekey"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// successorRequestTimeout bounds a small request to a recorded archive, with its retries.
	successorRequestTimeout = 10 * time.Second
	// successorAttemptCount exceeds 1 so that a pause of this process does not fail such a request.
	successorAttemptCount = 2
	// predecessorArchivesName is the file in a restored cluster's directory that has its predecessorArchives.
	predecessorArchivesName          = "predecessor-archives.json"
	predecessorArchivesFormatVersion = 1
)

// archiveLink names the log archive of a cluster. Location is empty if it has none, or that is unknown.
type archiveLink struct {
	ClusterID protocol.ClusterID   `json:"cluster_id"`
	Location  objectstore.Location `json:"location"`
}

type predecessorArchives struct {
	FormatVersion int           `json:"format_version"`
	Links         []archiveLink `json:"archives"`
}

// linkedArchive is a source, or an archive to which links lead from one.
type linkedArchive struct {
	archiveLink
	backend objectstore.Backend
	// isOptional is set unless it is a source of the selected cluster or of a successor. Its failure may be the reason for the restore, so it must not block that.
	isOptional bool
	// log is nil until the cluster has written to the archive, and for a predecessor that is no source.
	log *storedLog
	// readErr is that of the last read. Such an archive is not used again.
	readErr error
}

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

// linkSourceArchives adds the archives among the sources, also those of other clusters than the selected one.
func (s *Sources) linkSourceArchives() error {
	for _, log := range s.listArchives() {
		location, err := objectstore.LoadLocation(log.location)
		if err != nil {
			return err
		}
		backend, err := newRetryingBackend(location)
		if err != nil {
			return err
		}
		s.linkedArchives = append(s.linkedArchives, &linkedArchive{archiveLink: archiveLink{log.clusterID, location}, backend: backend, isOptional: s.isPredecessor(log.clusterID), log: log})
	}
	return nil
}

func (s *Sources) isPredecessor(cluster protocol.ClusterID) bool {
	return slices.Contains(s.Cluster.PreviousIDs, cluster)
}

func (s *Sources) isInLineage(cluster protocol.ClusterID) bool {
	return cluster == s.ClusterID || s.isPredecessor(cluster)
}

// addLink ignores a link without a location, and a known one. A cluster can have several, as its archive and a copy.
func (s *Sources) addLink(link archiveLink) {
	backend, err := newRetryingBackend(link.Location)
	if err == nil && !slices.ContainsFunc(s.linkedArchives, func(known *linkedArchive) bool {
		return known.ClusterID == link.ClusterID && isSameLocation(known.Location, link.Location)
	}) {
		s.linkedArchives = append(s.linkedArchives, &linkedArchive{archiveLink: link, backend: backend, isOptional: true})
	}
}

// sharesHistory reports whether the cluster of directory is in the lineage, or replaces a cluster that is. A rehearsal has another root, and replaces none.
func (s *Sources) sharesHistory(directory clusterDirectory) bool {
	cluster := directory.cluster
	hasSameRoot := bytes.Equal(cluster.RootKey, s.Cluster.RootKey)
	if len(s.Cluster.RootKey) == 0 { // A successor's root is endorsed, or was named with --root. A rehearsal creates an unendorsed one in its directory.
		hasSameRoot = len(cluster.RootEndorsement) > 0 || len(cluster.RootKey) == 0 || !hasFile(provision.GetRootPath(directory.path))
	}
	return s.isInLineage(cluster.ID) || hasSameRoot && slices.ContainsFunc(cluster.PreviousIDs, s.isInLineage)
}

// readDirectories adds the successors and the archives that the directories of clusters with a shared history name.
func (s *Sources) readDirectories() {
	for _, directory := range s.directories {
		cluster := directory.cluster
		if cluster == nil || !s.sharesHistory(directory) {
			continue
		}
		if !s.isInLineage(cluster.ID) {
			s.successorClusters = append(s.successorClusters, cluster)
			s.directorySuccessors = slices.DeleteFunc(slices.Concat(s.directorySuccessors, cluster.PreviousIDs, []protocol.ClusterID{cluster.ID}), s.isInLineage)
		}
		s.addDirectoryLinks(directory)
	}
}

func (s *Sources) addDirectoryLinks(directory clusterDirectory) {
	if s.key == nil {
		key, err := archivekey.LoadPrivateKey(s.RootPath)
		if err != nil {
			return // A rehearsal needs no root, and fenceCluster reports the error.
		}
		s.key = key
	}
	if location, err := objectstore.LoadLocation(provision.GetArchivePath(directory.path)); err == nil {
		s.addLink(archiveLink{directory.cluster.ID, location})
	}
	var stored predecessorArchives
	if err := jsonfile.ReadValue(filepath.Join(directory.path, predecessorArchivesName), predecessorArchivesFormatVersion, &stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("cannot look for other restores in the log archives of earlier clusters", "error", err)
	}
	for _, link := range stored.Links {
		s.addLink(link)
	}
}

// savePredecessorArchives lets a restore of the built cluster find a cluster that replaced it while its archive was unreachable.
func (s *Sources) savePredecessorArchives(builtDirectory string) error {
	stored := predecessorArchives{FormatVersion: predecessorArchivesFormatVersion}
	for _, archive := range s.linkedArchives {
		stored.Links = append(stored.Links, archive.archiveLink)
	}
	if len(stored.Links) == 0 {
		return nil
	}
	return jsonfile.WriteValue(filepath.Join(builtDirectory, predecessorArchivesName), stored, fileMode)
}

func (s *Sources) listReachableArchives() []*linkedArchive {
	return slices.DeleteFunc(slices.Clone(s.linkedArchives), func(archive *linkedArchive) bool { return archive.readErr != nil })
}

// followLinks reads every linked archive, and adds to e each cluster outside the lineage that it finds.
// It omits one of discarded only if that cluster has linked archives, which are all reachable and have no log.
func (s *Sources) followLinks(ctx context.Context, e *evidence, discarded []protocol.ClusterID) error {
	for index := 0; index < len(s.linkedArchives); index++ { //nolint:intrange // readLinkedArchive appends to the slice.
		archive := s.linkedArchives[index]
		if archive.readErr != nil || archive.ClusterID == s.builtID {
			continue
		}
		archive.readErr = s.readLinkedArchive(ctx, archive, e, discarded)
		if err := archive.tolerateFailure(ctx, archive.readErr); err != nil {
			return err
		}
		if archive.readErr != nil && s.isPredecessor(archive.ClusterID) && !slices.Contains(e.unreadPredecessors, archive.ClusterID) {
			e.unreadPredecessors = append(e.unreadPredecessors, archive.ClusterID)
		}
	}
	for _, cluster := range discarded {
		archives := slices.DeleteFunc(slices.Clone(s.linkedArchives), func(archive *linkedArchive) bool { return archive.ClusterID != cluster })
		isVerified := len(archives) > 0 && !slices.ContainsFunc(archives, func(archive *linkedArchive) bool { return archive.readErr != nil })
		if !s.isInLineage(cluster) && !isVerified {
			e.addUnverifiedSuccessor(cluster)
		}
	}
	return nil
}

func (s *Sources) readLinkedArchive(ctx context.Context, archive *linkedArchive, e *evidence, discarded []protocol.ClusterID) error {
	if archive.log == nil && !s.isPredecessor(archive.ClusterID) {
		if err := s.openLinkedLog(ctx, archive, e); err != nil {
			return err
		}
	}
	links, err := s.listSuccessors(ctx, archive)
	for _, link := range links {
		if link.ClusterID == s.builtID {
			continue
		}
		if !s.isInLineage(link.ClusterID) {
			e.addSuccessors([]protocol.ClusterID{link.ClusterID}, discarded)
		}
		s.addLink(link)
	}
	return err
}

// openLinkedLog adds a successor that has written to its archive to e, also if the rest of that is unreadable.
func (s *Sources) openLinkedLog(ctx context.Context, archive *linkedArchive, e *evidence) error {
	var hasLog bool
	if err := archive.runRequest(ctx, func(ctx context.Context) (err error) {
		hasLog, err = hasLogObjects(ctx, archive.backend, archive.ClusterID)
		return err
	}); err != nil || !hasLog {
		return err
	}
	isSuccessor := archive.ClusterID != s.ClusterID
	if isSuccessor {
		e.addServedSuccessors(archive.ClusterID)
	}
	return archive.runRequest(ctx, func(ctx context.Context) error {
		reader, err := logarchive.New(archive.backend, archive.ClusterID).OpenReader(ctx, s.key)
		if err != nil {
			return err
		}
		if archive.log, err = openEncryptedLog(ctx, archive.backend.String(), archive.ClusterID, reader); err != nil {
			return err
		}
		if s.openTime = time.Now(); isSuccessor && archive.log.cluster != nil {
			s.successorClusters = append(s.successorClusters, archive.log.cluster)
		}
		return nil
	})
}

// listSuccessors returns the clusters that archive records. One whose object is damaged has no location.
func (s *Sources) listSuccessors(ctx context.Context, archive *linkedArchive) (links []archiveLink, _ error) {
	err := archive.runRequest(ctx, func(ctx context.Context) error {
		reader, err := logarchive.New(archive.backend, archive.ClusterID).OpenReader(ctx, s.key)
		if errors.Is(err, logarchive.ErrAbsent) && archive.log == nil {
			return nil
		} else if err != nil {
			return err
		}
		names, err := reader.ListNames(ctx, successorDirectory)
		links = nil
		for _, name := range names {
			var link archiveLink
			if link.ClusterID.UnmarshalText([]byte(name)) != nil {
				continue
			}
			if data, readErr := reader.ReadObject(ctx, successorDirectory+"/"+name); readErr == nil {
				_ = json.Unmarshal(data, &link.Location) // An earlier release stored no location.
			} else if !isDamage(readErr) {
				err = readErr
			}
			links = append(links, link)
		}
		return err
	})
	return links, err
}

// tolerateFailure returns err, unless the archive is optional and ctx has not ended. It then only warns.
func (a *linkedArchive) tolerateFailure(ctx context.Context, err error) error {
	if err == nil {
		return nil
	} else if !a.isOptional || ctx.Err() != nil {
		return fmt.Errorf("log archive of cluster %v in %v: %w", a.ClusterID, a.backend, err)
	}
	slog.Warn("cannot read, fence or record this restore in the log archive of a replaced cluster: never start that cluster again, and restore its log only with --confirm-incomplete", "cluster", a.ClusterID, "error", err)
	return nil
}

// runRequest bounds the duration of request if the archive is optional.
func (a *linkedArchive) runRequest(ctx context.Context, request func(context.Context) error) error {
	if a.isOptional {
		return runSuccessorRequest(ctx, request)
	}
	return request(ctx)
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
