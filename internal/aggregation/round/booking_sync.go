package round

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

const (
	// maxSyncRecordCount bounds one message, so that a restarted aggregator catches up in short steps.
	maxSyncRecordCount = 20_000
	// A study's bookings are sent after syncIntervalMs, or earlier by schedule.SyncCohortDivisor.
	syncIntervalMs     = 250
	minSyncRecordCount = 8
)

// BookingSync replicates bookings between this aggregator and the coordinators of
// its studies, which relay them to the other aggregators. It is safe for concurrent use.
type BookingSync struct {
	aggregator *Aggregator
	name       string

	mu    sync.Mutex
	links map[string]*syncLink
}

// syncLink is the progress of the exchange with one coordinator.
type syncLink struct {
	processID           uint64
	sent, received      map[uint32]schedule.Cursor
	isCalling, isBehind bool
	hasFailed           bool
	nextCallMs          int64
}

// SyncCall is a SyncBookings call that is due.
type SyncCall struct {
	Coordinator string
	Request     *fedfencev1.SyncBookingsRequest
	// sent holds the cursors after Request, by study ID.
	sent map[uint32]schedule.Cursor
}

// NewBookingSync returns the replication of the aggregator with the given name.
func (a *Aggregator) NewBookingSync(name string) *BookingSync {
	return &BookingSync{aggregator: a, name: name, links: make(map[string]*syncLink)}
}

// syncStudy is a running study that another aggregator coordinates.
type syncStudy struct {
	*schedule.Schedule
	id         uint32
	cohortSize int
}

// StartCalls returns the calls that are due. The caller passes each to FinishCall.
func (b *BookingSync) StartCalls() (calls []SyncCall) {
	v := b.aggregator.config.View
	timeMs, fresh := v.GetTime(b.aggregator.config.Environment.ReadClock())
	if !fresh {
		return nil
	}
	studies := make(map[string][]syncStudy)
	for _, studyID := range v.ListStudyIDs() {
		if study := v.GetStudy(studyID); study != nil && study.GetState() != fedfencev1.StudyState_STUDY_STATE_CLOSED {
			if s, plan := b.aggregator.getPlan(study, timeMs); plan.isRunning && study.GetCoordinator() != b.name {
				studies[study.GetCoordinator()] = append(studies[study.GetCoordinator()], syncStudy{s, studyID, plan.CohortSize})
			}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, coordinator := range slices.Sorted(maps.Keys(studies)) {
		if b.links[coordinator] == nil {
			b.links[coordinator] = &syncLink{sent: make(map[uint32]schedule.Cursor), received: make(map[uint32]schedule.Cursor)}
		}
		if link := b.links[coordinator]; link.isDue(studies[coordinator], timeMs) {
			link.isCalling, link.nextCallMs = true, timeMs+syncIntervalMs
			calls = append(calls, link.newCall(b.aggregator, coordinator, studies[coordinator]))
		}
	}
	return calls
}

func (l *syncLink) isDue(studies []syncStudy, timeMs int64) bool {
	hasManyChanges := func(s syncStudy) bool {
		return s.CountChanges(l.sent[s.id]) >= min(max(s.cohortSize/schedule.SyncCohortDivisor, minSyncRecordCount), maxSyncRecordCount)
	}
	return !l.isCalling && (timeMs >= l.nextCallMs || !l.hasFailed && (l.isBehind || slices.ContainsFunc(studies, hasManyChanges)))
}

func (l *syncLink) newCall(a *Aggregator, coordinator string, studies []syncStudy) SyncCall {
	call := SyncCall{coordinator, &fedfencev1.SyncBookingsRequest{ProcessId: l.processID}, make(map[uint32]schedule.Cursor)}
	remainingCount := maxSyncRecordCount
	if l.hasFailed {
		remainingCount = 0 // The coordinator may be down, or of a release without this call.
	}
	for _, s := range studies {
		bookings := &fedfencev1.StudyBookings{StudyId: s.id, Cursor: convertCursorToProto(l.received[s.id])}
		bookings.Quota = &fedfencev1.SavedQuota{Round: a.getKnownQuotaRound(s.id)}
		bookings.Records, call.sent[s.id] = s.ReadChanges(l.sent[s.id], remainingCount)
		remainingCount -= len(bookings.Records) / schedule.RecordSize
		call.Request.Studies = append(call.Request.Studies, bookings)
	}
	return call
}

// FinishCall takes the response to a call, or nil if the call failed.
func (b *BookingSync) FinishCall(call SyncCall, response *fedfencev1.SyncBookingsResponse) error {
	var errs []error
	recordCount := 0
	for _, bookings := range response.GetStudies() {
		errs = append(errs, b.aggregator.GetSchedule(bookings.GetStudyId()).MergeRecords(bookings.GetRecords(), false))
		b.aggregator.addKnownQuota(bookings.GetStudyId(), bookings.GetQuota())
		recordCount += len(bookings.GetRecords()) / schedule.RecordSize
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	link := b.links[call.Coordinator]
	link.isCalling, link.hasFailed, link.isBehind = false, response == nil, recordCount >= maxSyncRecordCount
	if response == nil {
		return nil
	}
	hasRestarted := link.processID != 0 && link.processID != response.GetProcessId()
	if link.processID = response.GetProcessId(); hasRestarted {
		clear(link.sent)
		clear(link.received)
		clear(call.sent)
	}
	for _, bookings := range response.GetStudies() {
		studyID := bookings.GetStudyId()
		link.sent[studyID], link.received[studyID] = call.sent[studyID], convertCursorFromProto(bookings.GetCursor())
	}
	return errors.Join(errs...)
}

// SyncBookings answers another aggregator's SyncCall. listLimits returns the limits that this aggregator has granted in a round.
func (a *Aggregator) SyncBookings(
	request *fedfencev1.SyncBookingsRequest, listLimits func(*fedfencev1.ReturnQuotaRequest) []*fedfencev1.QuotaLimit,
) (*fedfencev1.SyncBookingsResponse, error) {
	response := &fedfencev1.SyncBookingsResponse{ProcessId: a.config.ProcessID}
	remainingCount := maxSyncRecordCount
	for _, bookings := range request.GetStudies() {
		study := a.config.View.GetStudy(bookings.GetStudyId())
		if study == nil {
			continue
		}
		s := a.GetSchedule(bookings.GetStudyId())
		if err := s.MergeRecords(bookings.GetRecords(), true); err != nil {
			return nil, fmt.Errorf("bookings of study %d: %w", bookings.GetStudyId(), err)
		}
		var cursor schedule.Cursor
		if request.GetProcessId() == a.config.ProcessID {
			cursor = convertCursorFromProto(bookings.GetCursor())
		}
		records, cursor := s.ReadChanges(cursor, remainingCount)
		remainingCount -= len(records) / schedule.RecordSize
		reply := &fedfencev1.StudyBookings{StudyId: study.GetId(), Records: records, Cursor: convertCursorToProto(cursor)}
		if round := study.GetLastRound().GetNumber(); round > bookings.GetQuota().GetRound() {
			if limits := listLimits(&fedfencev1.ReturnQuotaRequest{StudyId: study.GetId(), Round: round}); len(limits) > 0 {
				reply.Quota = &fedfencev1.SavedQuota{Round: round, Limits: limits}
			}
		}
		response.Studies = append(response.Studies, reply)
	}
	return response, nil
}

func convertCursorToProto(cursor schedule.Cursor) *fedfencev1.BookingCursor {
	return &fedfencev1.BookingCursor{Sequence: cursor.Sequence, UnreadCount: cursor.UnreadCount}
}

func convertCursorFromProto(cursor *fedfencev1.BookingCursor) schedule.Cursor {
	return schedule.Cursor{Sequence: cursor.GetSequence(), UnreadCount: cursor.GetUnreadCount()}
}
