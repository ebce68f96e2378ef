package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// mandateReadAttemptCount bounds the attempts of a ledger read within a session.
const mandateReadAttemptCount = 4

// Membership is what a Session needs to know of a mandate.
type Membership struct {
	// Mandate is the mandate's index.
	Study, Mandate uint32
	// Position is that of the grant.
	Position uint64
	// TermsHash names terms that the device holds, so that assignments omit them.
	TermsHash protocol.Hash
	RoundMs   uint32
	// IsFinished excludes a mandate from check-ins, such as one whose budget is spent.
	IsFinished bool
	// IsSkipped excludes it too, but keeps its appointment.
	IsSkipped bool
	// IsOffline makes the device miss the study's appointments.
	IsOffline bool
}

// CheckInResult is the outcome of a check-in for one study.
type CheckInResult struct {
	Membership
	// Selection is nil if Err is set.
	Selection *Selection
	Err       error
	// NeedsBudgetCheck marks the few refusals after which a device checks whether its budget is spent.
	NeedsBudgetCheck bool
	// needsMandateCheck marks those after which it asks the ledger whether its mandate has ended.
	needsMandateCheck bool
	// ScheduledTime is when the study became due, or the time of the request if that is earlier.
	ScheduledTime time.Time
	// Attempts are those of the request, which may be the upload of another study.
	Attempts []Attempt
}

// SessionHandler connects a Session to the mandates and the training. Its methods may be called concurrently.
type SessionHandler interface {
	// ListMemberships returns the mandates that the device knows now, at most one for each study.
	ListMemberships() []Membership
	// ReadMandates reads them from the ledger.
	ReadMandates(ctx context.Context, options ...CallOption) error
	// HandleResult must not wait for training. Until the Selection's Upload or Disconnect, its study is not due.
	HandleResult(CheckInResult)
	// HandleScheduleChange announces that GetNextTime may have become earlier.
	HandleScheduleChange()
}

// SessionConfig holds the parameters of a Session.
type SessionConfig struct {
	Schedule *Schedule
	Handler  SessionHandler
	// Deadline is the end of the execution window. It is zero for a device that is always on.
	Deadline time.Time
	// LinkingReadInterval is the time between two reads of the mandates in the 15 minutes after linking. The default is 30 s.
	LinkingReadInterval time.Duration
}

// Session decides which requests a device makes in one period of activity, for all of its studies. It does
// not check consent: use a Participant, which is a loop around a Session. It starts no goroutine: wait until
// GetNextTime, and then call RunDueCalls. It is safe for concurrent use.
type Session struct {
	config SessionConfig
	device *Device
	window time.Duration
	// comesAtOnce is set if the device does not choose when it starts, so that a passed appointment is due instead of missed.
	comesAtOnce bool
	// startBackgroundRead, if set, replaces ReadMandates, so that no read delays a check-in.
	startBackgroundRead func(recordResult func(error))

	// mutex also guards config.Schedule.
	mutex    sync.Mutex
	isClosed bool
	// periodicReadTime is the last MandateReadTime that a read of this session has set.
	periodicReadTime            time.Time
	readCount, runningReadCount int
}

// NewSession starts a session. Close the Schedule's previous one first.
func (d *Device) NewSession(config SessionConfig) *Session {
	s := &Session{config: config, device: d, window: time.Until(config.Deadline), comesAtOnce: !config.Deadline.IsZero()}
	for i := range config.Schedule.state.Studies {
		study := &config.Schedule.state.Studies[i]
		study.isRequested, study.isSelected = false, false
		// Otherwise one slow turn would keep a device with short windows out of the study forever.
		if s.comesAtOnce && convertMilliseconds(study.WorkMs) >= s.window {
			study.WorkMs -= study.WorkMs / 8
		}
	}
	return s
}

// Close ends the session, and closes the connections that no Selection uses. Uploads may still follow.
func (s *Session) Close() {
	s.mutex.Lock()
	s.isClosed = true
	s.device.plans.replacePlans(s, nil)
	s.mutex.Unlock()
	s.device.closeUnneededConnections()
}

// updateSchedule does nothing after Close. Afterwards the Device knows for which check-ins to keep its connection.
func (s *Session) updateSchedule(update func(*scheduleState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return
	}
	state := &s.config.Schedule.state
	update(state)
	plans := make([]plannedCheckIn, 0, 8)
	for i := range state.Studies {
		if study := &state.Studies[i]; !study.isOffline && !study.isSkipped && s.hasTimeForTurn(study, study.CheckInTime) {
			plans = append(plans, plannedCheckIn{s, study.getTurnTime(), study.getRoundDuration()})
		}
	}
	s.device.plans.replacePlans(s, plans)
}

// hasTimeForTurn allows for twice the latest turn's time, but for no more than half the window unless that turn took longer.
func (s *Session) hasTimeForTurn(study *studySchedule, startTime time.Time) bool {
	work := convertMilliseconds(study.WorkMs)
	return s.config.Deadline.IsZero() || s.config.Deadline.Sub(startTime) > max(work, min(s.window/2, cmp.Or(2*work, study.getRoundDuration()/8)))
}

// adoptMemberships gives state an entry for each unfinished membership, and removes the idle others.
func (s *Session) adoptMemberships(state *scheduleState, memberships []Membership, now time.Time) {
	state.Studies = slices.DeleteFunc(state.Studies, func(study studySchedule) bool {
		return !study.isBusy() && !slices.ContainsFunc(memberships, func(m Membership) bool { return m.Study == study.Study && !m.IsFinished })
	})
	for _, m := range memberships {
		if state.GrantPosition = max(state.GrantPosition, m.Position); m.IsFinished {
			continue
		}
		study := state.addStudy(m.Study)
		study.mandateIndex = m.Mandate
		if isRegranted := study.Position > 0 && m.Position > study.Position; isRegranted || study.CheckInTime.IsZero() {
			study.Appointment = protocol.Appointment{RoundMs: m.RoundMs, Proof: study.Appointment.Proof}
			study.AppointmentTime, study.CheckInTime = time.Time{}, now.Add(s.limitStartDelay(study.drawStartDelay(), study.getRoundDuration(), now))
		}
		study.Position, study.isOffline, study.isSkipped = max(study.Position, m.Position), m.IsOffline, m.IsSkipped
	}
}

// limitStartDelay lets a device with less than a round left come at once, and any other within a third of its window.
func (s *Session) limitStartDelay(delay, round time.Duration, now time.Time) time.Duration {
	switch remaining := s.config.Deadline.Sub(now); {
	case !s.comesAtOnce:
		return delay
	case remaining <= round:
		return 0
	default:
		return time.Duration(float64(delay) * min(1, remaining.Seconds()/3/round.Seconds()))
	}
}

// GetNextTime returns when to call RunDueCalls. If nothing more fits before the deadline, it
// returns false, and the earliest useful time for the next session. It first moves missed appointments.
func (s *Session) GetNextTime(now time.Time) (next time.Time, isInSession bool) {
	memberships := s.config.Handler.ListMemberships()
	s.updateSchedule(func(state *scheduleState) {
		s.adoptMemberships(state, memberships, now)
		next = cmp.Or(state.MandateReadTime, now)
		isInSession = s.config.Deadline.IsZero() || getLaterTime(next, now).Before(s.config.Deadline)
		for i := range state.Studies {
			study := &state.Studies[i]
			if study.isBusy() || study.isSkipped {
				continue
			}
			if !s.comesAtOnce && study.isMissed(now) {
				study.missAppointment(now)
			}
			if fits := s.hasTimeForTurn(study, getLaterTime(study.CheckInTime, now)); fits && !isInSession || fits == isInSession && study.CheckInTime.Before(next) {
				next, isInSession = study.CheckInTime, fits
			}
		}
	})
	return next, isInSession
}

func getLaterTime(first, second time.Time) time.Time {
	if first.After(second) {
		return first
	}
	return second
}

func getEarlierTime(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}

// RunDueCalls reads the mandates if that is due, and then sends one check-in if any study is due. options apply to the check-in.
func (s *Session) RunDueCalls(ctx context.Context, options ...CallOption) {
	s.readDueMandates(ctx)
	if checkIn := s.startCheckIn(nil); checkIn != nil {
		checkIn.sendAlone(ctx, options)
	} else {
		s.device.closeUnneededConnections()
	}
}

// RequestMandates makes a read of the mandates due at once.
func (s *Session) RequestMandates() {
	s.updateSchedule(func(state *scheduleState) { state.MandateReadTime = time.Now() })
	s.config.Handler.HandleScheduleChange()
}

// SetAppointment is Schedule.SetAppointment for a Schedule that is in use.
func (s *Session) SetAppointment(study uint32, appointment protocol.Appointment, replyTime time.Time) {
	s.updateSchedule(func(*scheduleState) { s.config.Schedule.SetAppointment(study, appointment, replyTime) })
	s.config.Handler.HandleScheduleChange()
}

func (s *Session) readDueMandates(ctx context.Context) {
	var readNumber int
	interval := cmp.Or(s.config.LinkingReadInterval, defaultLinkingReadInterval)
	s.updateSchedule(func(state *scheduleState) {
		now, bound := time.Now(), interval
		if now.Before(state.MandateReadTime) {
			return
		}
		// A requested read does not wait for a running one, whose list may precede the grant that prompted it.
		if s.runningReadCount > 0 && state.MandateReadTime.Equal(s.periodicReadTime) {
			s.schedulePeriodicRead(state, now.Add(max(interval, transport.MinRetryDelay)))
			return
		}
		if now.After(state.LinkingEndTime) {
			bound = transport.GrowTimeout(interval, state.ReadFailureCount)
		}
		s.schedulePeriodicRead(state, now.Add(transport.MinRetryDelay+rand.N(bound)))
		state.ReadFailureCount++
		s.readCount++
		s.runningReadCount++
		readNumber = s.readCount
	})
	if readNumber == 0 {
		return
	}
	recordResult := func(err error) {
		s.updateSchedule(func(state *scheduleState) {
			if s.runningReadCount--; err != nil {
				return
			}
			if time.Until(state.LinkingEndTime) <= 0 {
				interval = MandateReadInterval
			}
			// Otherwise another read was requested or started during this one.
			if state.ReadFailureCount = 0; readNumber == s.readCount && state.MandateReadTime.Equal(s.periodicReadTime) {
				s.schedulePeriodicRead(state, time.Now().Add(interval))
			}
		})
	}
	if s.startBackgroundRead != nil {
		s.startBackgroundRead(recordResult)
	} else {
		recordResult(s.config.Handler.ReadMandates(ctx, MaxAttempts(mandateReadAttemptCount)))
	}
}

func (s *Session) schedulePeriodicRead(state *scheduleState, readTime time.Time) {
	state.MandateReadTime, s.periodicReadTime = readTime, readTime
}

// endTurn lets the study of a selection become due again.
func (s *Session) endTurn(selection *Selection, isUploaded bool) {
	s.updateSchedule(func(state *scheduleState) {
		study := state.addStudy(selection.Study)
		study.isSelected = false
		// Training time depends on the model and the records, so it must not affect attendance in a private study.
		if selection.Charge > 0 {
			return
		}
		// The work of a turn that the window cut short is unknown, and an equal window would waste another.
		isCutShort := !s.config.Deadline.IsZero() && !time.Now().Before(s.config.Deadline)
		if elapsedMs := uint32(max(1, s.limitDeadline(time.Now()).Sub(selection.responseTime).Milliseconds())); isCutShort {
			study.WorkMs = max(study.WorkMs, 2*elapsedMs)
		} else if isUploaded {
			study.WorkMs = elapsedMs
		}
	})
}
