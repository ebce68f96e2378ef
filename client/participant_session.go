package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// localRetryInterval is the time after which a participant looks again for its first record, or resends a pending revocation.
const localRetryInterval = 15 * time.Second

// statePollInterval is the time within which a participant notices a revocation that another process has stored.
const statePollInterval = 500 * time.Millisecond

// sessionMode says when a participantSession ends.
type sessionMode int

const (
	untilCanceled sessionMode = iota
	untilDeadline
	untilIdle
	untilOutcome
)

// participantSession is the loop of a Participant around a Session, and that Session's handler.
type participantSession[F any] struct {
	*Participant[F]
	mode      sessionMode
	onOutcome func(Outcome, error)

	ctx     context.Context
	cancel  context.CancelCauseFunc
	session *Session
	store   sessionStore
	wakeup  chan struct{}
	// tasks are the turns, reads and reports in progress. taskCount also includes revocationTask.
	tasks, revocationTask       sync.WaitGroup
	taskCount, runningReadCount atomic.Int32
	isRevoking, isUnsaved       atomic.Bool
	isReportingStatus           atomic.Bool
	// hasOutcome ends the check-ins of untilOutcome.
	hasOutcome             atomic.Bool
	saveMutex, reportMutex sync.Mutex

	// revocationMutex guards revocationTime, the earliest time of the next resend, and areResendsStopped.
	revocationMutex   sync.Mutex
	revocationTime    time.Time
	areResendsStopped bool

	// mutex guards memberships and the Participant's studies.
	mutex       sync.Mutex
	memberships []Membership
}

func (p *Participant[F]) runSession(ctx context.Context, mode sessionMode, onOutcome func(Outcome, error)) (next time.Time, err error) {
	if p.Patient == nil || p.Device == nil || (p.ReadField == nil && p.ReadColumns == nil) || p.Trainer == nil {
		return next, errors.New("participant needs Patient, Device, ReadField or ReadColumns, and Trainer")
	}
	if p.AllStudies && (p.Study != 0 || mode == untilOutcome) {
		return next, errors.New("a participant with AllStudies has no Study, and runs with Run or RunSession")
	}
	if err := p.Patient.setDefaultStatePath(p.Device.key.PublicKey()); err != nil {
		return next, err
	}
	s := &participantSession[F]{Participant: p, mode: mode, onOutcome: onOutcome, store: sessionStore{p.Patient, p.Device, p.Study}, wakeup: make(chan struct{}, 1)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	defer s.cancel(nil)
	s.openSession()
	defer s.session.Close()
	if p.Patient.store != nil || s.resendsRevocations() {
		go s.pollState()
	}
	err = s.runLoop()
	s.tasks.Wait()
	s.stopResends()
	if mode == untilDeadline && errors.Is(ctx.Err(), context.DeadlineExceeded) && errors.Is(err, context.Cause(ctx)) {
		err = nil
	}
	now := time.Now()
	if next, _ = s.session.GetNextTime(now); s.isRevoking.Load() {
		next = now
	} else if s.resendsRevocations() && s.Patient.GetState().IsRevocationPending(protocol.AllStudies) {
		// The ledger has refused it, such as for the caller's quota.
		next = now.Add(min(next.Sub(now), localRetryInterval))
	}
	for _, study := range s.studies {
		if study.awaitsReadiness() && study.retryTime.Before(next) {
			next = study.retryTime
		}
	}
	s.isUnsaved.Store(true)
	return getLaterTime(next, now), cmp.Or(err, s.saveState(true))
}

// pollState ends the turns of a mandate that another process has revoked, and wakes the loop.
// It also resends revocations, because check-ins and the app's code block the loop, and a turn can outlast it.
func (s *participantSession[F]) pollState() {
	for timeutil.Sleep(s.ctx, statePollInterval) == nil {
		s.startDueRevocations(s.store.patient.GetState())
	}
}

// resendsRevocations is false for a simulated device, whose program sends its writes.
func (s *participantSession[F]) resendsRevocations() bool {
	return s.Patient.isDurable() || s.Patient.statePath != ""
}

// awaitsGrants reports whether the device is linked, and may serve a study for which it has stored no mandate.
func (s *participantSession[F]) awaitsGrants() bool {
	if s.Patient.linked == nil {
		return false
	}
	_, hasMandate := s.Patient.GetState().getMandate(s.Study)
	return s.AllStudies || !hasMandate
}

func (s *participantSession[F]) openSession() {
	now, state := time.Now(), &s.schedule.state
	// The monotonic clock stops while a phone sleeps, so the saved times are better than those in memory.
	if saved, isFound := s.store.loadState(); isFound {
		*state = saved
	} else if state.MandateReadTime.IsZero() && s.awaitsGrants() {
		state.LinkingEndTime = now.Add(linkingPeriod)
	} else {
		s.schedule.ScheduleMandateRead(now.Add(MandateReadInterval))
	}
	if mandates, isLinked := s.Patient.store.(mandatesStore); isLinked && state.GrantPosition > 0 && !mandates.hasState() {
		s.schedule.ScheduleMandateRead(now)
	}
	config := SessionConfig{Schedule: &s.schedule, Handler: s, LinkingReadInterval: s.LinkingReadInterval}
	switch {
	case s.mode == untilDeadline:
		config.Deadline, _ = s.ctx.Deadline()
	case s.mode == untilCanceled && (s.AllStudies || s.Patient.linked != nil):
		s.schedule.ScheduleMandateRead(now)
	case s.mode == untilOutcome && len(state.Studies) > 0:
		state.Studies[0].CheckInTime = now
	}
	s.session = s.Device.NewSession(config)
	s.session.comesAtOnce = s.mode != untilCanceled
	if s.Patient.linked != nil {
		s.session.startBackgroundRead = s.startBackgroundRead
	}
	for _, study := range s.studies {
		if study.isReady = false; study.awaitsReadiness() {
			study.retryTime = now
		}
	}
}

func (s *participantSession[F]) runLoop() error {
	for isFirstPass := true; s.ctx.Err() == nil; isFirstPass = false {
		// A task that ends after this line also wakes the loop.
		isIdle, isReading := s.taskCount.Load() == 0, s.runningReadCount.Load() > 0
		state, changed, err := s.Patient.watchState()
		if err != nil {
			s.finishRevocations()
			return err
		}
		if s.startDueRevocations(state) {
			isIdle = false
		}
		if s.hasOutcome.Load() {
			return nil
		}
		s.Patient.pruneSamples()
		// A due or running read may still bring a new mandate, or end the session with ErrPairingMismatch.
		retryTime, err := s.adoptMandates(state)
		reportDelay, isReporting := s.startStatusReport()
		isIdle = isIdle && !isReporting
		if err != nil && isFirstPass && s.Patient.linked != nil {
			s.session.readDueMandates(s.ctx)
			continue
		}
		if err != nil && !isReading {
			return cmp.Or(context.Cause(s.ctx), err)
		}
		next, isInSession := s.session.GetNextTime(time.Now())
		delay := time.Until(next)
		if isInSession && delay <= 0 {
			s.session.RunDueCalls(s.ctx, s.CallOptions...)
			continue
		}
		if isIdle && (!isInSession || s.mode == untilIdle) {
			return nil
		}
		s.reportError(s.saveState(false))
		if !isInSession {
			delay = MandateReadInterval
		}
		if !retryTime.IsZero() {
			delay = min(delay, time.Until(retryTime))
		}
		if state.IsRevocationPending(protocol.AllStudies) {
			delay = min(delay, localRetryInterval)
		}
		select {
		case <-time.After(min(delay, reportDelay)):
		case <-changed:
		case <-s.wakeup:
		case <-s.ctx.Done():
		}
	}
	return context.Cause(s.ctx)
}

func (s *participantSession[F]) startTask(run func()) { s.startGroupTask(&s.tasks, run) }

func (s *participantSession[F]) startGroupTask(group *sync.WaitGroup, run func()) {
	s.taskCount.Add(1)
	group.Go(func() {
		defer s.HandleScheduleChange()
		defer s.taskCount.Add(-1)
		run()
	})
}

// startDueRevocations reports whether a resend is in progress.
func (s *participantSession[F]) startDueRevocations(state PatientState) bool {
	s.revocationMutex.Lock()
	defer s.revocationMutex.Unlock()
	now := time.Now()
	// A revocation of this process is sent by its caller first.
	if !state.IsRevocationPending(protocol.AllStudies) || s.store.patient.revocationCallCount.Load() > 0 {
		s.revocationTime = now
	} else if !s.areResendsStopped && !now.Before(s.revocationTime) && s.startRevocations() {
		s.revocationTime = now.Add(localRetryInterval)
		return true
	}
	return s.isRevoking.Load()
}

// stopResends disables startDueRevocations, and waits for the resend in progress.
func (s *participantSession[F]) stopResends() {
	s.revocationMutex.Lock()
	s.areResendsStopped = true
	s.revocationMutex.Unlock()
	s.revocationTask.Wait()
}

// startRevocations leaves isRevoking set if the session ends before the ledger answers.
func (s *participantSession[F]) startRevocations() (isStarted bool) {
	if !s.resendsRevocations() || s.isRevoking.Swap(true) {
		return false
	}
	s.startGroupTask(&s.revocationTask, func() {
		err := s.Patient.ResendRevocations(s.ctx)
		s.isRevoking.Store(s.ctx.Err() != nil && errors.As(err, new(*UnavailableError)))
		s.reportError(err)
	})
	return true
}

// finishRevocations sends the readable pending revocations before an error of the state ends the session, because
// it would end each later one too, and the next patient's sessions do not send those of an unlinked patient.
// With untilCanceled, it repeats until none is pending.
func (s *participantSession[F]) finishRevocations() {
	for delay := time.Duration(0); ; delay = localRetryInterval {
		s.stopResends()
		if !s.Patient.GetState().IsRevocationPending(protocol.AllStudies) || delay > 0 && s.mode != untilCanceled || timeutil.Sleep(s.ctx, delay) != nil {
			return
		}
		s.startRevocations()
	}
}

func (s *participantSession[F]) saveState(hasEnded bool) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if !s.isUnsaved.Swap(false) {
		return nil
	}
	var snapshot scheduleState
	s.session.updateSchedule(func(state *scheduleState) {
		snapshot = *state
		snapshot.Studies = slices.Clone(state.Studies)
	})
	return s.store.saveState(snapshot, hasEnded)
}

func (s *participantSession[F]) reportOutcome(outcome Outcome, err error) {
	if s.onOutcome != nil {
		s.reportMutex.Lock()
		defer s.reportMutex.Unlock()
		s.onOutcome(outcome, err)
	}
}

// reportError passes on a failure that belongs to no study.
func (s *participantSession[F]) reportError(err error) {
	if err != nil && (s.mode != untilOutcome || errors.Is(err, ErrDeviceKeyReplaced)) {
		s.reportOutcome(Outcome{}, err)
	}
}

func (s *participantSession[F]) ListMemberships() []Membership {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.memberships
}

func (s *participantSession[F]) ReadMandates(ctx context.Context, options ...CallOption) error {
	err := s.syncMandates(ctx, options...)
	// The loop repeats this, and then handles its error.
	_, _ = s.adoptMandates(s.Patient.GetState())
	return err
}

// startBackgroundRead leaves adoptMandates to the loop, which the end of the task wakes.
// Check-ins continue under the stored mandates, because an aggregator refuses one that has ended.
func (s *participantSession[F]) startBackgroundRead(recordResult func(error)) {
	s.runningReadCount.Add(1)
	s.startTask(func() {
		defer s.runningReadCount.Add(-1)
		recordResult(s.syncMandates(s.ctx, MaxAttempts(mandateReadAttemptCount)))
		s.isUnsaved.Store(true)
	})
}

func (s *participantSession[F]) syncMandates(ctx context.Context, options ...CallOption) (err error) {
	s.isUnsaved.Store(true)
	if s.Patient.linked != nil {
		_, err = s.Patient.linked.SyncMandates(ctx, options...)
	}
	if errors.Is(err, ErrPairingMismatch) {
		s.cancel(err)
	} else if ctx.Err() == nil {
		s.reportError(err)
	}
	s.session.updateSchedule(func(state *scheduleState) {
		// An amendment may have lowered a study's charge.
		if time.Now().After(state.LinkingEndTime) {
			state.ExhaustedPositions = nil
		}
	})
	return err
}

func (s *participantSession[F]) HandleScheduleChange() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

// recordSelectedRound returns a refusal if an earlier turn had the round of selection, which may be nil. That follows
// the early check-in after a step of the wall clock. With untilOutcome, the caller has asked for this turn.
func (s *participantSession[F]) recordSelectedRound(selection *Selection) (err error) {
	if selection == nil {
		return nil
	}
	s.session.updateSchedule(func(state *scheduleState) {
		study, round := state.addStudy(selection.Study), roundID{selection.Round, selection.CloseTimeMs}
		if study.SelectedRound == round && s.mode != untilOutcome {
			err = &protocol.Refusal{Code: protocol.CodeNotDue, Message: "the device has had its turn in this round", Appointment: &selection.Appointment}
		}
		study.SelectedRound = round
	})
	s.isUnsaved.Store(true)
	return err
}

func (s *participantSession[F]) HandleResult(result CheckInResult) {
	s.isUnsaved.Store(true)
	if s.mode == untilOutcome && !transport.IsRefusal(result.Err, protocol.CodeNoOpenRound) {
		if s.hasOutcome.Store(true); result.Selection != nil {
			// The upload must not start another turn.
			result.Selection.session.Store(nil)
		}
	}
	s.startTask(func() {
		err := s.recordSelectedRound(result.Selection)
		s.reportError(s.saveState(false))
		outcome := Outcome{Study: result.Study, Mandate: result.Mandate, CheckInAttempts: result.Attempts}
		if err == nil {
			err = s.runTurn(result, &outcome)
		}
		s.session.updateSchedule(func(state *scheduleState) {
			if outcome.NextCheckIn = state.addStudy(result.Study).CheckInTime; errors.Is(err, ErrBudgetExhausted) {
				state.ExhaustedPositions = append(slices.Clip(state.ExhaustedPositions), result.Position)
			}
		})
		s.reportOutcome(outcome, err)
		if result.Selection != nil {
			result.Selection.Disconnect()
		}
	})
}
