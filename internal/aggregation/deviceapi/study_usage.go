package deviceapi

import "sync"

// studyUsage divides the use of the upload budget by study. The zero value is empty, and safe for concurrent use.
type studyUsage struct {
	mutex   sync.Mutex
	studies map[uint32]budgetUsage
}

type budgetUsage struct{ byteCount, waiterCount int }

// addUsage adds changes, which may be negative, to a study's received bytes and to its uploads that wait for memory.
func (u *studyUsage) addUsage(studyID uint32, byteCount, waiterCount int) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.studies == nil {
		u.studies = make(map[uint32]budgetUsage)
	}
	usage := budgetUsage{u.studies[studyID].byteCount + byteCount, u.studies[studyID].waiterCount + waiterCount}
	if u.studies[studyID] = usage; usage == (budgetUsage{}) {
		delete(u.studies, studyID)
	}
}

// exceedsShare reports whether the study holds over twice the memory of one that waits. The factor keeps two studies from evicting each other in turn.
func (u *studyUsage) exceedsShare(studyID uint32) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, other := range u.studies {
		if other.waiterCount > 0 && u.studies[studyID].byteCount > 2*other.byteCount {
			return true
		}
	}
	return false
}
