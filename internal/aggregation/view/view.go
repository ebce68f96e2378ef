// Package view is an aggregator's copy of the ledger's consent and study state,
// with what the aggregator knows of the copy's freshness, of ledger time and of
// the other aggregators. It performs no I/O: callers supply stream messages,
// heartbeat replies and readings of a monotonic clock.
//
// A view is never an authority. It keeps an aggregator from wasting work; the
// ledger checks every manifest again when it applies the Publish entry.
package view

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// View is safe for concurrent use. Messages that its methods return are shared
// and must not be modified.
type View struct {
	mu      sync.RWMutex
	current *state
	// pending receives messages until one with a position completes it. It is
	// current except while a snapshot arrives.
	pending *state
	freshness
	clock    ledgerClock
	presence Presence
	watchers
}

type state struct {
	position uint64
	// complete is false until the first message with a position.
	complete bool
	studies  map[uint32]*study
	// liveIDs holds the studies that have not ended, in ascending order.
	liveIDs []uint32
	// closeTimesMs holds the close times of the open rounds in ascending order.
	closeTimesMs []int64
	grants       grantTable
	// snapshotGrantCounts include the mandates that the snapshot omitted.
	snapshotGrantCounts []uint32
}

type study struct {
	info *fedfencev1.Study
	// nextRound is a round that would open now.
	nextRound consent.Round
	mandates  consent.Index
	devices   deviceIndex
	turns     turnTable
}

func newState() *state { return &state{studies: make(map[uint32]*study)} }

func (s *state) getOrAddStudy(id uint32) *study {
	if s.studies[id] == nil {
		s.studies[id] = new(study)
	}
	return s.studies[id]
}

// New returns an empty view, which is not fresh.
func New() *View {
	initial := newState()
	return &View{current: initial, pending: initial, watchers: newWatchers()}
}

// StartStream discards a partly received snapshot, and returns the
// after_position of the next Follow request.
func (v *View) StartStream() uint64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.pending = v.current
	return v.current.position
}

// ApplyMessage applies the next message of the stream. After an error the caller must
// start a new stream.
func (v *View) ApplyMessage(message *fedfencev1.FollowResponse) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if message.GetSnapshotStart() {
		v.pending = newState()
		v.pending.snapshotGrantCounts = message.GetGrantCounts()
		for _, count := range message.GetGrantCounts() {
			v.pending.grants.expectedGrantCount += int(count)
		}
	}
	if message.Position != nil && message.GetPosition() < v.current.position {
		if message.GetSnapshotStart() || v.pending != v.current {
			return fmt.Errorf("snapshot at position %d is behind the view's position %d", message.GetPosition(), v.current.position)
		}
		return fmt.Errorf("stream moved back from position %d to %d", v.current.position, message.GetPosition())
	}
	for _, info := range message.GetStudies() {
		v.changedStudyIDs = append(v.changedStudyIDs, info.GetId())
	}
	if err := v.pending.applyMessage(message); err != nil {
		return err
	}
	if message.Position == nil {
		return nil
	}
	v.pending.position, v.pending.complete = message.GetPosition(), true
	replaced := v.current != v.pending
	v.current = v.pending
	v.notifyWatchers(v.advancePosition(v.current.position), replaced)
	return nil
}

func (s *state) applyMessage(message *fedfencev1.FollowResponse) error {
	for _, info := range message.GetStudies() {
		study := s.getOrAddStudy(info.GetId())
		s.replaceCloseTime(study.info.GetLastRound(), info.GetLastRound())
		study.setInfo(info)
		if index, isListed := slices.BinarySearch(s.liveIDs, info.GetId()); isListed && HasEnded(info) {
			s.liveIDs = slices.Delete(s.liveIDs, index, index+1)
		} else if !isListed && !HasEnded(info) {
			s.liveIDs = slices.Insert(s.liveIDs, index, info.GetId())
		}
	}
	for _, update := range message.GetTurnUpdates() {
		s.getOrAddStudy(update.GetStudyId()).turns.applyUpdate(update)
	}
	if err := s.addMandates(message.GetScopes(), slices.Values(message.GetGranted())); err != nil {
		return err
	}
	for _, data := range message.GetMandateBlocks() {
		block, err := consent.ParseMandateBlock(data)
		if err != nil {
			return err
		}
		if index := block.GetStudyId() - 1; index < uint32(len(s.snapshotGrantCounts)) {
			s.getOrAddStudy(block.GetStudyId()).devices.reserveMandates(int(s.snapshotGrantCounts[index]))
		}
		if err := s.addMandates(block.GetScopes(), consent.IterateMandateBlock(block)); err != nil {
			return err
		}
	}
	for _, mandate := range message.GetEnded() {
		study := s.getOrAddStudy(mandate.GetStudyId())
		study.mandates.EndMandate(mandate.GetIndex())
		study.devices.removeMandate(mandate.GetIndex())
	}
	return nil
}

func (s *state) addMandates(scopes []*fedfencev1.Scope, mandates iter.Seq[*fedfencev1.ViewMandate]) error {
	defer s.grants.flushGrants()
	var target *study
	var previous struct{ studyID, index, scopeIndex uint32 }
	for mandate := range mandates {
		index, scopeIndex := mandate.GetIndex(), mandate.GetScopeIndex()
		if int(scopeIndex) >= len(scopes) || mandate.GetGrantPosition() == 0 {
			return fmt.Errorf("mandate has scope_index %d and grant_position %d, expected one of %d scopes and a positive position", scopeIndex, mandate.GetGrantPosition(), len(scopes))
		}
		isSameStudy := target != nil && previous.studyID == mandate.GetStudyId()
		if !isSameStudy {
			target = s.getOrAddStudy(mandate.GetStudyId())
		}
		if err := target.devices.setDevices(index, index-mandate.GetFirstIndexOffset(), mandate.GetDeviceFingerprints()); err != nil {
			return err
		}
		for fingerprint := range slices.Chunk(mandate.GetDeviceFingerprints(), fingerprintSize) {
			s.grants.queueGrant(protocol.ID(fingerprint), mandate.GetGrantPosition())
		}
		if isSameStudy && previous.scopeIndex == scopeIndex {
			target.mandates.GrantWithScopeOf(previous.index, index, mandate.GetGrantPosition(), mandate.GetExpiryMs())
		} else {
			target.mandates.GrantMandate(index, consent.Mandate{
				Scope: consent.ConvertScopeFromProto(scopes[scopeIndex]), GrantPosition: mandate.GetGrantPosition(), ExpiryMs: mandate.GetExpiryMs(),
			})
		}
		previous.studyID, previous.index, previous.scopeIndex = mandate.GetStudyId(), index, scopeIndex
	}
	return nil
}

// GetPosition returns the ledger position through which the view is complete.
func (v *View) GetPosition() uint64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return v.current.position
}

// GetStudy returns the study, or nil if it is unknown or the view has not yet
// reached the open position of its last round.
func (v *View) GetStudy(id uint32) *fedfencev1.Study {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[id]
	if study == nil || study.info.GetLastRound().GetOpenPosition() > v.current.position {
		return nil
	}
	return study.info
}

// ListStudyIDs returns the IDs of all known studies in ascending order.
func (v *View) ListStudyIDs() []uint32 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Sorted(maps.Keys(v.current.studies))
}

// ListLiveStudyIDs returns, in ascending order, the IDs of the studies that have not ended.
func (v *View) ListLiveStudyIDs() []uint32 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	return slices.Clone(v.current.liveIDs)
}

// ListLiveStudies returns, in the order of their IDs, the results of GetStudy that are not closed or have an open round.
func (v *View) ListLiveStudies() []*fedfencev1.Study {
	v.mu.RLock()
	defer v.mu.RUnlock()
	studies := make([]*fedfencev1.Study, 0, len(v.current.liveIDs))
	for _, id := range v.current.liveIDs {
		if info := v.current.studies[id].info; info.GetLastRound().GetOpenPosition() <= v.current.position {
			studies = append(studies, info)
		}
	}
	return studies
}

// HasEnded reports whether a study is closed and has no open round, which is final.
func HasEnded(study *fedfencev1.Study) bool {
	return study.GetState() == fedfencev1.StudyState_STUDY_STATE_CLOSED && study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN
}

// AuthorizesDevice reports whether the mandate names the device and covers round at ledger time timeMs.
func (v *View) AuthorizesDevice(studyID, mandate uint32, device protocol.ID, round consent.Round, timeMs int64) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[studyID]
	return study != nil && study.devices.containsDevice(mandate, device) && study.mandates.CoversRound(mandate, round, timeMs)
}

// CoversMandate is FindUncovered for one mandate.
func (v *View) CoversMandate(studyID, mandate uint32, round consent.Round, timeMs int64) bool {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[studyID]
	return study != nil && study.mandates.CoversRound(mandate, round, timeMs)
}

// FindUncovered returns the mandates that do not cover round at ledger time timeMs.
func (v *View) FindUncovered(studyID uint32, mandates *roaring.Bitmap, round consent.Round, timeMs int64) *roaring.Bitmap {
	v.mu.RLock()
	defer v.mu.RUnlock()
	study := v.current.studies[studyID]
	if study == nil {
		return mandates.Clone()
	}
	return study.mandates.FindUncovered(mandates, round, timeMs)
}
