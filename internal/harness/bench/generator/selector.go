package generator

import (
	"math/rand/v2"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/plan"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// selector chooses the patients of one consent event. Its bitmaps hold indexes
// into population.patients, and are guarded by population.mutex.
//
// candidates and uploaders are supersets: a patient enters when it may have come
// to qualify, and leaves when it is drawn, whether it qualifies or not. The first
// draw that qualifies is therefore uniform among those that do.
type selector struct {
	event                           *plan.Event
	random                          *rand.Rand
	candidates, uploaders, selected roaring.Bitmap
}

func newSelector(event *plan.Event, random *rand.Rand, patientCount int) *selector {
	s := &selector{event: event, random: random}
	if event.Action == workload.ActionAudit {
		s.candidates.AddRange(0, uint64(patientCount))
	}
	return s
}

func (s *selector) offerCandidate(target *study, localIndex uint32) {
	if s.event.Action != workload.ActionGrant && s.event.TargetsStudy(target.Study) && !s.selected.Contains(localIndex) {
		s.candidates.Add(localIndex)
	}
}

func (s *selector) offerUploader(target *study, localIndex uint32) {
	if s.event.Selection == workload.SelectionUploaded && s.event.TargetsStudy(target.Study) {
		s.uploaders.Add(localIndex)
	}
}

// drawPatient removes patients from pool until one qualifies and is not yet selected.
func (s *selector) drawPatient(pool *roaring.Bitmap, qualifies func(localIndex uint32) bool) (uint32, bool) {
	for !pool.IsEmpty() {
		rank := uint32(0)
		if s.event.Selection != workload.SelectionMostActive {
			rank = uint32(s.random.Uint64N(pool.GetCardinality()))
		}
		localIndex, _ := pool.Select(rank) // rank is below the cardinality.
		pool.Remove(localIndex)
		if qualifies(localIndex) && s.selected.CheckedAdd(localIndex) {
			return localIndex, true
		}
	}
	return 0, false
}

// selectPatient returns the patient of an arrival, or nil if there is no
// candidate. Unless the event is an audit, it also returns the patient's valid
// memberships in the target, for which it has done what beginWrite does.
func (p *population) selectPatient(s *selector, nowMs int64) (*patient, []*membership) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isAudit := s.event.Action == workload.ActionAudit
	isValidInTarget := func(m *membership) bool { return s.event.TargetsStudy(m.study.Study) && m.isValid(nowMs) }
	hasUploadInTarget := func(m *membership) bool {
		return s.event.TargetsStudy(m.study.Study) && m.uploadedRound > m.study.endedRound.Load()
	}
	isCandidate := func(localIndex uint32) bool {
		return isAudit || slices.ContainsFunc(p.patients[localIndex].memberships, isValidInTarget)
	}
	localIndex, found := s.drawPatient(&s.uploaders, func(localIndex uint32) bool {
		return isCandidate(localIndex) && slices.ContainsFunc(p.patients[localIndex].memberships, hasUploadInTarget)
	})
	if !found {
		if localIndex, found = s.drawPatient(&s.candidates, isCandidate); !found {
			return nil, nil
		}
	}
	selected := &p.patients[localIndex]
	var memberships []*membership
	for _, m := range selected.memberships {
		if !isAudit && isValidInTarget(m) {
			m.pendingCount++
			memberships = append(memberships, m)
		}
	}
	return selected, memberships
}

// drawDuplicate draws whether one of the event's writes is sent twice.
func (p *population) drawDuplicate(s *selector, from *plan.Plan) plan.Duplicate {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return from.DrawDuplicate(s.random)
}
