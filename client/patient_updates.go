package client

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	saveRetryInterval = 250 * time.Millisecond
	// briefLockTimeout is that of a save that is repeated if it fails.
	briefLockTimeout = 50 * time.Millisecond
)

// unsavedChanges apply on top of the stored state, which other processes may change, until they are saved.
// Patient.mutex guards them, and is never held while a save waits for a lock or a write.
type unsavedChanges struct {
	// requests are those that the revocationDirectory lacks.
	requests []RevocationRequest
	// updates must be idempotent.
	updates []func(*PatientState)
	// savedCount is the number of updates before updates[0].
	savedCount       int
	isRetryScheduled bool
	// These serialize the saving of requests and of updates.
	requestMutex, updateMutex sync.Mutex
}

// storageError means that a change of the patient's state holds only in memory.
type storageError struct{ cause error }

func (e *storageError) Error() string { return "save patient state: " + e.cause.Error() }

func (e *storageError) Unwrap() error { return e.cause }

// updateState applies update in memory even if it cannot be saved.
func (p *Patient) updateState(update func(*PatientState)) error {
	p.applyUpdate(update)
	return p.saveState(jsonfile.LockTimeout)
}

// applyUpdate changes the state in memory. The next saveState stores the change.
func (p *Patient) applyUpdate(update func(*PatientState)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.followRestoreLocked()
	if update(&p.state); p.store != nil || p.save != nil {
		p.unsaved.updates = append(p.unsaved.updates, update)
	}
	p.announceChangeLocked()
}

// applyRequest is applyUpdate for a new or changed request of the outbox.
func (p *Patient) applyRequest(request RevocationRequest) {
	addRequest := func(state *PatientState) {
		state.RevocationRequests = mergeRequests(state.RevocationRequests, request)
		state.applyAnswers()
	}
	if p.revocations == nil {
		p.applyUpdate(addRequest)
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.followRestoreLocked()
	addRequest(&p.state)
	p.unsaved.requests = append(p.unsaved.requests, request)
	p.announceChangeLocked()
}

// followRestoreLocked adapts the state in memory once the client has learned of a successor cluster.
func (p *Patient) followRestoreLocked() {
	if cluster := p.client.Cluster(); cluster.ID != p.stateCluster {
		p.state.FollowRestore(p.stateCluster, cluster)
		p.state.bindRevocations(cluster.ID)
		p.stateCluster = cluster.ID
		p.announceChangeLocked()
	}
}

func (p *Patient) announceChangeLocked() {
	p.stopWatchersLocked()
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// watchState returns the current state, and a channel that is closed when this process makes or reads a change.
func (p *Patient) watchState() (PatientState, <-chan struct{}, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	err := p.reloadStateLocked()
	if p.changed == nil {
		p.changed = make(chan struct{})
	}
	return p.state.clone(), p.changed, err
}

// reloadStateLocked adopts the changes of other processes. The state in memory replaces what cannot be read.
func (p *Patient) reloadStateLocked() error {
	if p.followRestoreLocked(); p.store == nil {
		return nil
	}
	requests, damagedNonces, listErr := p.listStoredRequests()
	for _, known := range p.state.RevocationRequests {
		if listErr != nil || slices.Contains(damagedNonces, known.Nonce) {
			requests = mergeRequests(requests, known)
		}
	}
	state, loadErr := p.store.LoadState()
	if loadErr != nil {
		state = p.state
	}
	previous := p.state
	p.state = p.combineState(state, mergeRequests(requests, p.unsaved.requests...), p.unsaved.updates)
	if len(previous.listRevocations()) != len(p.state.listRevocations()) ||
		!slices.EqualFunc(previous.listMandates(), p.state.listMandates(), func(a, b Mandate) bool { return a.Position == b.Position }) {
		p.announceChangeLocked()
	}
	if p.linked != nil {
		if err := p.linked.checkPairingLocked(); err != nil {
			return err
		}
	}
	damagedNonces = slices.DeleteFunc(damagedNonces, func(nonce protocol.ID) bool { return findRequest(p.state.RevocationRequests, nonce) >= 0 })
	if err := errors.Join(listErr, loadErr, p.revocations.reportDamage(damagedNonces)); err != nil {
		return fmt.Errorf("load patient state: %w", err)
	}
	return nil
}

func (p *Patient) listStoredRequests() (requests []RevocationRequest, damagedNonces []protocol.ID, err error) {
	if p.revocations == nil {
		return nil, nil, nil
	}
	return p.revocations.listRequests()
}

func (p *Patient) combineState(stored PatientState, requests []RevocationRequest, updates []func(*PatientState)) PatientState {
	stored.RevocationRequests = mergeRequests(stored.RevocationRequests, requests...)
	state := stored.clone()
	state.bindRevocations(p.client.Cluster().ID)
	for _, update := range updates {
		update(&state)
	}
	state.applyAnswers()
	return state
}

// saveState stores the changes that precede it. After an error it tries again in the background, until Client.Close.
func (p *Patient) saveState(lockTimeout time.Duration) error {
	closeCount := p.client.closeCount.Load()
	p.mutex.Lock()
	updateCount, err := p.unsaved.savedCount+len(p.unsaved.updates), p.statePathErr
	p.mutex.Unlock()
	saveErr := p.saveRequests()
	if saveErr == nil {
		saveErr = p.saveUpdates(updateCount, lockTimeout)
	}
	if saveErr != nil {
		p.scheduleSave(closeCount)
	} else if p.isDurable() {
		return nil
	}
	if err = cmp.Or(saveErr, err); err != nil {
		return &storageError{err}
	}
	return nil
}

func (p *Patient) scheduleSave(closeCount uint32) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.unsaved.isRetryScheduled {
		return
	}
	p.unsaved.isRetryScheduled = true
	time.AfterFunc(saveRetryInterval, func() {
		p.mutex.Lock()
		p.unsaved.isRetryScheduled = false
		p.mutex.Unlock()
		if p.client.closeCount.Load() == closeCount {
			_ = p.saveState(briefLockTimeout) // The call that made the change has reported the failure.
		}
	})
}

func (p *Patient) saveRequests() error {
	p.unsaved.requestMutex.Lock()
	defer p.unsaved.requestMutex.Unlock()
	p.mutex.Lock()
	requests := p.unsaved.requests
	p.mutex.Unlock()
	var err error
	for _, request := range mergeRequests(nil, requests...) {
		err = errors.Join(err, p.revocations.writeRequest(request))
	}
	if err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.unsaved.requests = p.unsaved.requests[len(requests):]
	}
	return err
}

// saveUpdates stores the first updateCount updates of the Patient.
func (p *Patient) saveUpdates(updateCount int, lockTimeout time.Duration) (err error) {
	p.unsaved.updateMutex.Lock()
	defer p.unsaved.updateMutex.Unlock()
	p.mutex.Lock()
	updates, save := p.unsaved.updates[:max(0, updateCount-p.unsaved.savedCount)], p.save
	p.mutex.Unlock()
	switch {
	case len(updates) == 0:
		return nil
	case save != nil:
		err = save(p.GetState())
	default:
		err = p.storeUpdates(updates, lockTimeout)
	}
	if err == nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.unsaved.updates, p.unsaved.savedCount = slices.Clone(p.unsaved.updates[len(updates):]), updateCount
	}
	return err
}

// storeUpdates also moves the requests that an earlier release kept in the state to the revocationDirectory.
func (p *Patient) storeUpdates(updates []func(*PatientState), lockTimeout time.Duration) error {
	var directoryErr error
	err := p.store.UpdateState(lockTimeout, func(stored *PatientState) {
		var listed []RevocationRequest
		if listed, _, directoryErr = p.listStoredRequests(); directoryErr != nil {
			return
		}
		state := p.combineState(*stored, listed, updates)
		if p.revocations != nil {
			for _, request := range state.RevocationRequests {
				if findRequest(listed, request.Nonce) < 0 {
					directoryErr = errors.Join(directoryErr, p.revocations.writeRequest(request))
				}
			}
			state.RevocationRequests = nil
		}
		if directoryErr == nil {
			*stored = state
		}
	})
	return cmp.Or(err, directoryErr)
}
