package view

import (
	"maps"
	"slices"
)

// watchers holds the channels that the next changes close.
type watchers struct {
	changed, confirmed chan struct{}
	// studyChanged is keyed by study ID.
	studyChanged map[uint32]chan struct{}
	// changedStudyIDs lists the studies that have changed since the last notification.
	changedStudyIDs []uint32
}

func newWatchers() watchers {
	return watchers{changed: make(chan struct{}), confirmed: make(chan struct{}), studyChanged: make(map[uint32]chan struct{})}
}

// notifyWatchers wakes the watchers of the changed studies, or with affectsAllStudies those of all.
func (w *watchers) notifyWatchers(isConfirmation, affectsAllStudies bool) {
	if isConfirmation {
		close(w.confirmed)
		w.confirmed = make(chan struct{})
	} else if !affectsAllStudies && len(w.changedStudyIDs) == 0 {
		return
	}
	if affectsAllStudies {
		w.changedStudyIDs = slices.Collect(maps.Keys(w.studyChanged))
	}
	for _, id := range w.changedStudyIDs {
		if changed := w.studyChanged[id]; changed != nil {
			close(changed)
			delete(w.studyChanged, id)
		}
	}
	close(w.changed)
	w.changed, w.changedStudyIDs = make(chan struct{}), w.changedStudyIDs[:0]
}

// WatchConfirmations returns a channel that is closed when the next heartbeat is answered, or the view reaches an earlier one.
func (v *View) WatchConfirmations() <-chan struct{} {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.confirmed
}

// WatchChanges returns a channel that is closed at the next change of a study, of
// freshness or of presence. Grants and revocations alone do not close it.
func (v *View) WatchChanges() <-chan struct{} {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.changed
}

// WatchStudy returns a channel that is closed at the next change of the study, or of which aggregators may coordinate it.
func (v *View) WatchStudy(id uint32) <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.studyChanged[id] == nil {
		v.studyChanged[id] = make(chan struct{})
	}
	return v.studyChanged[id]
}
