package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	checkInOperation = "CheckIn"
	// A check-in and an upload end after this many failed attempts, which bounds a device's traffic in a round.
	checkInRetryBudget = 5
	uploadRetryBudget  = 8
)

// Device checks in and uploads with one device key. It does not check consent:
// train through a Participant, which does. A Device is safe for concurrent use,
// so it can serve several studies at once, and they share its connections. While
// idle it holds only its token and its TLS session.
type Device struct {
	client *Client
	key    protocol.Signer
	token  atomic.Pointer[protocol.MAC]
	link   link
	// pool is emptied when userCount, the number of calls and connected Selections, reaches 0,
	// unless one of plans is near.
	pool      connectionPool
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

	device *Device
	// responseTime is the start of the download, which corresponds to TimeMs.
	responseTime   time.Time
	isV2           bool
	isDisconnected atomic.Bool
}

// CheckIn asks at once to join the study's open round under the mandate with the
// given index. While the study has no open round, it retries until ctx ends. A
// device that is not selected gets a *protocol.Refusal. To keep appointments, use a Pacer.
func (d *Device) CheckIn(ctx context.Context, study, mandateIndex uint32, options ...CallOption) (*Selection, error) {
	return d.retryCheckIn(ctx, d.newCall(checkInOperation, checkInRetryBudget), protocol.CheckIn{Study: study, Mandate: mandateIndex}, options)
}

func (d *Device) retryCheckIn(ctx context.Context, call call, checkIn protocol.CheckIn, options []CallOption) (*Selection, error) {
	selection := &Selection{Study: checkIn.Study, Mandate: checkIn.Mandate, device: d}
	d.userCount.Add(1)
	d.selectionCount.Add(1)
	// An open connection saves a handshake, which is most of a check-in's cost.
	call.preferredServer = cmp.Or(d.findConnectedServer(), call.preferredServer)
	checkIn.Key = d.key.PublicKey()
	err := d.client.retryCall(ctx, call, options, func(attempt *attemptContext) error {
		token := d.token.Load()
		checkIn.V2, attempt.standby = true, call.standby
		err := selection.sendCheckIn(attempt, checkIn, token)
		// During a rolling upgrade, an aggregator may not know the path yet.
		if isRefusal(err, protocol.CodeMalformed) {
			checkIn.V2 = false
			err = selection.sendCheckIn(attempt, checkIn, token)
		}
		if token != nil && isRefusal(err, protocol.CodeBadSignature) {
			d.token.CompareAndSwap(token, nil)
			return selection.sendCheckIn(attempt, checkIn, nil)
		}
		return err
	})
	if err != nil {
		selection.Disconnect()
		if errors.As(err, new(*UnavailableError)) {
			d.client.discoverAggregators(ctx)
		}
		return nil, err
	}
	return selection, nil
}

// sendCheckIn proves the key with token, or with a signature if token is nil.
func (s *Selection) sendCheckIn(attempt *attemptContext, checkIn protocol.CheckIn, token *protocol.MAC) error {
	device := s.device
	if token != nil {
		checkIn.Proof = token[:]
	} else {
		var err error
		if checkIn.Proof, err = device.key.Sign(checkIn.SignedBytes(device.client.cluster.ID)); err != nil {
			return finalError{fmt.Errorf("sign check-in: %w", err)}
		}
	}
	path, parseAssignment := protocol.CheckInPath, protocol.ParseAssignment
	if checkIn.V2 {
		path, parseAssignment = protocol.CheckInPathV2, protocol.ParseAssignmentV2
	}
	request := device.client.buildDeviceRequest(path, connectionReuse{idleTime: device.estimateIdleTime()}, checkIn.Append(make([]byte, 0, 256)), nil)
	defer requestBuffers.Put(request)
	body, err := device.sendRequest(attempt, request.B)
	if err != nil {
		return err
	}
	s.Server, s.ReceiveTime, s.responseTime, s.isV2 = attempt.server.Name, time.Now(), attempt.responseTime, checkIn.V2
	if s.Assignment, err = parseAssignment(body); err != nil {
		return err
	}
	if token == nil || *token != s.Token {
		// The copy keeps the Device from retaining the model.
		device.token.Store(new(s.Token))
	}
	return nil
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
	return &protocol.Upload{
		Study: s.Study, Round: s.Round, ParentModelHash: s.ParentModelHash, TermsVersion: s.TermsVersion,
		Mandate: s.Mandate, Weight: weight, Key: s.device.key.PublicKey(), Ticket: s.Ticket, Payload: payload, V2: s.isV2,
		QueryKind: s.QueryKind,
	}
}

// SignUpload sets the signature of upload.
func (d *Device) SignUpload(upload *protocol.Upload) error {
	signature, err := d.key.Sign(upload.SignedBytes(d.client.cluster.ID))
	if err != nil {
		return fmt.Errorf("sign upload: %w", err)
	}
	copy(upload.Signature[:], signature)
	return nil
}

// Upload sends a signed upload, first to the aggregator that selected the
// device, and then disconnects. Success means accepted, not yet included in a
// version. Sending the same upload again, also concurrently, changes nothing.
func (s *Selection) Upload(ctx context.Context, upload *protocol.Upload, options ...CallOption) error {
	device := s.device
	device.userCount.Add(1)
	defer device.releaseConnections(connectedRoundFraction)
	s.Disconnect()
	call := device.newCall("Upload", uploadRetryBudget)
	call.preferredServer, call.timeoutDeadline = s.Server, s.GetDeadline()
	header, path := *upload, protocol.UploadPath
	if header.Payload = nil; header.V2 {
		path = protocol.UploadPathV2
	}
	// A server that closes first needs no further wakeup, and frees the device's port at once.
	isLast := call.link != nil && device.userCount.Load() == 1 && device.plans.getConnectedWait(connectedRoundFraction) == 0
	reuse := connectionReuse{isLast, device.estimateIdleTime()}
	request := device.client.buildDeviceRequest(path, reuse, header.Append(make([]byte, 0, protocol.MaxUploadHeaderSize)), upload.Payload)
	defer requestBuffers.Put(request)
	return device.client.retryCall(ctx, call, options, func(attempt *attemptContext) error {
		_, err := device.sendRequest(attempt, request.B)
		return err
	})
}

// Disconnect closes the connection kept from the check-in, once no other study
// of the device needs it. A later Upload opens another.
func (s *Selection) Disconnect() {
	if !s.isDisconnected.Swap(true) {
		s.device.selectionCount.Add(-1)
		s.device.releaseConnections(connectedRoundFraction)
	}
}

func (d *Device) newCall(operation string, retryBudget int) call {
	return call{operation: operation, isDeviceCall: true, link: d.client.selectLink(&d.link), retryBudget: retryBudget}
}

// selectLink returns own in PerDevice mode, and otherwise nil, which selects the pool.
func (c *Client) selectLink(own *link) *link {
	if c.options.Connections == Pooled {
		return nil
	}
	return own
}

func isRefusal(err error, code protocol.RefusalCode) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Code == code
}
