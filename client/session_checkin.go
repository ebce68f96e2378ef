package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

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
	call := device.newCall(checkInOperation, checkInRetryBudget)
	call.congestionBudget = checkInCongestionBudget
	if leader.Appointment.RoundMs > 0 {
		// A later attempt would find the round's selection over.
		call.timeoutDeadline = c.session.limitDeadline(time.Now().Add(leader.getRoundDuration()/4 - minRetryDelay))
	}
	if leader.isStandby() {
		// The device's turn is later anyway, so a retry would only add to an overload.
		call.retryBudget = 1
	}
	call.preferredServer = leader.Appointment.Aggregator
	offer := leader.newStandbyOffer()
	device.userCount.Add(1)
	defer device.releaseConnections()
	err := device.retryCheckIn(ctx, call, append(slices.Clip(options), collectAttempts(&c.attempts)), func(attempt *attemptContext) error {
		attempt.standby = offer
		return c.sendAttempt(attempt, nil, false)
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
func (c *sessionCheckIn) sendAttempt(attempt *attemptContext, upload *protocol.Upload, isLast bool) error {
	if retryTime := attempt.server.sessionRetryTime.Load(); retryTime != nil && time.Now().Before(*retryTime) {
		return c.sendSeparately(attempt, upload)
	}
	device := c.session.device
	request := protocol.SessionCheckIn{Key: device.key.PublicKey(), StayMs: protocol.AlwaysOn, Encodings: protocol.AllEncodings}
	if deadline := c.session.config.Deadline; !deadline.IsZero() {
		request.StayMs = uint32(max(0, min(time.Until(deadline).Milliseconds(), protocol.AlwaysOn-1)))
	}
	for _, entry := range c.entries {
		request.Studies = append(request.Studies, entry.request)
	}
	body, err := device.proveKey(request.SignedBytes, protocol.CodeBadToken, func(proof []byte) ([]byte, error) {
		request.Proof = proof
		return device.sendRequest(attempt, protocol.SessionPath, request.Append(make([]byte, 0, 512)), upload, isLast)
	})
	if isRefusal(err, protocol.CodeMalformed) {
		// The refusal of an unknown path closes the connection. With an upload, the refusal may be that of the upload.
		if upload == nil {
			attempt.server.sessionRetryTime.Store(new(time.Now().Add(c.leader.getRoundDuration())))
		}
		return c.sendSeparately(attempt, upload)
	} else if isUploadOnly := upload != nil && len(body) == 0; err != nil || isUploadOnly {
		return err
	}
	reply, err := protocol.ParseSessionReply(body)
	if err != nil {
		return err
	}
	device.storeToken(reply.Token)
	c.replyTime, c.grantPosition = attempt.responseTime, reply.GrantPosition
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
			message := fmt.Sprint("the next appointment is in ", convertMilliseconds(outcome.Appointment.DelayMs))
			result.Err = &protocol.Refusal{Code: outcome.Code, Message: message, Appointment: &outcome.Appointment}
		}
	}
	return nil
}

// sendSeparately serves a rolling upgrade, in which an aggregator may not know protocol.SessionPath yet.
func (c *sessionCheckIn) sendSeparately(attempt *attemptContext, upload *protocol.Upload) error {
	device := c.session.device
	if upload != nil {
		_, err := device.sendRequest(attempt, protocol.UploadPath, nil, upload, false)
		return err
	}
	for i := range c.entries {
		request, result := c.entries[i].request, &c.entries[i].result
		if !request.IsDue {
			continue
		}
		selection, err := device.sendCheckIn(attempt, protocol.CheckIn{
			Study: request.Study, Mandate: request.Mandate, TermsHash: result.TermsHash, AppointmentProof: request.AppointmentProof,
		})
		refusal, isRefused := errors.AsType[*protocol.Refusal](err)
		if err != nil && c.replyTime.IsZero() && (!isRefused || refusal.IsRetryable() && refusal.Appointment == nil) {
			return err
		}
		result.Selection, result.Err, c.replyTime = selection, err, attempt.responseTime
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
			isUnanswered := isDeclinedHandshake(requestErr) && study.isStandby() && study.Study != c.leader.Study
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
		if isCongestionError(requestErr) {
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
