package generator

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

// sessionLoop runs one client.Session in each of a device's execution windows, as a client.Participant
// does. Its waits are tasks of the scheduler, so an idle device has no goroutine and no timer.
type sessionLoop struct {
	// isReadRequested keeps the app's request for a read of the mandates until the device is awake.
	isReadRequested atomic.Bool

	sessionMutex sync.Mutex
	// window is the current execution window, or else the next one.
	window history.ExecutionWindow
	// schedule is the library's saved state. session is nil while the device sleeps.
	schedule client.Schedule
	session  *client.Session
	activity activity
	// taskTime is that of the earliest scheduled runDueCalls, or zero. Other such tasks are obsolete.
	taskTime  time.Time
	isCalling bool
}

// activity describes the current session.
type activity struct {
	// ctx ends with the execution window. deadline is zero for a device that is always awake.
	ctx      context.Context
	deadline time.Time
	// callTime is the scheduled time of the latest call of Session.RunDueCalls.
	callTime time.Time
}

func (a activity) isAwakeAt(t time.Time) bool { return a.deadline.IsZero() || t.Before(a.deadline) }

func (d *simulatedDevice) getActivity() activity {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	return d.activity
}

// startSessions starts the loop. The device first reads its mandates at readTime, unless it has a reason before.
func (d *simulatedDevice) startSessions(readTime time.Time) {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	d.schedule.ScheduleMandateRead(readTime)
	if d.window.IsUnlimited() {
		d.openSession(d.generator.deviceContext, d.generator.startTime, time.Time{})
	} else {
		d.scheduleWindow()
	}
}

func (d *simulatedDevice) scheduleWindow() {
	g := d.generator
	startTime, deadline := g.startTime.Add(max(0, d.window.Start)), g.startTime.Add(d.window.End)
	g.deviceTasks.addTask(task{time: startTime, run: func() {
		d.sessionMutex.Lock()
		defer d.sessionMutex.Unlock()
		if d.isReadRequested.Load() {
			d.schedule.ScheduleMandateRead(startTime)
		}
		ctx, cancel := context.WithCancel(g.deviceContext)
		d.openSession(ctx, startTime, deadline)
		// A timer, unlike a task, is not late in a saturated generator.
		time.AfterFunc(time.Until(deadline), func() {
			cancel()
			d.endWindow()
		})
	}})
}

func (d *simulatedDevice) openSession(ctx context.Context, startTime, deadline time.Time) {
	d.activity = activity{ctx: d.attachLink(ctx), deadline: deadline}
	d.session = d.device.NewSession(client.SessionConfig{Schedule: &d.schedule, Handler: d, Deadline: deadline})
	d.scheduleCalls(startTime)
}

func (d *simulatedDevice) endWindow() {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	d.session.Close()
	d.session, d.taskTime = nil, time.Time{}
	d.window.AdvanceTo(d.window.End)
	d.scheduleWindow()
}

// scheduleCalls ensures a task for the session's next time. The caller holds sessionMutex.
func (d *simulatedDevice) scheduleCalls(now time.Time) {
	if d.session == nil || d.isCalling {
		return
	}
	next, isInSession := d.session.GetNextTime(now)
	if next.Before(now) {
		next = now
	}
	if isInSession && (d.taskTime.IsZero() || next.Before(d.taskTime)) {
		d.taskTime = next
		d.generator.deviceTasks.addTask(task{time: next, run: func() { d.runDueCalls(next) }})
	}
}

func (d *simulatedDevice) runDueCalls(scheduled time.Time) {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	if !d.taskTime.Equal(scheduled) {
		return
	}
	session, ctx := d.session, d.activity.ctx
	d.taskTime, d.activity.callTime, d.isCalling = time.Time{}, scheduled, true
	d.sessionMutex.Unlock()
	session.RunDueCalls(ctx)
	d.sessionMutex.Lock()
	d.isCalling = false
	d.scheduleCalls(time.Now())
}

// HandleScheduleChange implements client.SessionHandler.
func (d *simulatedDevice) HandleScheduleChange() {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	d.scheduleCalls(time.Now())
}

func (d *simulatedDevice) getSession() *client.Session {
	d.sessionMutex.Lock()
	defer d.sessionMutex.Unlock()
	return d.session
}

// requestMandates asks the library for one read of the ledger, as soon as the device is awake.
func (d *simulatedDevice) requestMandates() {
	d.isReadRequested.Store(true)
	if session := d.getSession(); session != nil {
		session.RequestMandates()
	}
}
