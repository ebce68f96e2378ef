package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// The delay after a report doubles from minStatusDelay to MandateReadInterval. That bounds the
	// traffic of a phone whose records are unavailable whenever it is locked, and that of a ledger that stores no status.
	minStatusDelay = 2 * time.Second
	// statusTimeout bounds the time for which an unreachable ledger delays the end of a session.
	statusTimeout      = 3 * time.Second
	statusAttemptCount = 2
)

type appTooOldError struct{ error }

func (e appTooOldError) Unwrap() error { return e.error }

// MarkAppTooOld returns err, marked so that the device reports that its app cannot run the study. It returns nil for nil.
// Any other error of CheckStudy, IsEligible or ReadColumns reports unavailable data, or with a *cells.MissingColumnError that column.
func MarkAppTooOld(err error) error {
	if err == nil {
		return nil
	}
	return appTooOldError{err}
}

// ReportDeviceStatus tells the ledger whether the device can serve up to protocol.MaxReportedStatusCount mandates.
// A Participant calls it after each change. With isDeferred, the ledger has stored nothing yet.
func (p *Patient) ReportDeviceStatus(ctx context.Context, deviceKey protocol.Signer, statuses []*fedfencev1.DeviceStatus, options ...CallOption) (isDeferred bool, err error) {
	signature, err := deviceKey.Sign(protocol.EncodeMandateRequest(p.client.Cluster().ID, p.id, deviceKey.PublicKey()))
	if err != nil {
		return false, fmt.Errorf("sign status report: %w", err)
	}
	request := &fedfencev1.ReportDeviceStatusRequest{PatientId: p.id[:], DeviceKey: deviceKey.PublicKey(), Signature: signature, Statuses: statuses}
	options = append([]CallOption{MaxAttempts(statusAttemptCount)}, options...)
	response, err := callLedger(ctx, p.client, p.newCall("ReportDeviceStatus"), options, (*transport.Services).ReportDeviceStatus, request)
	return response.GetIsDeferred(), err
}

// statusReports is immutable once a scheduleState has it.
type statusReports struct {
	Statuses []mandateStatus `json:"statuses"`
	// NextTime, on the wall clock, is Delay after the latest report.
	NextTime time.Time     `json:"next_time,omitzero"`
	Delay    time.Duration `json:"delay_ns,omitempty"`
}

type mandateStatus struct {
	Study uint32 `json:"study"`
	// GrantCluster scopes Position, because a restore from an incomplete log reuses positions.
	GrantCluster protocol.ClusterID     `json:"grant_cluster"`
	Position     uint64                 `json:"position"`
	State        fedfencev1.DeviceState `json:"state"`
	Column       string                 `json:"column,omitempty"`
	// IsFromTurn is set for a problem that the checks before a check-in do not find, so only an upload ends it.
	IsFromTurn bool `json:"is_from_turn,omitempty"`
	// ReportedCluster has stored the status. A restore replays only records, so its successor has none.
	ReportedCluster protocol.ClusterID `json:"reported_cluster,omitzero"`
}

func (s *participantSession[F]) updateStatuses(update func(*statusReports)) {
	s.session.updateSchedule(func(state *scheduleState) {
		var reports statusReports
		if state.Reports != nil {
			reports = *state.Reports
			reports.Statuses = slices.Clone(reports.Statuses)
		}
		update(&reports)
		state.Reports = &reports
	})
}

// classifyError takes the result of the checks before a check-in.
func (s *participantSession[F]) classifyError(mandate Mandate, err error) (state fedfencev1.DeviceState, column string) {
	missing, lacksColumn := errors.AsType[*cells.MissingColumnError](err)
	switch {
	case err == nil:
		return fedfencev1.DeviceState_DEVICE_STATE_READY, ""
	case errors.As(err, new(appTooOldError)):
		return fedfencev1.DeviceState_DEVICE_STATE_APP_TOO_OLD, ""
	case lacksColumn:
		return fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING, missing.Column
	case !errors.Is(err, ErrNotEligible):
		return fedfencev1.DeviceState_DEVICE_STATE_DATA_UNAVAILABLE, ""
	case s.Patient.isIneligible(mandate):
		return fedfencev1.DeviceState_DEVICE_STATE_NOT_ELIGIBLE, ""
	}
	return fedfencev1.DeviceState_DEVICE_STATE_DATA_MISSING, ""
}

// recordTurnStatus ignores every failure of a computation: it receives the model, which could select who reports.
func (s *participantSession[F]) recordTurnStatus(mandate Mandate, isUploaded bool, err error) {
	if isUploaded {
		s.recordStatus(mandate, nil, true)
	} else if errors.As(err, new(readError)) || errors.As(err, new(roundError)) {
		s.recordStatus(mandate, err, true)
	}
}

func (s *participantSession[F]) recordStatus(mandate Mandate, err error, isTurn bool) {
	next := mandateStatus{Study: mandate.Grant.Study, GrantCluster: mandate.Grant.Cluster, Position: mandate.Position, IsFromTurn: isTurn && err != nil}
	next.State, next.Column = s.classifyError(mandate, err)
	s.updateStatuses(func(reports *statusReports) {
		index := slices.IndexFunc(reports.Statuses, func(status mandateStatus) bool { return status.Study == next.Study })
		if index < 0 {
			index, reports.Statuses = len(reports.Statuses), append(reports.Statuses, mandateStatus{})
		}
		previous := reports.Statuses[index]
		switch {
		case previous.GrantCluster != next.GrantCluster, previous.Position < next.Position:
			reports.NextTime, reports.Delay = time.Time{}, 0
		case previous.Position > next.Position, previous.IsFromTurn && !isTurn && err == nil:
			return
		case previous.State == next.State && previous.Column == next.Column:
			next.ReportedCluster = previous.ReportedCluster
		}
		if reports.Statuses[index] = next; next != previous {
			s.isUnsaved.Store(true)
		}
	})
}

// startStatusReport sends the changed statuses if that is due. Otherwise it returns the delay until a report is, or MandateReadInterval.
func (s *participantSession[F]) startStatusReport() (delay time.Duration, isStarted bool) {
	var changed []mandateStatus
	now, cluster := s.Device.client.options.Now(), s.Patient.client.Cluster().ID
	s.updateStatuses(func(reports *statusReports) {
		changed = slices.DeleteFunc(slices.Clone(reports.Statuses), func(status mandateStatus) bool { return status.ReportedCluster == cluster })
		if len(changed) == 0 || s.isReportingStatus.Load() {
			delay = MandateReadInterval
			return
		}
		// A delay above the stored one follows a step back of the wall clock.
		if delay = reports.NextTime.Sub(now); delay > 0 && delay <= reports.Delay {
			return
		}
		if delay < -MandateReadInterval {
			reports.Delay = 0
		}
		reports.Delay = min(max(minStatusDelay, 2*reports.Delay), MandateReadInterval)
		reports.NextTime, delay, isStarted = now.Add(reports.Delay).Round(0), MandateReadInterval, true
	})
	if isStarted {
		s.isReportingStatus.Store(true)
		s.startTask(func() {
			defer s.isReportingStatus.Store(false)
			s.sendStatuses(cluster, changed)
			s.isUnsaved.Store(true)
		})
	}
	return delay, isStarted
}

// sendStatuses leaves a failure to a later report. Training does not depend on it, so the app does not learn of it.
func (s *participantSession[F]) sendStatuses(cluster protocol.ClusterID, changed []mandateStatus) {
	ctx, cancel := context.WithTimeout(s.ctx, statusTimeout)
	defer cancel()
	for chunk := range slices.Chunk(changed, protocol.MaxReportedStatusCount) {
		var statuses []*fedfencev1.DeviceStatus
		for _, status := range chunk {
			statuses = append(statuses, &fedfencev1.DeviceStatus{GrantPosition: status.Position, State: status.State, Column: status.Column})
		}
		if isDeferred, err := s.Patient.ReportDeviceStatus(ctx, s.Device.key, statuses); err != nil || isDeferred {
			return
		}
		s.updateStatuses(func(reports *statusReports) {
			for index, status := range reports.Statuses {
				if slices.Contains(chunk, status) {
					reports.Statuses[index].ReportedCluster = cluster
				}
			}
		})
	}
}
