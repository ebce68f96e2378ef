// Package modelstore keeps a ledger replica's model files.
//
// A candidate is written once, under a name that holds its round and its hash,
// and stays there until it is archived. It becomes readable when the ledger commits a version with
// that round and hash, and is deleted when the round ends in any other way, or when one of its mandates ends:
//
//	studies/STUDY/ROUND>>16/ROUND>>8&255/ROUND-HASH   candidates and models of rounds
//	studies/.../ROUND-HASH-TERMHASH.derivation1       large candidates, as sums to apply to the parent
//	studies/STUDY/rollbacks/VERSION-HASH              copies of the models that rollbacks name
//	initial/NAMEHASH-HASH                             candidates and models of version 0
//	temporary/                                        incomplete writes, removed by Open
//	progress.json                                     where cleanup, repair and scrub resume
//
// Invariants:
//   - A file appears under its final name only after its content is fsynced.
//   - A model is returned only for a version that the local ledger has applied,
//     and only if it matches that version's hash. The difference between two
//     candidates of a round is a revoked patient's update.
//   - A derivation is deleted only after the model that it defines is stored, if that was published.
//   - Staging checks the ledger and renames under Store.mutex, and cleanup takes
//     that mutex after it has seen the round end. Every candidate is therefore
//     either refused or visible to the cleanup of its round.
//
// The package starts no background work and reads no clock: its owner calls
// PrepareDirectories, DeleteEndedCandidates, RegisterInheritedCandidates, DeleteObsoleteCandidates, RepairHeadModels, RepairNewVersions, RetryMissingModels, ScrubNextModel,
// CheckFiles, ArchiveModels, UploadModels and SaveProgress.
package modelstore

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/durable/durablevfs"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
)

var (
	// ErrRoundNotOpened means that the local ledger has not applied the round's opening yet.
	ErrRoundNotOpened = errors.New("round has not opened on this replica")
	// ErrRoundEnded means that the round was aborted, or published another model.
	ErrRoundEnded = errors.New("round has ended")
	// ErrStudyExists means that the study was created with another initial model.
	ErrStudyExists = errors.New("study exists with another initial model")
	// ErrNotCommitted means that the local ledger has not applied the version.
	ErrNotCommitted = errors.New("version is not committed on this replica")
	// ErrMissing means that a committed model has no intact copy.
	ErrMissing = errors.New("model file is missing or corrupt")
)

// Ledger is the applied ledger state. Its results are read-only.
type Ledger interface {
	// ListStudies returns all studies in the order of their IDs, which are dense from 1.
	ListStudies() []*fedfencev1.Study
	ListRounds(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Round, error)
	// ListVersions returns up to limit consecutive versions, without manifests.
	ListVersions(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error)
}

// Peer returns the result of ReadLocal on another replica. Its error wraps
// ErrMissing only if that replica answered so.
type Peer func(ctx context.Context, studyID uint32, version uint64) ([]byte, error)

// Config holds the dependencies of a Store. Archive, Objects and the last four fields are optional.
type Config struct {
	FS        vfs.FS
	Directory string
	Ledger    Ledger
	Archive   Archive
	// ListPeers returns the other replicas in a stable order.
	ListPeers func() []Peer
	// CheckDiskSpace returns an error if writing sizeBytes would use the space
	// that is reserved for consent writes.
	CheckDiskSpace func(sizeBytes int64) error
	Objects        objectstore.Store
	Logger         *slog.Logger
	// KeepsNoCopies is set for a gateway, where nothing would archive or delete a model that a read has fetched.
	KeepsNoCopies bool
	// IsSegmentLost reports whether no source has a segment of the ledger.
	IsSegmentLost func(segment.Reference) bool
	// IsLossAccepted reports whether the ledger records that no member had a model. That stands for the answer of a peer that is down.
	IsLossAccepted func(studyID uint32, version uint64) bool
	// AllowsArchiveGaps reports whether every replica can read a state in which a block without a segment precedes one with a segment.
	AllowsArchiveGaps func() bool
}

// Store is safe for concurrent use.
type Store struct {
	config Config
	files  *durablevfs.FileWriter
	// preferredPeer is the index of the peer that last supplied a model.
	preferredPeer    atomic.Int32
	repairCount      atomic.Uint64
	materializations singleflight.Group
	// writingBytes is the size of the writes in progress, which the free space may not reflect yet.
	writingBytes atomic.Int64
	candidates   openCandidates

	// mutex orders staging and cleanup. It is never held across an fsync or a fetch.
	mutex    sync.Mutex
	progress progress
	// inheritedInitial holds the file names in initial/ that an earlier process
	// wrote and this one has not staged again.
	inheritedInitial map[string]bool
}

// Open opens the store in config.Directory, and creates it if it does not exist.
func Open(config Config) (*Store, error) {
	files, err := durablevfs.NewFileWriter(config.FS, config.Directory)
	if err != nil {
		return nil, fmt.Errorf("open model store %s: %w", config.Directory, err)
	}
	s := &Store{config: config, files: files, inheritedInitial: make(map[string]bool)}
	s.candidates.rounds = make(map[roundKey]*roundCandidates)
	names, err := listFiles(config.FS, s.getInitialDirectory())
	if err != nil {
		return nil, fmt.Errorf("open model store %s: %w", config.Directory, err)
	}
	for _, name := range names {
		s.inheritedInitial[name] = true
	}
	s.loadProgress()
	s.resetObjectProgress()
	return s, nil
}

// GetRepairCount returns the number of models fetched from peers since Open.
func (s *Store) GetRepairCount() uint64 { return s.repairCount.Load() }

// storeModel makes model durable at path, unless admit returns an error. It
// calls admit before writing, and again under s.mutex together with the rename.
func (s *Store) storeModel(path string, model []byte, admit func() error) error {
	commit := func(rename func() error) error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if err := admit(); err != nil {
			return err
		}
		return rename()
	}
	if err := commit(func() error { return nil }); err != nil {
		return err
	}
	defer s.writingBytes.Add(-int64(len(model)))
	if err := s.config.CheckDiskSpace(s.writingBytes.Add(int64(len(model)))); err != nil {
		return err
	}
	return s.files.WriteFileIf(path, model, commit)
}
