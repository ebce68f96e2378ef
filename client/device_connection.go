package client

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxConnectedWait is below the aggregators' idle timeout.
const maxConnectedWait = 150 * time.Second

// plannedCheckIn is the next turn in one study. A standby appointment is not worth a connection: declining one costs no more than a request.
type plannedCheckIn struct {
	session *Session
	time    time.Time
	round   time.Duration
}

// checkInPlans holds the plans of a device's sessions.
type checkInPlans struct {
	mutex sync.Mutex
	plans []plannedCheckIn
}

func (c *checkInPlans) replacePlans(session *Session, plans []plannedCheckIn) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.plans = append(slices.DeleteFunc(c.plans, func(other plannedCheckIn) bool { return other.session == session }), plans...)
}

// getConnectedWait returns how long to keep a connection for the turns that are at most one round away, or 0.
func (c *checkInPlans) getConnectedWait() (wait time.Duration) {
	// lateAllowance is how late the caller may start a planned check-in.
	const lateAllowance = time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, plan := range c.plans {
		if delay := time.Until(plan.time); delay <= min(plan.round, maxConnectedWait) {
			wait = max(wait, delay+lateAllowance)
		}
	}
	return wait
}

// estimateIdleTime returns the time until the next turn or upload, or 0 without a plan.
// It assumes that the training for each selection ends at a uniform time within half a round.
func (d *Device) estimateIdleTime() (idleTime time.Duration) {
	considerDelay := func(delay time.Duration) {
		if delay > 0 {
			idleTime = min(cmp.Or(idleTime, delay), delay)
		}
	}
	d.plans.mutex.Lock()
	defer d.plans.mutex.Unlock()
	for _, plan := range d.plans.plans {
		considerDelay(time.Until(plan.time))
		if count := d.selectionCount.Load(); count > 0 {
			considerDelay(plan.round / 2 / time.Duration(count+1))
		}
	}
	return idleTime
}

// releaseConnections ends one use of the device's connections.
func (d *Device) releaseConnections() {
	d.userCount.Add(-1)
	d.closeUnneededConnections()
}

func (d *Device) closeUnneededConnections() {
	if d.userCount.Load() > 0 || d.pool.FindConnectedServer() == "" {
		return
	}
	if wait := d.plans.getConnectedWait(); wait > 0 {
		time.AfterFunc(wait, func() { d.closeUnneededConnections() })
	} else {
		d.pool.CloseIdleConnections()
	}
}

// deviceRequest is a check-in followed by an upload, of which one may be nil.
type deviceRequest struct {
	checkIn *protocol.SessionCheckIn
	// token, unless nil, is the check-in's proof.
	token  *protocol.MAC
	upload *protocol.Upload
	isLast bool
}

// encodeBody signs what the connection does not authenticate.
func (d *Device) encodeBody(r deviceRequest, isAuthenticated bool) (header, payload []byte, err error) {
	header = make([]byte, 0, 512)
	if r.checkIn != nil {
		switch {
		case isAuthenticated:
			r.checkIn.Proof = nil
		case r.token != nil:
			r.checkIn.Proof = r.token[:]
		default:
			if r.checkIn.Proof, err = d.key.Sign(r.checkIn.SignedBytes(d.client.Cluster().ID)); err != nil {
				return nil, nil, fmt.Errorf("sign check-in: %w", err)
			}
		}
		header = r.checkIn.Append(header)
	}
	if r.upload == nil {
		return header, nil, nil
	}
	if !isAuthenticated && !r.upload.IsSigned() {
		err = d.SignUpload(r.upload)
	}
	fields := *r.upload
	fields.Payload = nil
	return fields.Append(header), r.upload.Payload, err
}

// sendRequest returns the body of a response with status 200.
func (d *Device) sendRequest(attempt *transport.AttemptContext, r deviceRequest) ([]byte, error) {
	request := &transport.DeviceRequest{
		Path: protocol.SessionPath, IsLast: r.isLast, IdleTime: d.estimateIdleTime(),
		EncodeBody: func(isAuthenticated bool) ([]byte, []byte, error) { return d.encodeBody(r, isAuthenticated) },
	}
	if r.checkIn == nil {
		request.Path = protocol.UploadPath
	}
	if attempt.Link.IsPooled {
		return d.client.transport.SendDeviceRequest(attempt, &attempt.Server.Pool, request)
	}
	// A token costs an aggregator less than a signature, so the upload that follows it authenticates the connection.
	if r.checkIn != nil && r.token == nil || r.upload != nil && !r.upload.IsSigned() {
		request.Key = d.key
	}
	defer d.finishRequest(d.startRequest(attempt))
	return d.client.transport.SendDeviceRequest(attempt, &d.pool, request)
}
