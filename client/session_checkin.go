package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var errNoOutcome = errors.New("the aggregator's reply has no outcome for a study that was due")

// sessionCheckIn is one check-in for the studies in which a device can start a turn.
type sessionCheckIn struct {
	session *Session
	// entries is in ascending order of studies.
	entries []checkInEntry
	// leader is the due study that decides how to connect: the earliest turn, or else the earliest standby.
	leader   studySchedule
	attempts []Attempt
	// replyTime is zero unless an aggregator has processed the check-in.
	replyTime     time.Time
	grantPosition uint64
}

type checkInEntry struct {
	request protocol.StudyCheckIn
	result  CheckInResult
}

func (e *checkInEntry) hasResult() bool { return e.result.Selection != nil || e.result.Err != nil }

// startCheckIn returns nil if no request is useful. With an upload, which is sent anyway, no study needs to be due.
func (s *Session) startCheckIn(upload *protocol.Upload) *sessionCheckIn {
	c, memberships, now := &sessionCheckIn{session: s}, s.config.Handler.ListMemberships(), time.Now()
	s.updateSchedule(func(state *scheduleState) {
		s.adoptMemberships(state, memberships, now)
		for _, m := range memberships {
			if !m.IsFinished {
				c.considerStudy(state.addStudy(m.Study), m, now, upload != nil && upload.Study == m.Study)
			}
		}
		if upload == nil && c.leader.CheckInTime.IsZero() {
			c.entries = nil
		}
		if len(c.entries) > protocol.MaxSessionStudyCount {
			slices.SortFunc(c.entries, func(a, b checkInEntry) int { return a.result.ScheduledTime.Compare(b.result.ScheduledTime) })
			c.entries = c.entries[:protocol.MaxSessionStudyCount]
		}
		slices.SortFunc(c.entries, func(a, b checkInEntry) int { return cmp.Compare(a.request.Study, b.request.Study) })
		for _, entry := range c.entries {
			state.addStudy(entry.request.Study).isRequested = true
		}
	})
	if len(c.entries) == 0 {
		return nil
	}
	return c
}

func (c *sessionCheckIn) considerStudy(study *studySchedule, m Membership, now time.Time, mustBeDue bool) {
	isDue, scheduledTime := !now.Before(study.CheckInTime), now
	if study.isBusy() || m.IsSkipped || !c.session.hasTimeForTurn(study, now) || !isDue && (mustBeDue || m.IsOffline) {
		return
	}
	if m.IsOffline {
		study.missAppointment(now)
		return
	}
	if isDue {
		scheduledTime = study.CheckInTime
		isSameKind := c.leader.isStandby() == study.isStandby()
		if c.leader.CheckInTime.IsZero() || !isSameKind && !study.isStandby() || isSameKind && scheduledTime.Before(c.leader.CheckInTime) {
			c.leader = *study
		}
	}
	c.entries = append(c.entries, checkInEntry{
		protocol.StudyCheckIn{
			Study: m.Study, Mandate: m.Mandate, IsDue: isDue, WorkMs: study.WorkMs,
			Terms: protocol.TermsPrefix(m.TermsHash[:]), AppointmentProof: study.Appointment.Proof,
		},
		CheckInResult{Membership: m, ScheduledTime: scheduledTime},
	})
}

func (c *sessionCheckIn) sendAlone(ctx context.Context, options []CallOption) {
	device, leader := c.session.device, &c.leader
	call := device.newCall(transport.CheckInOperation, checkInRetryBudget)
	call.CongestionBudget = checkInCongestionBudget
	if leader.Appointment.RoundMs > 0 {
		// A later attempt would find the round's selection over.
		call.TimeoutDeadline = c.session.limitDeadline(time.Now().Add(leader.getRoundDuration()/4 - transport.MinRetryDelay))
	}
	if leader.isStandby() {
		// The device's turn is later anyway, so a retry would only add to an overload.
		call.RetryBudget = 1
	}
	call.PreferredServer, call.ConfirmsDecline = leader.Appointment.Aggregator, !leader.isStandby() && !leader.WasDeclined
	offer := leader.newStandbyOffer()
	device.userCount.Add(1)
	defer device.releaseConnections()
	options, encodings := append(slices.Clip(options), collectAttempts(&c.attempts)), protocol.AllEncodings|protocol.FollowsRedirect
	err := device.retryCheckIn(ctx, call, options, func(attempt *transport.AttemptContext) error {
		// A retry follows a failure, perhaps of the aggregator that a redirect would name.
		defer func() { encodings = protocol.AllEncodings }()
		attempt.Standby = offer
		return c.sendAttempt(attempt, encodings, nil, false)
	})
	if ctx.Err() != nil && c.session.comesAtOnce {
		// The studies stay due for the next session.
		err = nil
	}
	c.finishCheckIn(err)
}

func (s *Session) limitDeadline(deadline time.Time) time.Time {
	if !s.config.Deadline.IsZero() && s.config.Deadline.Before(deadline) {
		return s.config.Deadline
	}
	return deadline
}

// sendAttempt sends the check-in, and with it upload, unless that is nil.
func (c *sessionCheckIn) sendAttempt(attempt *transport.AttemptContext, encodings protocol.Encodings, upload *protocol.Upload, isLast bool) error {
	device := c.session.device
	request := protocol.SessionCheckIn{StayMs: protocol.AlwaysOn, Encodings: encodings}
	if deadline := c.session.config.Deadline; !deadline.IsZero() {
		request.StayMs = uint32(max(0, min(time.Until(deadline).Milliseconds(), protocol.AlwaysOn-1)))
	}
	for _, entry := range c.entries {
		request.Studies = append(request.Studies, entry.request)
	}
	reply, err := device.sendCheckIn(attempt, request, upload, isLast)
	if reply == nil {
		return err
	}
	c.replyTime, c.grantPosition = attempt.ResponseTime, reply.GrantPosition
	for i := range c.entries {
		result := &c.entries[i].result
		index := slices.IndexFunc(reply.Outcomes, func(outcome protocol.StudyOutcome) bool { return outcome.Study == result.Study })
		if index < 0 {
			continue
		}
		if outcome := reply.Outcomes[index]; outcome.Assignment != nil {
			result.Selection = device.newSelection(attempt, result.Study, result.Mandate, outcome.Assignment)
			result.Selection.Encodings = outcome.Encodings
		} else {
			result.Err = outcome.NewRefusal()
		}
	}
	return nil
}

// finishCheckIn schedules the next check-ins, and hands over the results. requestErr applies to the studies that were due.
func (c *sessionCheckIn) finishCheckIn(requestErr error) {
	if !c.replyTime.IsZero() {
		requestErr = errNoOutcome
	}
	c.session.updateSchedule(func(state *scheduleState) {
		if c.grantPosition > state.GrantPosition {
			state.GrantPosition, state.MandateReadTime = c.grantPosition, time.Now()
		}
		for i := range c.entries {
			entry := &c.entries[i]
			study := state.addStudy(entry.request.Study)
			// A declined handshake says nothing about a standby whose token it did not have.
			isUnanswered := transport.IsDeclinedHandshake(requestErr) && study.isStandby() && study.Study != c.leader.Study
			if entry.request.IsDue && !entry.hasResult() && !isUnanswered {
				entry.result.Err = requestErr
			}
			if study.Study == c.leader.Study && !study.isStandby() {
				// A use of the token in a later call would link two sessions.
				study.Appointment.StandbyToken = nil
			}
			study.isRequested, study.isSelected = false, entry.result.Selection != nil
			if entry.hasResult() && study.Position == entry.result.Position {
				entry.result.NeedsBudgetCheck, entry.result.needsMandateCheck = study.recordCoverage(entry.result.Err)
				study.recordResult(entry.result.Selection, entry.result.Err, cmp.Or(c.replyTime, time.Now()))
			}
		}
		if transport.IsCongestionError(requestErr) {
			state.suspendCheckIns(time.Now(), c.leader.getRoundDuration())
		}
	})
	for _, entry := range c.entries {
		if entry.result.Selection != nil {
			entry.result.Selection.session.Store(c.session)
		}
		if entry.result.Attempts = slices.Clip(c.attempts); entry.hasResult() {
			c.session.config.Handler.HandleResult(entry.result)
		}
	}
}
