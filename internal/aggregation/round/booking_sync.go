package round

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

const (
	// maxPushRecordCount bounds one message, so that a restarted aggregator catches up in short steps.
	maxPushRecordCount = 500_000
	maxPushIntervalMs  = 250
	// pushDelayPerPeerMs, up to maxPushDelayMs and an eighth of the shortest round, keeps
	// the rate of an aggregator's calls from growing with the number of aggregators.
	pushDelayPerPeerMs, maxPushDelayMs, maxPushDelayIntervals = 40, 490, 8
)

// BookingSync pushes this aggregator's bookings to the coordinators of their studies, and all bookings
// of its own studies to the other aggregators. Without changes it makes no call. It is safe for concurrent use.
type BookingSync struct {
	aggregator *Aggregator
	name       string
	// listLimits returns the limits that this aggregator has granted in a round.
	listLimits func(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit

	mu    sync.Mutex
	links map[string]*pushLink
	// linkCount includes the links that were replaced.
	linkCount int
	// pushTime is when StartCalls last looked for calls.
	pushTime time.Time
}

// pushedState is what BookingSync knew of a study when it last distributed its changes.
type pushedState struct {
	epoch     uint64
	linkCount int
	quota     *fedfencev1.SavedQuota
}

// pushLink is what one process still needs from this one.
type pushLink struct {
	index     int
	processID uint64
	// pending has patients, and quotas the last limits that were sent, by study ID.
	pending map[uint32]*roaring.Bitmap
	quotas  map[uint32]*fedfencev1.SavedQuota
	// request is sent until it is answered. The first is empty, and announces this process.
	request   *fedfencev1.PushBookingsRequest
	isCalling bool
}

// PushCall is a PushBookings call that is due.
type PushCall struct {
	Peer    view.Peer
	Request *fedfencev1.PushBookingsRequest
	link    *pushLink
}

// NewBookingSync returns the replication of the aggregator with the given name.
func (a *Aggregator) NewBookingSync(name string, listLimits func(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit) *BookingSync {
	return &BookingSync{aggregator: a, name: name, listLimits: listLimits, links: make(map[string]*pushLink)}
}

// StartCalls returns the calls that are due, each for FinishCall, and the time until it should be called again.
func (b *BookingSync) StartCalls() (calls []PushCall, intervalMs int64) {
	v, intervalMs := b.aggregator.config.View, int64(maxPushIntervalMs)
	now := b.aggregator.config.Environment.ReadClock()
	timeMs, fresh := v.GetTime(now)
	if !fresh {
		return nil, intervalMs
	}
	defer b.aggregator.freshTimeMs.Store(timeMs)
	var schedules []*studySchedule
	for _, study := range v.ListLiveStudies() {
		s := b.aggregator.getOrAddSchedule(study.GetId())
		b.aggregator.findOutageEnd(s, study, timeMs)
		plan := s.plan.Load()
		if plan == nil || plan.study != study {
			_, plan = b.aggregator.getPlan(study, timeMs) // No check-in then waits for the recount of a new round.
		}
		if plan.isRunning {
			schedules, intervalMs = append(schedules, s), min(intervalMs, schedule.GetSyncIntervalMs(plan.DurationMs))
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.pushTime).Milliseconds() < min(pushDelayPerPeerMs*int64(len(b.links)-2), maxPushDelayMs, maxPushDelayIntervals*intervalMs) {
		return nil, intervalMs
	}
	b.pushTime = now
	for _, s := range schedules {
		b.distributeChanges(s)
	}
	for _, peer := range v.GetPresence().ListReady() {
		if b.links[peer.Name] == nil && peer.Name != b.name {
			b.resetLink(peer.Name, 0)
		}
		if link := b.links[peer.Name]; link != nil && !link.isCalling {
			if link.isCalling = link.request != nil || b.fillRequest(link); link.isCalling {
				calls = append(calls, PushCall{peer, link.request, link})
			}
		}
	}
	return calls, intervalMs
}

// distributeChanges adds a study to the pending ones of the links that need its bookings or its quota.
func (b *BookingSync) distributeChanges(s *studySchedule) {
	study, changes, previous := s.plan.Load().study, s.TakeChanges(), s.pushed
	id, isOwn := study.GetId(), study.GetCoordinator() == b.name
	if s.pushed.epoch, s.pushed.linkCount = study.GetEpoch(), b.linkCount; isOwn && s.GetStatus().CoveredCount > 0 {
		round := study.GetLastRound().GetNumber()
		quota := &fedfencev1.SavedQuota{Round: round, Limits: b.listLimits(&fedfencev1.ReturnQuotaRequest{StudyId: id, Round: round})}
		if len(quota.GetLimits()) > 0 && isNewerQuota(quota, previous.quota) {
			s.pushed.quota = quota
		}
	}
	if len(changes) == 0 && s.pushed == previous {
		return
	}
	for name, link := range b.links {
		switch {
		case !isOwn && name != study.GetCoordinator():
			delete(link.pending, id)
			continue
		case link.index >= previous.linkCount || previous.epoch != study.GetEpoch():
			// An earlier coordinator may have stopped before it relayed its changes.
			link.pending[id] = s.ListPatients()
		case link.pending[id] == nil:
			link.pending[id] = roaring.New()
		}
		link.pending[id].AddMany(changes)
	}
}

// fillRequest sets link.request, and reports false if there is nothing to send.
func (b *BookingSync) fillRequest(link *pushLink) bool {
	studyIDs := slices.Sorted(maps.Keys(link.pending))
	for _, id := range studyIDs {
		s, patients := b.aggregator.findSchedule(id), link.pending[id]
		bookings := &fedfencev1.StudyBookings{StudyId: id, IsRelayed: s.plan.Load().study.GetCoordinator() == b.name}
		if !patients.IsEmpty() {
			bookings.Records = s.TakeRecords(patients, maxPushRecordCount/len(studyIDs))
		}
		if patients.IsEmpty() {
			delete(link.pending, id)
		}
		if bookings.GetIsRelayed() && s.pushed.quota != link.quotas[id] {
			bookings.Quota, link.quotas[id] = s.pushed.quota, s.pushed.quota
		}
		if bookings.Records != nil || bookings.Quota != nil {
			link.request = cmp.Or(link.request, b.newRequest())
			link.request.Studies = append(link.request.Studies, bookings)
		}
	}
	return link.request != nil
}

func (b *BookingSync) newRequest() *fedfencev1.PushBookingsRequest {
	return &fedfencev1.PushBookingsRequest{Sender: b.name, ProcessId: b.aggregator.config.ProcessID}
}

// resetLink starts over with an aggregator, unless it is still the same process.
func (b *BookingSync) resetLink(name string, processID uint64) {
	if link := b.links[name]; link == nil || link.processID != 0 && link.processID != processID {
		b.links[name] = &pushLink{
			index: b.linkCount, pending: make(map[uint32]*roaring.Bitmap), quotas: make(map[uint32]*fedfencev1.SavedQuota), request: b.newRequest(),
		}
		b.linkCount++
	}
	b.links[name].processID = processID
}

// FinishCall takes the response to a call, or nil if the call failed.
func (b *BookingSync) FinishCall(call PushCall, response *fedfencev1.PushBookingsResponse) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if call.link.isCalling = false; response != nil {
		call.link.request = nil
		b.resetLink(call.Peer.Name, response.GetProcessId())
	}
}

// ReceiveBookings answers another aggregator's PushCall.
func (b *BookingSync) ReceiveBookings(request *fedfencev1.PushBookingsRequest) (*fedfencev1.PushBookingsResponse, error) {
	a := b.aggregator
	timeMs, _ := a.config.View.GetTime(a.config.Environment.ReadClock())
	for _, bookings := range request.GetStudies() {
		if study := a.config.View.GetStudy(bookings.GetStudyId()); study != nil && timeMs > 0 {
			a.getPlan(study, timeMs) // The previous round's counts are read before the bookings change them.
		}
		if err := a.GetSchedule(bookings.GetStudyId()).MergeRecords(bookings.GetRecords(), schedule.RecordSize, !bookings.GetIsRelayed()); err != nil {
			return nil, fmt.Errorf("bookings of study %d: %w", bookings.GetStudyId(), err)
		}
		a.addKnownQuota(bookings.GetStudyId(), bookings.GetQuota())
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.resetLink(request.GetSender(), request.GetProcessId())
	return &fedfencev1.PushBookingsResponse{ProcessId: a.config.ProcessID}, nil
}
