package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/ioqueue"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// quotaFile holds one SavedQuota per block of a study's latest round. Protobuf merges them when it parses the file.
const quotaFile = "%d.quota"

// quotaSaveTimeout is the longest time for which check-ins wait for a quota file.
const quotaSaveTimeout = 100 * time.Millisecond

// obsoleteExtensions are those of the files in which releases up to 1716145b kept appointments.
var obsoleteExtensions = []string{".turns", ".bookings", ".tmp"}

// discardInterval is the time between two searches for closed studies.
const discardInterval = 5 * time.Second

// retiredKeysFile keeps the tickets of open rounds valid across a rotation and a restart.
const retiredKeysFile, retiredKeysFormatVersion = "retired-keys.json", 1

type retiredKeys struct {
	FormatVersion int                `json:"format_version"`
	Keys          []round.RetiredKey `json:"keys"`
}

func (f *stateFiles) saveRetiredKeys(keys []round.RetiredKey) error {
	return jsonfile.WriteValue(filepath.Join(f.directory, retiredKeysFile), retiredKeys{retiredKeysFormatVersion, keys}, 0o600)
}

// stateFiles keep quota, tallies and retired keys across a restart of all aggregators.
// Losing them costs the rest of the open rounds' selections.
type stateFiles struct {
	// directory is named for the format version and the cluster, because a restore changes rounds and indexes.
	directory      string
	existedAtStart bool

	quotaWrites ioqueue.Queue
	// quotaRounds has the round of each study's file. It belongs to the tasks of quotaWrites.
	quotaRounds map[uint32]uint64
}

func openStateFiles(config *node.Config) (*stateFiles, error) {
	directory := filepath.Join(config.DataDirectory, fmt.Sprintf("schedule-1-%x", config.Cluster.ID[:]))
	err := durable.Mkdir(directory, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create schedule directory: %w", err)
	}
	return &stateFiles{directory: directory, existedAtStart: err != nil, quotaRounds: make(map[uint32]uint64)}, nil
}

func (f *stateFiles) getPath(format string, studyID uint32) string {
	return filepath.Join(f.directory, fmt.Sprintf(format, studyID))
}

// restoreState loads the files of earlier processes, and skips those that it cannot read.
func (s *server) restoreState() {
	entries, err := os.ReadDir(s.files.directory)
	for _, entry := range entries {
		if restoreErr := s.restoreFile(entry.Name()); restoreErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", entry.Name(), restoreErr))
		}
	}
	if err != nil {
		s.config.Logger.Warn("saved state not restored", "directory", s.files.directory, "error", err)
	}
}

func (s *server) restoreFile(name string) error {
	path := filepath.Join(s.files.directory, name)
	if slices.Contains(obsoleteExtensions, filepath.Ext(name)) {
		return os.Remove(path)
	}
	if name == retiredKeysFile {
		var saved retiredKeys
		err := jsonfile.ReadValue(path, retiredKeysFormatVersion, &saved)
		if err == nil {
			s.aggregator.SetRetiredKeys(saved.Keys)
		}
		return err
	}
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if name == tallyFile {
		return s.restoreTallies(data)
	}
	var studyID uint32
	if _, err := fmt.Sscanf(name, quotaFile, &studyID); err != nil {
		return fmt.Errorf("unknown file name: %w", err)
	}
	known := new(fedfencev1.SavedQuota)
	if err := proto.Unmarshal(data, known); err != nil {
		return err
	}
	known.StudyId = studyID
	s.aggregator.RecordQuota(known)
	return nil
}

// runDiscards discards closed studies until ctx ends.
func (s *server) runDiscards(ctx context.Context) {
	for isDiscarded := make(map[uint32]bool); timeutil.Sleep(ctx, discardInterval) == nil; {
		for _, studyID := range s.view.ListStudyIDs() {
			isDiscarded[studyID] = isDiscarded[studyID] || s.discardClosedStudy(studyID)
		}
	}
}

// discardClosedStudy frees the memory and the files of a study if it is closed and its last round has ended.
func (s *server) discardClosedStudy(studyID uint32) (isDiscarded bool) {
	if !view.HasEnded(s.view.GetStudy(studyID)) {
		return false
	}
	s.aggregator.DiscardStudy(studyID)
	s.environment.models.Delete(studyID)
	if err := os.Remove(s.files.getPath(quotaFile, studyID)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("file of a closed study not removed", "study_id", studyID, "error", err)
	}
	return true
}

// savingEnvironment writes each block of quota to a file before the aggregator uses it, unless the disk is slow.
type savingEnvironment struct{ *environment }

func (e savingEnvironment) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	response, err := e.environment.RequestQuota(ctx, request)
	if err != nil {
		return nil, err
	}
	studyID, quota := request.GetStudyId(), &fedfencev1.SavedQuota{Round: request.GetRound(), Limits: response.GetLimits()}
	e.files.quotaWrites.RunTask(quotaSaveTimeout, func() {
		if err := e.files.saveQuota(studyID, quota); err != nil {
			e.config.Logger.Warn("quota not saved", "study_id", studyID, "error", err)
		}
	})
	return response, nil
}

// saveQuota does not fsync, because check-ins wait for it. Publication limits a cohort that a lost block enlarges.
func (f *stateFiles) saveQuota(studyID uint32, quota *fedfencev1.SavedQuota) error {
	flags := os.O_WRONLY | os.O_CREATE | os.O_APPEND
	if quota.GetRound() < f.quotaRounds[studyID] {
		return nil
	} else if quota.GetRound() > f.quotaRounds[studyID] {
		f.quotaRounds[studyID], flags = quota.GetRound(), flags|os.O_TRUNC
	}
	data, err := proto.Marshal(quota)
	if err != nil {
		return err
	}
	file, err := durable.OpenFile(f.getPath(quotaFile, studyID), flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
