package server

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// The files of one study.
const (
	// bookingsFile holds schedule records, followed by their CRC-32.
	bookingsFile = "%d.turns"
	// format1BookingsFile has records of format 1. The next save replaces it.
	format1BookingsFile = "%d.bookings"
	// quotaFile holds one SavedQuota per block of the latest round. Protobuf merges them when it parses the file.
	quotaFile = "%d.quota"
	// temporaryFile becomes a bookingsFile.
	temporaryFile = "bookings.tmp"
)

const (
	// A study's bookings are saved at most every saveInterval, and once the
	// changes are more than the number of its bookings divided by saveDivisor.
	saveInterval    = 5 * time.Second
	saveDivisor     = 64
	savedChunkCount = 10_000
)

// retiredKeysFile keeps the tickets of open rounds valid across a rotation and a restart.
const retiredKeysFile, retiredKeysFormatVersion = "retired-keys.json", 1

type retiredKeys struct {
	FormatVersion int                `json:"format_version"`
	Keys          []round.RetiredKey `json:"keys"`
}

func (f *stateFiles) saveRetiredKeys(keys []round.RetiredKey) error {
	return jsonfile.WriteValue(filepath.Join(f.directory, retiredKeysFile), retiredKeys{retiredKeysFormatVersion, keys}, 0o600)
}

// stateFiles keep appointments and quota across a restart of all aggregators.
// Losing them costs connections, and the rest of the open rounds' selections.
type stateFiles struct {
	// directory is named for the format version and the cluster, because a restore changes rounds and indexes.
	directory      string
	existedAtStart bool

	mu sync.Mutex
	// savedQuotas holds the latest response in each study's quotaFile.
	savedQuotas map[uint32]savedQuota
}

type savedQuota struct {
	round    uint64
	response *fedfencev1.RequestQuotaResponse
}

func openStateFiles(config *node.Config) (*stateFiles, error) {
	directory := filepath.Join(config.DataDirectory, fmt.Sprintf("schedule-1-%x", config.Cluster.ID[:]))
	err := os.Mkdir(directory, 0o700)
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("create schedule directory: %w", err)
	}
	return &stateFiles{directory: directory, existedAtStart: err != nil, savedQuotas: make(map[uint32]savedQuota)}, nil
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
		s.config.Logger.Warn("saved schedules not restored", "directory", s.files.directory, "error", err)
	}
}

func (s *server) restoreFile(name string) error {
	path := filepath.Join(s.files.directory, name)
	if name == temporaryFile {
		return nil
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
	var studyID uint32
	for format, recordSize := range map[string]int{bookingsFile: schedule.RecordSize, format1BookingsFile: schedule.Format1RecordSize} {
		if _, err := fmt.Sscanf(name, format, &studyID); err == nil {
			return restoreBookings(s.aggregator.GetSchedule(studyID), data, recordSize)
		}
	}
	if _, err := fmt.Sscanf(name, quotaFile, &studyID); err != nil {
		return fmt.Errorf("unknown file name: %w", err)
	}
	known := new(fedfencev1.SavedQuota)
	if err := proto.Unmarshal(data, known); err != nil {
		return err
	}
	s.aggregator.SetKnownQuota(studyID, known)
	return nil
}

func restoreBookings(bookings *schedule.Schedule, data []byte, recordSize int) error {
	size := len(data) - crc32.Size
	if size < 0 || crc32.ChecksumIEEE(data[:size]) != binary.BigEndian.Uint32(data[size:]) {
		return fmt.Errorf("the checksum of %d bytes does not match", len(data))
	}
	return bookings.MergeRecords(data[:size], recordSize, false)
}

// runBookingSaves saves changed bookings until ctx ends, and then once more. It also discards closed studies.
func (s *server) runBookingSaves(ctx context.Context) {
	savedCounts, isDiscarded := make(map[uint32]uint64), make(map[uint32]bool)
	for isLast := false; !isLast; {
		isLast = timeutil.Sleep(ctx, saveInterval) != nil
		for _, studyID := range s.view.ListStudyIDs() {
			if isDiscarded[studyID] = isDiscarded[studyID] || s.discardClosedStudy(studyID); isDiscarded[studyID] {
				continue
			}
			bookings := s.aggregator.GetSchedule(studyID)
			status := bookings.GetStatus()
			if changeCount := status.ChangeCount - savedCounts[studyID]; changeCount == 0 || !isLast && changeCount <= uint64(status.CoveredCount/saveDivisor) {
				continue
			}
			savedCounts[studyID] = status.ChangeCount
			if err := s.files.saveBookings(studyID, bookings); err != nil {
				s.config.Logger.Warn("bookings not saved", "study_id", studyID, "error", err)
			}
		}
	}
}

// discardClosedStudy frees the memory and the files of a study if it is closed and its last round has ended.
func (s *server) discardClosedStudy(studyID uint32) (isDiscarded bool) {
	study := s.view.GetStudy(studyID)
	if !view.HasEnded(study) {
		return false
	}
	s.aggregator.DiscardSchedule(study)
	s.environment.models.Delete(studyID)
	for _, format := range []string{bookingsFile, format1BookingsFile, quotaFile} {
		if err := os.Remove(s.files.getPath(format, studyID)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			s.config.Logger.Warn("file of a closed study not removed", "study_id", studyID, "error", err)
		}
	}
	return true
}

// saveBookings does not fsync, which would delay the log of a replica on the same disk.
func (f *stateFiles) saveBookings(studyID uint32, bookings *schedule.Schedule) error {
	file, err := os.OpenFile(filepath.Join(f.directory, temporaryFile), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(writeBookings(file, bookings), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.getPath(bookingsFile, studyID)); err != nil {
		return err
	}
	return os.RemoveAll(f.getPath(format1BookingsFile, studyID))
}

func writeBookings(file io.Writer, bookings *schedule.Schedule) error {
	checksum := crc32.NewIEEE()
	for patients := bookings.ListPatients(); !patients.IsEmpty(); {
		if _, err := io.MultiWriter(file, checksum).Write(bookings.TakeRecords(patients, savedChunkCount)); err != nil {
			return err
		}
	}
	_, err := file.Write(checksum.Sum(nil))
	return err
}

// savingEnvironment writes each block of quota to a file before the aggregator uses it.
type savingEnvironment struct{ *environment }

func (e savingEnvironment) RequestQuota(ctx context.Context, request *fedfencev1.RequestQuotaRequest) (*fedfencev1.RequestQuotaResponse, error) {
	response, err := e.environment.RequestQuota(ctx, request)
	if err == nil {
		if err := e.files.saveQuota(request.GetStudyId(), savedQuota{request.GetRound(), response}); err != nil {
			e.config.Logger.Warn("quota not saved", "study_id", request.GetStudyId(), "error", err)
		}
	}
	return response, err
}

// saveQuota does not fsync, because check-ins wait for it. Publication limits a cohort that a power loss enlarges.
func (f *stateFiles) saveQuota(studyID uint32, quota savedQuota) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	previous, flags := f.savedQuotas[studyID], os.O_WRONLY|os.O_CREATE|os.O_APPEND
	if quota == previous || quota.round < previous.round {
		return nil
	}
	if f.savedQuotas[studyID] = quota; quota.round > previous.round {
		flags |= os.O_TRUNC
	}
	data, err := proto.Marshal(&fedfencev1.SavedQuota{Round: quota.round, Limits: quota.response.GetLimits()})
	if err != nil {
		return err
	}
	file, err := os.OpenFile(f.getPath(quotaFile, studyID), flags, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}
