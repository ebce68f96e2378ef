package segment

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

const (
	// scrubBytesPerPass is the mean that ScrubSegments verifies.
	scrubBytesPerPass = 2 << 20
	// A repair fetches at most this much at once.
	maxParallelFetches    = 4
	maxParallelFetchBytes = 64 << 20
	// planInterval is how long a repair keeps its order. Another disk may be lost meanwhile.
	planInterval = 5 * time.Second
	// lostRetriesPerPass bounds the requests for segments that no source had.
	lostRetriesPerPass = 4
	// objectCheckTimeout bounds the read of an object's header.
	objectCheckTimeout = 10 * time.Second
	peerRetryInterval  = 2 * time.Second
)

// ErrLost means that every source answered, and none has an intact copy.
var ErrLost = errors.New("neither a replica nor the object store has an intact copy")

// Source returns another copy of a segment, unverified. Its error wraps fs.ErrNotExist if it has none.
type Source func(ctx context.Context, reference Reference) ([]byte, error)

// Replicator gives each segment its copies: one in Store, and one in the object store if there is one.
// It deletes a local copy only directly after it has verified the object store's.
// It starts no background work. Each of its passes has one caller at a time.
type Replicator struct {
	// IsLossAccepted, which may be set before the first use, reports whether the ledger records that no member had a segment.
	IsLossAccepted func(Hash) bool

	store     *Store
	listPeers func() []Source
	// preferredSource is the index of the source that last supplied a segment.
	preferredSource atomic.Int32
	repairCount     atomic.Uint64
	// lost has the Hash of each segment whose last repair ended with ErrLost.
	lost sync.Map
	// absentAtPeers is lost without regard to the object store. Each value is whether the loss was accepted at the time.
	absentAtPeers sync.Map

	// objects may be nil.
	objects objectstore.Store
	// objectStates maps a Hash to its objectState, unless that is unknownObject.
	objectStates sync.Map
	markerMutex  sync.Mutex

	scrubIndex, objectScrubIndex int
	scrubDebtBytes               int64
}

// NewReplicator takes a function that lists the other replicas in a stable order. objects may be nil.
func NewReplicator(store *Store, listPeers func() []Source, objects objectstore.Store) (*Replicator, error) {
	// A random start makes the scrub reach every segment despite frequent restarts.
	r := &Replicator{store: store, listPeers: listPeers, objects: objects, scrubIndex: rand.IntN(1 << 30), objectScrubIndex: rand.IntN(1 << 30)}
	if objects == nil {
		return r, nil
	}
	return r, r.loadObjectStates()
}

func (r *Replicator) isMissing(reference Reference) bool {
	return !r.store.HasSegment(reference.Hash) && (!r.isUploaded(reference) || r.objects.IsRetainedLocally(reference.TimeMs))
}

// IsLost reports whether a segment is missing, and no source had it at the last attempt that all answered.
func (r *Replicator) IsLost(reference Reference) bool {
	_, found := r.lost.Load(reference.Hash)
	return found && r.isAbsentAtPeers(reference.Hash) && r.isMissing(reference)
}

// ListMissing returns those of references that need a local copy and have none.
func (r *Replicator) ListMissing(references []Reference) []Reference {
	return selectShuffled(references, r.isMissing)
}

// selectShuffled gives each replica another order, so that they first copy different segments.
func selectShuffled(references []Reference, isSelected func(Reference) bool) (selected []Reference) {
	for _, reference := range references {
		if isSelected(reference) {
			selected = append(selected, reference)
		}
	}
	rand.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
	return selected
}

// CopyCounts are numbers of segments.
type CopyCounts struct {
	// Missing counts those that need a local copy and have none. It includes Lost.
	Total, Local, Uploaded, Missing, Lost uint64
}

// CountCopies describes the copies of references that this replica knows of.
func (r *Replicator) CountCopies(references []Reference) CopyCounts {
	counts := CopyCounts{Total: uint64(len(references))}
	for _, reference := range references {
		if r.store.HasSegment(reference.Hash) {
			counts.Local++
		} else if r.isMissing(reference) {
			counts.Missing++
		}
		if r.IsLost(reference) {
			counts.Lost++
		}
		if r.isUploaded(reference) {
			counts.Uploaded++
		}
	}
	return counts
}

// GetRepairCount returns the number of segments fetched so far.
func (r *Replicator) GetRepairCount() uint64 { return r.repairCount.Load() }

// RepairSegment stores an intact local copy.
func (r *Replicator) RepairSegment(ctx context.Context, reference Reference) error {
	err := r.repairSegment(ctx, reference, r.readObject)
	if err != nil {
		r.store.unavailable.Store(reference.Hash, true)
	}
	return err
}

func (r *Replicator) repairSegment(ctx context.Context, reference Reference, readObject Source) error {
	// The read that failed may have had a transient cause, or another repair may have finished.
	_, readErr := r.store.ReadSegment(reference)
	if readErr == nil {
		r.store.setPresent(reference.Hash)
		return nil
	}
	data, err := r.fetchCopy(ctx, reference, readObject)
	if missing, _ := errors.AsType[*MissingError](readErr); errors.Is(err, ErrLost) && durable.IsAccessError(missing.cause) {
		err = missing.cause
	}
	if errors.Is(err, ErrLost) {
		r.lost.Store(reference.Hash, true)
	}
	if err != nil {
		return fmt.Errorf("fetch segment %v: %w", reference.Hash, err)
	}
	r.repairCount.Add(1)
	return r.StoreSegment(reference, data)
}

// StoreSegment writes a copy that was found. If that is lost too, the sources must answer again.
func (r *Replicator) StoreSegment(reference Reference, data []byte) error {
	r.lost.Delete(reference.Hash)
	r.absentAtPeers.Delete(reference.Hash)
	return r.store.WriteSegment(reference, data)
}

// fetchCopy asks the object store first only for a segment that the peers delete, so that neither's outage delays what the other holds.
func (r *Replicator) fetchCopy(ctx context.Context, reference Reference, readObject Source) ([]byte, error) {
	sources := []Source{r.fetchFromPeers}
	if r.objects != nil && r.objects.IsRetainedLocally(reference.TimeMs) {
		sources = append(sources, func(ctx context.Context, reference Reference) ([]byte, error) {
			return ReadObjectOrRetryPeers(ctx, reference, readObject, r.fetchFromPeers)
		})
	} else if r.objects != nil {
		sources = []Source{readObject, r.fetchFromPeers}
	}
	var unanswered []error
	for _, fetch := range sources {
		data, err := fetch(ctx, reference)
		if err == nil {
			return data, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			unanswered = append(unanswered, err)
		}
	}
	return nil, cmp.Or(errors.Join(unanswered...), ErrLost)
}

// ReadObjectOrRetryPeers calls fetchFromPeers every peerRetryInterval until readObject returns, which takes minutes if the object store is stalled.
func ReadObjectOrRetryPeers[Key any](ctx context.Context, key Key, readObject, fetchFromPeers func(context.Context, Key) ([]byte, error)) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	var retries errgroup.Group
	var peerData []byte
	retries.Go(func() (err error) {
		defer cancel()
		for timeutil.Sleep(ctx, peerRetryInterval) == nil {
			if peerData, err = fetchFromPeers(ctx, key); err == nil {
				return nil
			}
		}
		return ctx.Err()
	})
	data, err := readObject(ctx, key)
	cancel()
	if retries.Wait() == nil {
		return peerData, nil
	}
	return data, err
}

// fetchFromPeers returns fs.ErrNotExist if every peer answered without an intact copy, or enough for an accepted loss. It begins with
// the peer that last succeeded, so that an unreachable one costs one timeout and not one per segment.
func (r *Replicator) fetchFromPeers(ctx context.Context, reference Reference) ([]byte, error) {
	sources, firstIndex := r.listPeers(), int(r.preferredSource.Load())
	var unanswered []error
	for offset := range sources {
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		index := (firstIndex + offset) % len(sources)
		data, err := sources[index](ctx, reference)
		if err == nil && sha256.Sum256(data) == reference.Hash {
			r.preferredSource.Store(int32(index))
			return data, nil
		}
		r.preferredSource.Store(int32(index + 1))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			unanswered = append(unanswered, err)
		}
	}
	isAccepted := r.IsLossAccepted != nil && r.IsLossAccepted(reference.Hash)
	isConfirmed := ctx.Err() == nil && ConfirmsAcceptedLoss(len(sources), len(unanswered)) && isAccepted
	if len(unanswered) > 0 && !isConfirmed {
		return nil, errors.Join(unanswered...)
	}
	r.absentAtPeers.Store(reference.Hash, isAccepted)
	return nil, fs.ErrNotExist
}

// RepairSegments fetches the missing ones of references, first those that the most peers lack too.
// surveyPeers returns a function that counts those peers. It returns the first error, after it has tried all.
func (r *Replicator) RepairSegments(ctx context.Context, references []Reference, surveyPeers func() func(Hash) int) error {
	lostCount := 0
	pending := slices.DeleteFunc(r.ListMissing(references), func(reference Reference) bool {
		if !r.IsLost(reference) {
			return false
		}
		lostCount++
		return lostCount > lostRetriesPerPass
	})
	var fetches errgroup.Group
	fetches.SetLimit(maxParallelFetches)
	memory := semaphore.NewWeighted(maxParallelFetchBytes)
	var isObjectStoreFailing atomic.Bool
	for planTime := (time.Time{}); len(pending) > 0; pending = pending[1:] {
		if time.Since(planTime) > planInterval && len(pending) > maxParallelFetches {
			countLackingPeers := surveyPeers()
			slices.SortStableFunc(pending, func(a, b Reference) int { return countLackingPeers(b.Hash) - countLackingPeers(a.Hash) })
			planTime = time.Now()
		}
		reference, weight := pending[0], int64(min(pending[0].SizeBytes, maxParallelFetchBytes))
		if err := memory.Acquire(ctx, weight); err != nil {
			return errors.Join(err, fetches.Wait())
		}
		fetches.Go(func() error {
			defer memory.Release(weight)
			return r.ensureCopy(ctx, reference, &isObjectStoreFailing)
		})
	}
	return fetches.Wait()
}

// ensureCopy fetches a segment, unless the object store's copy suffices.
func (r *Replicator) ensureCopy(ctx context.Context, reference Reference, isObjectStoreFailing *atomic.Bool) error {
	if r.objects != nil && !isObjectStoreFailing.Load() && !r.objects.IsRetainedLocally(reference.TimeMs) {
		checkCtx, cancel := context.WithTimeout(ctx, objectCheckTimeout)
		defer cancel()
		if err := r.checkObject(checkCtx, reference, 0); err == nil {
			return nil
		} else if errors.Is(err, objectstore.ErrUnreachable) {
			isObjectStoreFailing.Store(true)
		}
	}
	if r.store.checkDiskSpace != nil {
		if err := r.store.checkDiskSpace(reference.SizeBytes); err != nil {
			return err
		}
	}
	return r.repairSegment(ctx, reference, func(ctx context.Context, reference Reference) ([]byte, error) {
		// A learner's promotion waits for the pass, so an outage must cost one timeout and not one per segment.
		if isObjectStoreFailing.Load() {
			return nil, objectstore.ErrUnreachable
		}
		return r.readObject(ctx, reference)
	})
}

// ScrubSegments verifies the next local copy of references, in a cycle, and marks a damaged one for repair.
func (r *Replicator) ScrubSegments(references []Reference) (err error) {
	r.scrubDebtBytes = max(0, r.scrubDebtBytes-scrubBytesPerPass)
	for skipCount := 0; skipCount < len(references) && r.scrubDebtBytes == 0; skipCount++ {
		r.scrubIndex = (r.scrubIndex + 1) % len(references)
		if reference := references[r.scrubIndex]; r.store.HasSegment(reference.Hash) {
			r.scrubDebtBytes = int64(reference.SizeBytes)
			_, err = r.store.ReadSegment(reference)
		}
	}
	if err != nil {
		r.CheckFiles(references, 0) // Losses come together.
	}
	return err
}
