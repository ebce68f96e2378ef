package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A check-in and an upload end after this many failed attempts, which bounds a device's traffic in a round.
	checkInRetryBudget = 5
	uploadRetryBudget  = 8
	// Only this many of them may time out or be shed. A second aggregator replaces a dead one, and more would feed a congestion.
	checkInCongestionBudget = 2
	uploadCongestionBudget  = 4
)

// Device checks in and uploads with one device key. It does not check consent:
// train through a Participant, which does. A Device is safe for concurrent use,
// so it can serve several studies at once, and they share its connections. While
// idle it holds only its token and its TLS tickets.
type Device struct {
	client *Client
	key    protocol.Signer
	token  atomic.Pointer[protocol.MAC]
	link   transport.Link
	// pool is emptied when userCount, the number of calls and connected Selections, reaches 0,
	// unless one of plans is near.
	pool      transport.ConnectionPool
	userCount atomic.Int32
	plans     checkInPlans
	// selectionCount is the number of check-ins in progress and connected Selections.
	selectionCount atomic.Int32
	latestRequest  atomic.Pointer[activeRequest]
}

// NewDevice returns the device that signs with key.
func (c *Client) NewDevice(key protocol.Signer) *Device { return &Device{client: c, key: key} }

// Selection is a device's membership in the cohort of one round. In PerDevice
// mode it keeps the check-in's connection, so call Upload or Disconnect.
type Selection struct {
	*protocol.Assignment
	Study, Mandate uint32
	// Server is the name of the aggregator that selected the device.
	Server string
	// ReceiveTime is the end of the model's download.
	ReceiveTime time.Time
	// Encodings are the optional ones that both the round and the device support.
	Encodings protocol.Encodings

	// device is nil in an OfflineRound.
	device *Device
	// roundingSeed is Participant.RoundingSeed.
	roundingSeed uint64
	// responseTime is the start of the download, which corresponds to TimeMs.
	responseTime   time.Time
	isDisconnected atomic.Bool
	// session is set from a Session's check-in until the first Upload or Disconnect.
	session atomic.Pointer[Session]
}

// CheckIn asks at once to join the study's open round under the mandate with the
// given index. While the study has no open round, it retries until ctx ends. A
// device that is not selected gets a *protocol.Refusal. To keep appointments, use a Session.
func (d *Device) CheckIn(ctx context.Context, study, mandateIndex uint32, options ...CallOption) (selection *Selection, err error) {
	d.userCount.Add(1)
	defer d.releaseConnections()
	err = d.retryCheckIn(ctx, d.newCall(transport.CheckInOperation, checkInRetryBudget), options, func(attempt *transport.AttemptContext) error {
		request := protocol.SessionCheckIn{StayMs: protocol.AlwaysOn, Studies: []protocol.StudyCheckIn{{Study: study, Mandate: mandateIndex, IsDue: true}}}
		reply, err := d.sendCheckIn(attempt, request, nil, false)
		switch {
		case err != nil:
			return err
		case len(reply.Outcomes) != 1 || reply.Outcomes[0].Study != study:
			return errNoOutcome
		case reply.Outcomes[0].Assignment == nil:
			return reply.Outcomes[0].NewRefusal()
		}
		selection = d.newSelection(attempt, study, mandateIndex, reply.Outcomes[0].Assignment)
		return nil
	})
	return selection, err
}

func (d *Device) retryCheckIn(ctx context.Context, call transport.Call, options []CallOption, send transport.SendFunc) error {
	d.selectionCount.Add(1)
	defer d.selectionCount.Add(-1)
	// An open connection saves a handshake, which is most of a check-in's cost.
	call.PreferredServer = cmp.Or(d.findConnectedServer(), call.PreferredServer, d.link.Chains.FindServer())
	var target string
	err := d.client.transport.RetryCall(ctx, call, options, func(attempt *transport.AttemptContext) error {
		err := send(attempt)
		if refusal, isRefusal := errors.AsType[*protocol.Refusal](err); isRefusal && refusal.Aggregator != "" {
			target = refusal.Aggregator
			return transport.MarkFinal(err)
		}
		return err
	})
	if target != "" {
		// The refusal has brought the server list, so the call starts anew. Later ones must not prefer the old connection.
		d.pool.CloseIdleConnections()
		call.PreferredServer = target
		err = d.client.transport.RetryCall(ctx, call, options, send)
	}
	if errors.As(err, new(*UnavailableError)) {
		d.client.discoverAggregators(ctx)
	}
	return err
}

func (d *Device) storeToken(token protocol.MAC) { d.token.Store(&token) }

// sendCheckIn sets the Key and Proof of request, and sends it with upload, unless that is nil.
// The reply is nil if the aggregator accepted the upload and refused the check-in.
func (d *Device) sendCheckIn(attempt *transport.AttemptContext, request protocol.SessionCheckIn, upload *protocol.Upload, isLast bool) (*protocol.SessionReply, error) {
	request.Key = d.key.PublicKey()
	token := d.token.Load()
	body, err := d.sendRequest(attempt, deviceRequest{&request, token, upload, isLast})
	if token != nil && transport.IsRefusal(err, protocol.CodeBadToken) {
		d.token.CompareAndSwap(token, nil)
		body, err = d.sendRequest(attempt, deviceRequest{&request, nil, upload, isLast})
	}
	if err != nil || upload != nil && len(body) == 0 {
		return nil, err
	}
	reply, err := protocol.ParseSessionReply(body)
	if err == nil {
		d.storeToken(reply.Token)
	}
	return reply, err
}

func (d *Device) newSelection(attempt *transport.AttemptContext, study, mandateIndex uint32, assignment *protocol.Assignment) *Selection {
	attempt.CountParticipation()
	d.userCount.Add(1)
	d.selectionCount.Add(1)
	return &Selection{
		Assignment: assignment, Study: study, Mandate: mandateIndex, Server: attempt.Server.Name, ReceiveTime: time.Now(),
		device: d, responseTime: attempt.ResponseTime,
	}
}

// GetDeadline returns the upload deadline on the local monotonic clock.
func (s *Selection) GetDeadline() time.Time { return s.convertLedgerTime(s.CloseTimeMs) }

// convertLedgerTime does not depend on the wall clock. It saturates a century
// after the assignment, below the range of time.Duration.
func (s *Selection) convertLedgerTime(timeMs int64) time.Time {
	const centuryMs = 100 * 365 * 24 * 60 * 60 * 1000
	return s.responseTime.Add(time.Duration(min(timeMs-s.TimeMs, centuryMs)) * time.Millisecond)
}

// NewUpload returns the unsigned upload of a quantized update. It does not copy payload.
func (s *Selection) NewUpload(weight uint32, payload []byte) *protocol.Upload {
	// Below this count, a payload is too short for the vector code of BLAKE3.
	const minBLAKE3ParameterCount = 1 << 15
	var key protocol.PublicKey
	if s.device != nil {
		key = s.device.key.PublicKey()
	}
	return &protocol.Upload{
		Study: s.Study, Round: s.Round, ParentModelHash: s.ParentModelHash, TermsVersion: s.TermsVersion,
		Mandate: s.Mandate, Weight: weight, Key: key, Ticket: s.Ticket, Payload: payload,
		QueryKind: s.QueryKind, UsesBLAKE3: s.Encodings&protocol.EncodingBLAKE3 != 0 && s.ParameterCount >= minBLAKE3ParameterCount,
	}
}

// SignUpload sets the signature of upload. It is optional: Upload signs only if it cannot authenticate its connection.
func (d *Device) SignUpload(upload *protocol.Upload) error {
	signature, err := d.key.Sign(upload.SignedBytes(d.client.Cluster().ID))
	if err != nil {
		return fmt.Errorf("sign upload: %w", err)
	}
	copy(upload.Signature[:], signature)
	return nil
}

// Upload sends an upload, first to the aggregator that selected the
// device, and then disconnects. Success means accepted, not yet included in a
// version. Sending the same upload again, also concurrently, changes nothing.
// In a Session, the first attempt also checks in for the device's other studies.
// If it has resent the upload, it returns an UnavailableError for round_closed. A refusal says nothing of an earlier call.
func (s *Selection) Upload(ctx context.Context, upload *protocol.Upload, options ...CallOption) error {
	// An attempt may add a signature.
	device, upload := s.device, new(*upload)
	device.userCount.Add(1)
	defer device.releaseConnections()
	s.releaseConnection()
	call := device.newCall("Upload", uploadRetryBudget)
	call.PreferredServer, call.TimeoutDeadline, call.CongestionBudget = s.Server, s.GetDeadline(), uploadCongestionBudget
	var checkIn *sessionCheckIn
	if session := s.session.Swap(nil); session != nil {
		call.TimeoutDeadline = session.limitDeadline(call.TimeoutDeadline)
		session.endTurn(s, true)
		defer session.config.Handler.HandleScheduleChange()
		if checkIn = session.startCheckIn(upload); checkIn != nil {
			// The other studies do not wait for the upload's retries.
			options = append(slices.Clip(options), addObserver(func(attempt Attempt) {
				if first := checkIn; first != nil {
					checkIn, first.attempts = nil, []Attempt{attempt}
					first.finishCheckIn(nil)
					session.config.Handler.HandleScheduleChange()
				}
			}))
		}
	}
	// A server that closes first needs no further wakeup, and frees the device's port at once.
	isLast := call.Link != nil && device.userCount.Load() == 1 && device.plans.getConnectedWait() == 0
	var lastAttempt Attempt
	var wasResent bool
	options = append(slices.Clip(options), addObserver(func(attempt Attempt) {
		lastAttempt, wasResent = attempt, wasResent || attempt.WasResent || attempt.Number > 1
	}))
	err := device.client.transport.RetryCall(ctx, call, options, func(attempt *transport.AttemptContext) error {
		if checkIn != nil {
			return checkIn.sendAttempt(attempt, protocol.AllEncodings, upload, isLast)
		}
		_, err := device.sendRequest(attempt, deviceRequest{upload: upload, isLast: isLast})
		return err
	})
	if checkIn != nil {
		checkIn.finishCheckIn(nil)
	}
	if wasResent && transport.IsRefusal(err, protocol.CodeRoundClosed) {
		// The aggregator may have no record of an accepted copy. The refusal is not wrapped, because it would deny that copy.
		serverErr := fmt.Errorf("%s: %s, but the version may include an earlier copy of the upload", lastAttempt.Server, err.Error())
		return &UnavailableError{Operation: call.Operation, AttemptCount: lastAttempt.Number, ServerErrors: []error{serverErr}}
	}
	return err
}

// Upload sends an upload without its Selection, such as one that an earlier process has stored.
func (d *Device) Upload(ctx context.Context, upload *protocol.Upload, options ...CallOption) error {
	selection := &Selection{Assignment: new(protocol.Assignment), Server: d.link.Chains.FindServer(), device: d, responseTime: time.Now()}
	selection.isDisconnected.Store(true)
	return selection.Upload(ctx, upload, options...)
}

// Disconnect closes the connection kept from the check-in, once no other study
// of the device needs it. A later Upload opens another.
func (s *Selection) Disconnect() {
	s.releaseConnection()
	if session := s.session.Swap(nil); session != nil {
		session.endTurn(s, false)
		session.config.Handler.HandleScheduleChange()
	}
}

func (s *Selection) releaseConnection() {
	if !s.isDisconnected.Swap(true) {
		s.device.selectionCount.Add(-1)
		s.device.releaseConnections()
	}
}

func (d *Device) newCall(operation string, retryBudget int) transport.Call {
	return transport.Call{Operation: operation, IsDeviceCall: true, Link: d.client.selectLink(&d.link), RetryBudget: retryBudget}
}

// selectLink returns own in PerDevice mode, and otherwise nil, which selects the pool.
func (c *Client) selectLink(own *transport.Link) *transport.Link {
	if c.options.Connections == Pooled {
		return nil
	}
	return own
}

// discoverAggregators gets the server list from the ledger after no aggregator has served a check-in.
func (c *Client) discoverAggregators(ctx context.Context) {
	const attemptCount = 3
	if ctx.Err() != nil || !c.transport.Directory.IsDiscoveryDue() {
		return
	}
	// Only the response's header matters.
	_, _ = callLedger(ctx, c, transport.Call{Link: new(transport.Link), MaxAttempts: attemptCount, IsDiscovery: true}, nil, (*transport.Services).GetClusterInfo, new(fedfencev1.GetClusterInfoRequest))
}
