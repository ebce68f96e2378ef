package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/consent/devicecount"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/barrier"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// minStatusIntervalMs between two changes of a device's status for one mandate bounds the entries that the device causes.
	minStatusIntervalMs = 1000
	// An entry of its own would cost more than the rest of a report. The interval is well below a client's attempt timeout.
	statusCommitInterval = 400 * time.Millisecond
	// maxStatusCommandCount commands of the largest size fit in one proposal.
	maxStatusCommandCount = 100
	// statusCleanupInterval bounds the time for which a running replica keeps the statuses of an ended mandate.
	statusCleanupInterval = time.Hour
)

// statusQueue has the reports that await the next commitStatuses.
type statusQueue struct {
	commits barrier.Shared
	// lastCommitTime belongs to the running commitStatuses.
	lastCommitTime time.Time
	mutex          sync.Mutex
	// pending has the latest call of each device that an active mandate names.
	pending map[reportingDevice]*pendingStatuses
}

type reportingDevice struct {
	patient     protocol.PatientID
	fingerprint protocol.ID
}

type pendingStatuses struct {
	patient  protocol.PatientID
	reports  []*fedfencev1.DeviceReport
	isStored atomic.Bool
}

// addStatuses replaces the device's earlier call, which is then deferred. It returns false if the queue is full.
func (q *statusQueue) addStatuses(fingerprint protocol.ID, pending *pendingStatuses) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.pending) >= maxBatchCount {
		return false
	}
	if q.pending == nil {
		q.pending = make(map[reportingDevice]*pendingStatuses)
	}
	q.pending[reportingDevice{pending.patient, fingerprint}] = pending
	return true
}

func (s deviceService) ReportDeviceStatus(ctx context.Context, request *fedfencev1.ReportDeviceStatusRequest) (*fedfencev1.ReportDeviceStatusResponse, error) {
	statuses := request.GetStatuses()
	if len(statuses) > protocol.MaxReportedStatusCount {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "statuses has %d elements, expected at most %d", len(statuses), protocol.MaxReportedStatusCount)
	}
	for _, status := range statuses {
		if state := status.GetState(); state == 0 || fedfencev1.DeviceState_name[int32(state)] == "" {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "state is %d, expected a specified DeviceState", state)
		}
	}
	patient, key, err := s.authenticateDevice(ctx, request)
	if err != nil || s.ledger.GetState().ClusterVersion < statemachine.ArchiveClusterVersion {
		return &fedfencev1.ReportDeviceStatusResponse{IsDeferred: true}, err
	}
	reports, err := s.buildReports(ctx, patient, key, statuses)
	if err != nil || len(reports) == 0 {
		return new(fedfencev1.ReportDeviceStatusResponse), err
	}
	limits.GetCall(ctx).ReleaseSlot()
	pending := &pendingStatuses{patient: patient, reports: reports}
	if s.statuses.addStatuses(key.Fingerprint(), pending) {
		err = s.statuses.commits.AwaitBarrier(ctx, 0, s.commitStatuses)
	}
	return &fedfencev1.ReportDeviceStatusResponse{IsDeferred: !pending.isStored.Load()}, err
}

// buildReports drops each status that is not for an active mandate which names key. Anyone can create a key and sign with it.
func (s deviceService) buildReports(
	ctx context.Context, patient protocol.PatientID, key protocol.PublicKey, statuses []*fedfencev1.DeviceStatus,
) (reports []*fedfencev1.DeviceReport, err error) {
	// A lagging replica would drop the status of a new mandate.
	appliedPosition := s.ledger.GetState().Position
	if slices.ContainsFunc(statuses, func(status *fedfencev1.DeviceStatus) bool { return status.GetGrantPosition() > appliedPosition }) {
		call := limits.GetCall(ctx)
		call.ReleaseSlot()
		if err := s.awaitBarrier(ctx); err != nil {
			return nil, err
		}
		if err := call.AcquireSlot(ctx); err != nil {
			return nil, err
		}
	}
	listed, err := s.ledger.ListDeviceMandates(patient, key, s.ledger.GetState().TimeMs)
	for _, mandate := range listed.GetMandates() {
		index := slices.IndexFunc(statuses, func(status *fedfencev1.DeviceStatus) bool { return status.GetGrantPosition() == mandate.GetPosition() })
		if index < 0 {
			continue
		}
		report, err := newDeviceReport(mandate, key, statuses[index])
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, err
}

// commitStatuses spends one barrier, and usually one entry, on all pending reports.
func (s deviceService) commitStatuses() error {
	queue := s.statuses
	time.Sleep(time.Until(queue.lastCommitTime.Add(statusCommitInterval)))
	queue.mutex.Lock()
	batch := slices.Collect(maps.Values(queue.pending))
	queue.pending = nil
	queue.mutex.Unlock()
	if len(batch) == 0 {
		return nil
	}
	queue.lastCommitTime = time.Now()
	ctx, cancel := context.WithTimeout(s.draining, limits.ShortTimeout)
	defer cancel()
	// Without the barrier, a lagging replica would take a changed status for unchanged.
	err := s.awaitBarrier(ctx)
	var commands []*fedfencev1.Command
	var accepted []*pendingStatuses
	for ; err == nil && len(batch) > 0; batch = batch[1:] {
		var reports []*fedfencev1.DeviceReport
		var isDeferred bool
		if reports, isDeferred, err = s.listChangedReports(batch[0]); !isDeferred {
			accepted = append(accepted, batch[0])
		}
		if len(reports) > 0 {
			command := &fedfencev1.StoreDeviceReports{PatientId: batch[0].patient[:], Reports: reports}
			commands = append(commands, &fedfencev1.Command{Kind: &fedfencev1.Command_StoreDeviceReports{StoreDeviceReports: command}})
		}
	}
	for chunk := range slices.Chunk(commands, maxStatusCommandCount) {
		if err == nil {
			_, err = s.proposeCommands(ctx, chunk...)
		}
	}
	for _, pending := range accepted {
		pending.isStored.Store(err == nil)
	}
	return err
}

func (s deviceService) listChangedReports(pending *pendingStatuses) (reports []*fedfencev1.DeviceReport, isDeferred bool, err error) {
	nowMs, isTimeConfirmed := s.replica.GetLedgerTime()
	for _, report := range pending.reports {
		switch stored, err := s.ledger.GetDeviceStatus(report.StudyId, pending.patient, int(report.DeviceIndex), report.Status.GrantPosition); {
		case err != nil:
			return nil, true, err
		case stored.State == report.Status.State && stored.Column == report.Status.Column:
		case isTimeConfirmed && nowMs < stored.TimeMs+minStatusIntervalMs:
			return nil, true, nil
		default:
			reports = append(reports, report)
		}
	}
	return reports, false, nil
}

// deleteEndedStatuses begins with a pass, because a replica may never run for a whole statusCleanupInterval.
func (s *server) deleteEndedStatuses(ctx context.Context) {
	for ctx.Err() == nil {
		if err := s.ledger.DeleteEndedDeviceReports(ctx); err != nil && ctx.Err() == nil {
			s.logger.Warn("deleting the device statuses of ended mandates failed", "error", err)
		}
		_ = timeutil.Sleep(ctx, statusCleanupInterval)
	}
}

// newDeviceReport copies only validated values of status, so no text of a device reaches a page or the Raft log.
func newDeviceReport(mandate *fedfencev1.DeviceMandate, key protocol.PublicKey, status *fedfencev1.DeviceStatus) (*fedfencev1.DeviceReport, error) {
	grant, err := schema.ParseRecordedPayload[*protocol.Grant](mandate.GetGrant())
	if err != nil {
		return nil, err
	}
	report := &fedfencev1.DeviceReport{
		StudyId: grant.Study, ExpiryMs: grant.ExpiryMs,
		DeviceIndex: uint32(slices.IndexFunc(grant.DeviceKeys, func(named protocol.PublicKey) bool { return slices.Equal(named, key) })),
		Status:      &fedfencev1.DeviceStatus{GrantPosition: mandate.GetPosition(), State: status.GetState()},
	}
	if status.GetState() == fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING && slices.Contains(listColumnNames(mandate.GetSignedTerms()), status.GetColumn()) {
		report.Status.Column = status.GetColumn()
	}
	return report, nil
}

// listColumnNames returns nil for terms of cluster version 1, which have no document.
func listColumnNames(terms *fedfencev1.Terms) []string {
	parsed, err := protocol.ParseTerms(terms.GetDocument())
	if err != nil {
		return nil
	}
	return parsed.ListColumnNames()
}

func (s *server) addDeviceStatuses(patient protocol.PatientID, audit *fedfencev1.GetAuditResponse) error {
	for _, mandate := range audit.GetMandates() {
		if mandate.GetState() != fedfencev1.MandateState_MANDATE_STATE_ACTIVE || audit.GetCluster().GetClusterVersion() < statemachine.ArchiveClusterVersion {
			continue
		}
		for index := range mandate.GetDeviceKeys() {
			status, err := s.ledger.GetDeviceStatus(mandate.GetMandate().GetStudyId(), patient, index, mandate.GetGrantPosition())
			if err != nil {
				return err
			}
			mandate.DeviceStatuses = append(mandate.DeviceStatuses, status)
		}
	}
	return nil
}

type cachedTally struct {
	*devicecount.Tally
	expiry time.Time
}

// addDeviceCounts needs response.Mandates.
func (s *progressService) addDeviceCounts(ctx context.Context, response *fedfencev1.GetRoundProgressResponse) error {
	study, err := disclosure.FilterMessage(s.newFilter(ctx), response.GetStudy())
	if err != nil || study.GetCountsWithheld() || s.ledger.GetState().ClusterVersion < statemachine.ArchiveClusterVersion {
		return err
	}
	start := time.Now()
	cached, _ := s.deviceTallies.Load(study.GetId())
	tally, _ := cached.(cachedTally)
	if !start.Before(tally.expiry) {
		tally.Tally = devicecount.NewTally(listColumnNames(study.GetTerms()))
		if err := s.ledger.VisitDeviceReports(study.GetId(), response.GetTimeMs(), tally.AddPatient); err != nil {
			return err
		}
		tally.expiry = start.Add(min(countLifetimeFactor*time.Since(start), limits.TransferTimeout))
		s.deviceTallies.Store(study.GetId(), tally)
	}
	response.DeviceCounts = tally.ListRoundedCounts(response.GetMandates().GetCovering() + response.GetMandates().GetSignatureRequired())
	return nil
}
