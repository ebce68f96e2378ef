// Package samples keeps the health samples that a patient's mandates need, encrypted, and computes the
// records that signed terms define from them. It drops a sample of any other code or window.
package samples

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Config holds the parameters of OpenStore.
type Config struct {
	// Directory belongs to one patient's store alone.
	Directory string
	// Key has KeySize random bytes. With another key, the store starts empty.
	Key []byte
	// ListTerms returns the signed terms of the active mandates. Patient.OpenSampleStore sets it.
	ListTerms func() ([]*protocol.Terms, error)
	// GetTime returns the current time, whose location decides when a day ends. The default is time.Now.
	GetTime func() time.Time
}

// Store is safe for concurrent use, also by several processes.
type Store struct {
	config Config
	files  *directory

	mutex sync.Mutex
	// needs and today are those of the latest transaction.
	needs needSet
	today day
	// batch has the first day of each code whose history the next commit declares, and is nil between batches.
	batch map[string]day
	// hasListedRequests is set if the batch began with ListRequests, so that it has the changes of every code.
	hasListedRequests bool
	// pending has the added entries that are not yet in a file, and pendingSize their bytes.
	pending     map[blockID][]entry
	pendingSize int
}

// storedState is the content of the file stateFileName.
type storedState struct {
	// Retained has the first day of each code after the latest deletion.
	Retained map[string]day
	// History has the day of each code from which the app has supplied all samples.
	History map[string]day
	// SyncDay is the first day whose samples may be incomplete.
	SyncDay day
	// CodeSyncDays has that day for the codes of SetEndTime.
	CodeSyncDays map[string]day
	Revision     string
	// Defects has the latest unusable sample of each code.
	Defects map[string]defect
}

type defect struct {
	Day    day
	Reason string
}

// OpenStore opens or creates a store, and deletes what no mandate needs.
func OpenStore(config Config) (*Store, error) {
	if config.Directory == "" || config.ListTerms == nil {
		return nil, errors.New("a sample store needs Directory and ListTerms")
	}
	if config.GetTime == nil {
		config.GetTime = time.Now
	}
	files, err := newDirectory(config.Directory, config.Key)
	if err != nil {
		return nil, err
	}
	s := &Store{config: config, files: files, pending: map[blockID][]entry{}}
	return s, s.PruneSamples()
}

// transaction is the store's content while both of its locks are held.
type transaction struct {
	storedState
	blocks map[string][]blockID
}

func (s *Store) runTransaction(run func(*transaction) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.runTransactionLocked(run)
}

// runTransactionLocked follows the mandates and saves the pending entries, and then calls run, unless that is nil.
func (s *Store) runTransactionLocked(run func(*transaction) error) error {
	if err := durable.MkdirAll(s.files.path, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), jsonfile.LockTimeout)
	defer cancel()
	unlock, err := jsonfile.LockPath(ctx, filepath.Join(s.files.path, stateFileName))
	if err != nil {
		return err
	}
	defer unlock()
	signed, err := s.config.ListTerms()
	if err != nil {
		return err
	}
	s.today = getDay(s.config.GetTime())
	s.needs = s.files.buildNeeds(signed, s.today)
	if s.batch != nil {
		s.batch = s.needs.restrictHistory(s.batch)
	}
	t := new(transaction)
	if err = s.prepareTransaction(t); err == nil && run != nil {
		err = run(t)
	}
	if errors.Is(err, errDamaged) {
		// The store is a copy, so the app can supply its content again.
		return s.discardContent(t, err)
	}
	return err
}

func (s *Store) prepareTransaction(t *transaction) (err error) {
	if t.blocks, err = s.files.listBlocks(); err != nil {
		return err
	}
	if err = s.files.readValue(stateFileName, &t.storedState); errors.Is(err, errDamaged) {
		err = s.discardContent(t, nil)
	}
	if err == nil && (!maps.Equal(t.Retained, s.needs.mapFirstDays()) || len(t.Retained) == 0 && len(t.blocks) > 0) {
		err = s.deleteUnneeded(t)
	}
	if err != nil || len(s.pending) == 0 {
		return err
	}
	return s.savePending(t)
}

// discardContent deletes all samples, and returns cause unless that fails too.
func (s *Store) discardContent(t *transaction, cause error) error {
	s.batch, s.hasListedRequests, s.pendingSize, t.storedState = nil, false, 0, storedState{}
	clear(s.pending)
	err := errors.Join(os.RemoveAll(filepath.Join(s.files.path, stateFileName)), durable.SyncDirectory(s.files.path))
	if err == nil {
		t.blocks, err = s.files.listBlocks()
	}
	for _, id := range slices.Concat(slices.Collect(maps.Values(t.blocks))...) {
		err = errors.Join(err, s.files.writeBlock(id, nil))
	}
	clear(t.blocks)
	return errors.Join(cause, err, durable.SyncDirectory(s.files.path))
}

func (s *Store) mapNeedsByPrefix() map[string]*need {
	needs := map[string]*need{}
	for _, n := range s.needs {
		needs[n.prefix] = n
	}
	return needs
}

// deleteUnneeded reduces History first and sets Retained last, so that a crash leaves neither of them overstated.
func (s *Store) deleteUnneeded(t *transaction) (err error) {
	t.History, t.Retained = s.needs.restrictHistory(t.History), map[string]day{"": 0}
	maps.DeleteFunc(t.Defects, func(code string, d defect) bool { return s.needs[code] == nil || d.Day < s.needs[code].firstDay })
	maps.DeleteFunc(t.CodeSyncDays, func(code string, _ day) bool { return s.needs[code] == nil })
	// A full disk must not prevent a deletion.
	if err := s.files.writeValue(stateFileName, t.storedState); err != nil {
		return s.discardContent(t, err)
	}
	needs := s.mapNeedsByPrefix()
	for prefix, ids := range t.blocks {
		for _, id := range ids {
			if n := needs[prefix]; n == nil {
				delete(t.blocks, prefix)
				err = errors.Join(err, s.files.writeBlock(id, nil))
			} else if id.mayHaveDays(anyDay, n.firstDay-1) {
				err = errors.Join(err, s.files.deleteEntries(id, func(e entry) bool { return e.getDay() < n.firstDay }))
			}
		}
	}
	if t.Retained = s.needs.mapFirstDays(); err != nil {
		return err
	}
	return s.files.writeValue(stateFileName, t.storedState)
}

func (s *Store) savePending(t *transaction) (err error) {
	needs := s.mapNeedsByPrefix()
	for id, entries := range s.pending {
		if n := needs[id.prefix]; n != nil {
			var stored []entry
			// A value without a time replaces the stored one.
			if n.firstDay != anyDay {
				if stored, err = s.files.readBlock(id); err != nil {
					return err
				}
			}
			entries = slices.DeleteFunc(append(stored, entries...), func(e entry) bool { return e.getDay() < n.firstDay })
			if err := s.files.writeBlock(id, removeDuplicates(entries)); err != nil {
				return err
			}
		}
		delete(s.pending, id)
	}
	s.pendingSize = 0
	t.blocks, err = s.files.listBlocks()
	return err
}

// PruneSamples deletes the samples that no mandate needs any longer. Every other method that uses the files does so too.
func (s *Store) PruneSamples() error { return s.runTransaction(nil) }

// ClearSamples deletes all samples.
func (s *Store) ClearSamples() error {
	return s.runTransaction(func(t *transaction) error { return s.discardContent(t, nil) })
}

// GetTime returns the time of Config.GetTime.
func (s *Store) GetTime() time.Time { return s.config.GetTime() }

// ListTerms returns those of Config.ListTerms.
func (s *Store) ListTerms() ([]*protocol.Terms, error) { return s.config.ListTerms() }

// Request names the samples of one code that the mandates need.
type Request struct {
	Code string
	// Start precedes the earliest needed sample in any time zone. It is zero for a value without a time.
	Start time.Time
	// NeedsHistory asks for all samples since Start. Otherwise the changes since the last commit suffice.
	NeedsHistory bool
}

// ListRequests begins a batch, and returns what the app should add in it, sorted by code.
func (s *Store) ListRequests() (requests []Request, err error) {
	err = s.runTransaction(func(t *transaction) error {
		s.batch, s.hasListedRequests = s.needs.mapFirstDays(), true
		for _, code := range slices.Sorted(maps.Keys(s.needs)) {
			request := Request{Code: code, NeedsHistory: !t.hasHistory(code, s.batch[code])}
			if s.batch[code] != anyDay {
				request.Start = (s.batch[code] - 1).getMidnight()
			}
			requests = append(requests, request)
		}
		return nil
	})
	return requests, err
}

func (s *storedState) hasHistory(code string, firstDay day) bool {
	suppliedDay, found := s.History[code]
	return found && suppliedDay <= firstDay
}

// getSyncDay returns the first day whose samples of code may be incomplete.
func (s *storedState) getSyncDay(code string) day {
	if syncDay, found := s.CodeSyncDays[code]; found {
		return min(s.SyncDay, syncDay)
	}
	return s.SyncDay
}

// CommitSamples makes the batch durable, and declares that the store has everything that ListRequests asked for in it.
// A study reads nothing before that, so a partial history never decides eligibility.
func (s *Store) CommitSamples() error { return s.CommitSnapshot(s.config.GetTime(), "") }

// CommitSnapshot is CommitSamples for a source whose content ends at endTime, such as an export. GetRevision returns revision afterwards.
func (s *Store) CommitSnapshot(endTime time.Time, revision string) error {
	return s.runTransaction(func(t *transaction) error {
		if t.History == nil {
			t.History = map[string]day{}
		}
		for code, firstDay := range s.batch {
			if !t.hasHistory(code, firstDay) {
				t.History[code] = firstDay
			}
		}
		if syncDay := min(s.today, getDay(endTime)); s.hasListedRequests || syncDay < t.SyncDay {
			t.SyncDay = syncDay
		}
		s.batch, s.hasListedRequests, t.Revision = nil, false, revision
		return s.files.writeValue(stateFileName, t.storedState)
	})
}

// SetEndTime records that the source of code ends at endTime, in that time's location, even if the
// snapshot ends later. No total or count of code includes that day, until ClearSamples.
func (s *Store) SetEndTime(code string, endTime time.Time) error {
	return s.runTransaction(func(t *transaction) error {
		if s.needs[code] == nil {
			return nil
		} else if t.CodeSyncDays == nil {
			t.CodeSyncDays = map[string]day{}
		}
		t.CodeSyncDays[code] = getDay(endTime)
		return s.files.writeValue(stateFileName, t.storedState)
	})
}

// GetRevision returns that of the latest CommitSnapshot.
func (s *Store) GetRevision() (revision string, err error) {
	err = s.runTransaction(func(t *transaction) error {
		revision = t.Revision
		return nil
	})
	return revision, err
}
