package segment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
)

const (
	// minLocalDuration is how long a segment that a read fetched stays on the disk.
	minLocalDuration = time.Hour
	// encryptionsPerPass keeps the encryption of old objects from delaying new uploads.
	encryptionsPerPass = 64
)

// objectState is what a replica knows of the object store's copy of a segment.
// It is stored as an empty file, in a directory whose name begins with the state.
type objectState string

const (
	unknownObject   objectState = ""
	plaintextObject objectState = "uploaded"
	encryptedObject objectState = "encrypted"
	// A damagedObject is absent or corrupt. Only a read of all its bytes ends this state.
	damagedObject objectState = "damaged"
)

// storedStates is in ascending order of precedence, because a crash can leave two markers.
var storedStates = []objectState{encryptedObject, plaintextObject, damagedObject}

func (r *Replicator) getMarkerDirectory(state objectState) string {
	return r.store.fs.PathJoin(r.store.directory, string(state)+"-"+r.objects.GetID())
}

func (r *Replicator) loadObjectStates() (err error) {
	for _, state := range storedStates {
		directory := r.getMarkerDirectory(state)
		err = errors.Join(err, r.store.files.CreateDirectory(directory), r.store.loadHashes(directory, &r.objectStates, state))
	}
	return err
}

func (r *Replicator) getObjectState(reference Reference) objectState {
	value, _ := r.objectStates.Load(reference.Hash)
	state, _ := value.(objectState)
	return state
}

func (r *Replicator) setObjectState(reference Reference, state objectState) error {
	if r.getObjectState(reference) == state {
		return nil
	}
	getPath := func(state objectState) string {
		return r.store.fs.PathJoin(r.getMarkerDirectory(state), reference.Hash.String())
	}
	r.markerMutex.Lock()
	defer r.markerMutex.Unlock()
	r.objectStates.Store(reference.Hash, state)
	for _, stored := range storedStates {
		if err := r.store.fs.Remove(getPath(stored)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return r.store.files.WriteFile(getPath(state), nil)
}

func (r *Replicator) isUploaded(reference Reference) bool {
	state := r.getObjectState(reference)
	return state == plaintextObject || state == encryptedObject
}

func (r *Replicator) readObject(ctx context.Context, reference Reference) ([]byte, error) {
	data, err := r.objects.ReadObject(ctx, reference.Hash)
	if errors.Is(err, fs.ErrNotExist) {
		err = errors.Join(err, r.setObjectState(reference, damagedObject))
	}
	return data, err
}

// checkObject records the result of objectstore.Store.CheckObject.
func (r *Replicator) checkObject(ctx context.Context, reference Reference, checkInterval time.Duration) error {
	state := r.getObjectState(reference)
	if state == damagedObject {
		checkInterval = objectstore.FullReadInterval
	}
	switch isEncrypted, err := r.objects.CheckObject(ctx, reference.Hash, checkInterval); {
	case errors.Is(err, fs.ErrNotExist):
		return errors.Join(err, r.setObjectState(reference, damagedObject))
	case isEncrypted, (state == unknownObject || state == encryptedObject) && errors.Is(err, objectstore.ErrArchived):
		return r.setObjectState(reference, encryptedObject)
	case err != nil:
		return err
	}
	return r.setObjectState(reference, plaintextObject)
}

// UploadSegments copies local segments to the object store, deletes the local copies that it need not
// retain, and encrypts objects of cluster version 2. It returns the first error, and continues
// after any but objectstore.ErrUnreachable.
func (r *Replicator) UploadSegments(ctx context.Context, references []Reference, now time.Time) (firstErr error) {
	for _, reference := range references {
		if !r.store.HasSegment(reference.Hash) {
			continue
		}
		isEvictable := false
		if !r.objects.IsRetainedLocally(reference.TimeMs) {
			info, err := r.store.fs.Stat(r.store.getPath(reference.Hash))
			isEvictable = err == nil && now.Sub(info.ModTime()) >= minLocalDuration
		}
		if isEvictable || r.getObjectState(reference) != encryptedObject {
			err := r.uploadSegment(ctx, reference, isEvictable)
			if firstErr = cmp.Or(firstErr, err); errors.Is(err, objectstore.ErrUnreachable) {
				return err
			}
		}
	}
	evicted := selectShuffled(references, func(reference Reference) bool {
		return r.getObjectState(reference) == plaintextObject && !r.store.HasSegment(reference.Hash)
	})
	for _, reference := range evicted[:min(len(evicted), encryptionsPerPass)] {
		// The next pass has another order, so one object that fails blocks no other.
		if err := r.encryptObject(ctx, reference); err != nil {
			return cmp.Or(firstErr, err)
		}
	}
	return firstErr
}

func (r *Replicator) uploadSegment(ctx context.Context, reference Reference, isEvictable bool) error {
	err := r.objects.WriteObject(ctx, reference.Hash, func() ([]byte, error) { return r.store.ReadSegment(reference) })
	if err == nil {
		err = r.setObjectState(reference, encryptedObject)
	}
	if err == nil && isEvictable {
		err = r.store.fs.Remove(r.store.getPath(reference.Hash))
		r.store.present.Delete(reference.Hash)
	}
	if err != nil {
		return fmt.Errorf("upload segment %v: %w", reference.Hash, err)
	}
	return nil
}

// encryptObject makes a local copy first, because it overwrites what may be the only one.
func (r *Replicator) encryptObject(ctx context.Context, reference Reference) error {
	if err := r.checkObject(ctx, reference, 0); err != nil || r.getObjectState(reference) == encryptedObject {
		return err
	}
	if err := r.RepairSegment(ctx, reference); err != nil {
		return err
	}
	return r.uploadSegment(ctx, reference, !r.objects.IsRetainedLocally(reference.TimeMs))
}

// ScrubObjects checks the objects of the next of references, in a cycle of one call per passInterval.
// It marks a damaged one for repair or for another upload, and then checks one more, because losses come together.
func (r *Replicator) ScrubObjects(ctx context.Context, references []Reference, passInterval time.Duration) (damageErr error) {
	checkCount, checkInterval := objectstore.PlanScrub(len(references), passInterval)
	for visitCount := 0; visitCount < len(references) && checkCount > 0; visitCount++ {
		r.objectScrubIndex = (r.objectScrubIndex + 1) % len(references)
		reference := references[r.objectScrubIndex]
		if !r.isUploaded(reference) {
			continue
		}
		switch err := r.checkObject(ctx, reference, checkInterval); {
		case err == nil:
			checkCount--
		case errors.Is(err, fs.ErrNotExist):
			damageErr = err
		default:
			return err
		}
	}
	return damageErr
}
