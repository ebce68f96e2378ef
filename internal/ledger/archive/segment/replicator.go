package segment

import (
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

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

const (
	// minLocalDuration is how long a segment that a read fetched stays on the disk.
	minLocalDuration = time.Hour
	// scrubBytesPerPass is the mean that ScrubSegments verifies.
	scrubBytesPerPass = 2 << 20
)

// Source returns another copy of a segment, unverified.
type Source func(ctx context.Context, reference Reference) ([]byte, error)

// Replicator gives each segment its copies: one in Store, and one in the object store if there is one.
// It deletes a local copy only directly after it has verified the object store's.
// It starts no background work. Each of its passes has one caller at a time.
type Replicator struct {
	store     *Store
	listPeers func() []Source
	// preferredSource is the index of the source that last supplied a segment.
	preferredSource atomic.Int32
	repairCount     atomic.Uint64

	// objects may be nil. markerDirectory has an empty file, and uploaded the Hash, of each segment verified in it.
	objects         objectstore.Store
	markerDirectory string
	uploaded        sync.Map

	scrubIndex     int
	scrubDebtBytes int64
}

// NewReplicator takes a function that lists the other replicas in a stable order. objects may be nil.
func NewReplicator(store *Store, listPeers func() []Source, objects objectstore.Store) (*Replicator, error) {
	// A random start makes the scrub reach every segment despite frequent restarts.
	r := &Replicator{store: store, listPeers: listPeers, objects: objects, scrubIndex: rand.IntN(1 << 30)}
	if objects == nil {
		return r, nil
	}
	r.markerDirectory = store.fs.PathJoin(store.directory, "uploaded-"+objects.GetID())
	if err := store.files.CreateDirectory(r.markerDirectory); err != nil {
		return nil, err
	}
	return r, store.loadHashes(r.markerDirectory, &r.uploaded)
}

func (r *Replicator) isUploaded(reference Reference) bool {
	_, found := r.uploaded.Load(reference.Hash)
	return found
}

func (r *Replicator) needsLocalCopy(reference Reference) bool {
	return !r.isUploaded(reference) || r.objects.IsRetainedLocally(reference.TimeMs)
}

func (r *Replicator) isMissing(reference Reference) bool {
	return !r.store.hasSegment(reference.Hash) && r.needsLocalCopy(reference)
}

// CopyCounts are numbers of segments.
type CopyCounts struct {
	// Missing counts those that need a local copy and have none.
	Total, Local, Uploaded, Missing uint64
}

// CountCopies describes the copies of references that this replica knows of.
func (r *Replicator) CountCopies(references []Reference) CopyCounts {
	counts := CopyCounts{Total: uint64(len(references))}
	for _, reference := range references {
		if r.store.hasSegment(reference.Hash) {
			counts.Local++
		} else if r.needsLocalCopy(reference) {
			counts.Missing++
		}
		if r.isUploaded(reference) {
			counts.Uploaded++
		}
	}
	return counts
}

// GetRepairCount returns the number of segments fetched so far.
func (r *Replicator) GetRepairCount() uint64 { return r.repairCount.Load() }

// RepairSegment stores an intact local copy. It begins with the source that last
// succeeded, so that an unreachable one costs one timeout and not one per segment.
func (r *Replicator) RepairSegment(ctx context.Context, reference Reference) error {
	// The read that failed may have had a transient cause, or another repair may have finished.
	if _, err := r.store.readSegment(reference); err == nil {
		r.store.present.Store(reference.Hash, true)
		return nil
	}
	sources, firstIndex := r.listPeers(), int(r.preferredSource.Load())
	if r.objects != nil {
		sources = append(sources, func(ctx context.Context, reference Reference) ([]byte, error) {
			return r.objects.ReadObject(ctx, reference.Hash)
		})
	}
	errs := []error{fmt.Errorf("none of %d sources supplied segment %v", len(sources), reference.Hash)}
	for offset := 0; offset < len(sources) && ctx.Err() == nil; offset++ {
		index := (firstIndex + offset) % len(sources)
		data, err := sources[index](ctx, reference)
		if err == nil && sha256.Sum256(data) != reference.Hash {
			err = errHashMismatch
		}
		if err == nil {
			r.preferredSource.Store(int32(index))
			r.repairCount.Add(1)
			return r.store.WriteSegment(reference, data)
		}
		r.preferredSource.Store(int32(index + 1))
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// RepairSegments fetches the missing ones of references, from the last, which audits read most.
// It returns the first error, after it has tried all.
func (r *Replicator) RepairSegments(ctx context.Context, references []Reference) (firstErr error) {
	isObjectStoreUsable := r.objects != nil
	for _, reference := range slices.Backward(references) {
		if !r.isMissing(reference) || ctx.Err() != nil {
			continue
		}
		if isObjectStoreUsable && !r.objects.IsRetainedLocally(reference.TimeMs) {
			err := r.verifyUpload(ctx, reference)
			if err == nil {
				continue
			}
			isObjectStoreUsable = errors.Is(err, fs.ErrNotExist)
		}
		if r.store.checkDiskSpace != nil {
			if err := r.store.checkDiskSpace(reference.SizeBytes); err != nil {
				return err
			}
		}
		if err := r.RepairSegment(ctx, reference); firstErr == nil {
			firstErr = err
		}
	}
	return firstErr
}

func (r *Replicator) setUploaded(reference Reference, isUploaded bool) error {
	path := r.store.fs.PathJoin(r.markerDirectory, reference.Hash.String())
	switch {
	case isUploaded == r.isUploaded(reference):
		return nil
	case isUploaded:
		r.uploaded.Store(reference.Hash, true)
		return r.store.files.WriteFile(path, nil)
	}
	r.uploaded.Delete(reference.Hash)
	return r.store.fs.Remove(path)
}

// verifyUpload reads the object store's copy, and records whether it is intact.
func (r *Replicator) verifyUpload(ctx context.Context, reference Reference) error {
	_, err := r.objects.ReadObject(ctx, reference.Hash)
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		return errors.Join(err, r.setUploaded(reference, err == nil))
	}
	return err
}

// UploadSegments copies local segments to the object store, and deletes the local copies that it need not retain.
func (r *Replicator) UploadSegments(ctx context.Context, references []Reference, now time.Time) error {
	for _, reference := range references {
		if !r.store.hasSegment(reference.Hash) {
			continue
		}
		path, isEvictable := r.store.getPath(reference.Hash), false
		if !r.objects.IsRetainedLocally(reference.TimeMs) {
			info, err := r.store.fs.Stat(path)
			isEvictable = err == nil && now.Sub(info.ModTime()) >= minLocalDuration
		}
		if r.isUploaded(reference) && !isEvictable {
			continue
		}
		data, err := r.store.readSegment(reference)
		if err == nil {
			err = r.objects.WriteObject(ctx, data)
		}
		if err == nil {
			err = r.setUploaded(reference, true)
		}
		if err == nil && isEvictable {
			err = r.store.fs.Remove(path)
			r.store.present.Delete(reference.Hash)
		}
		if err != nil {
			return fmt.Errorf("upload segment %v: %w", reference.Hash, err)
		}
	}
	return nil
}

// ScrubSegments verifies the copies of the next of references, in a cycle, and marks damaged ones for repair.
func (r *Replicator) ScrubSegments(ctx context.Context, references []Reference) (err error) {
	r.scrubDebtBytes = max(0, r.scrubDebtBytes-scrubBytesPerPass)
	if len(references) == 0 || r.scrubDebtBytes > 0 {
		return nil
	}
	r.scrubIndex = (r.scrubIndex + 1) % len(references)
	reference := references[r.scrubIndex]
	r.scrubDebtBytes = int64(reference.SizeBytes)
	if r.store.hasSegment(reference.Hash) {
		_, err = r.store.readSegment(reference)
	} else if r.isUploaded(reference) {
		err = r.verifyUpload(ctx, reference)
	}
	return err
}
