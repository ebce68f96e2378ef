package view

// watchers holds the channels that the next changes close.
type watchers struct {
	changed chan struct{}
	// studyChanged is keyed by study ID.
	studyChanged map[uint32]chan struct{}
	// changedStudyIDs lists the studies that have changed since the last notification.
	changedStudyIDs []uint32
}

func newWatchers() watchers {
	return watchers{changed: make(chan struct{}), studyChanged: make(map[uint32]chan struct{})}
}

// notifyWatchers wakes the watchers of the changed studies, or with affectsAllStudies those of all.
func (w *watchers) notifyWatchers(affectsAllStudies bool) {
	if !affectsAllStudies && len(w.changedStudyIDs) == 0 {
		return
	}
	close(w.changed)
	for _, id := range w.changedStudyIDs {
		if changed := w.studyChanged[id]; changed != nil {
			close(changed)
			delete(w.studyChanged, id)
		}
	}
	if affectsAllStudies {
		for _, changed := range w.studyChanged {
			close(changed)
		}
		clear(w.studyChanged)
	}
	w.changed, w.changedStudyIDs = make(chan struct{}), w.changedStudyIDs[:0]
}

// WatchChanges returns a channel that is closed at the next change of a study, of
// freshness or of presence. Grants and revocations alone do not close it.
func (v *View) WatchChanges() <-chan struct{} {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.changed
}

// WatchStudy is WatchChanges without the changes of other studies.
func (v *View) WatchStudy(id uint32) <-chan struct{} {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.studyChanged[id] == nil {
		v.studyChanged[id] = make(chan struct{})
	}
	return v.studyChanged[id]
}
