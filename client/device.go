package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	checkInOperation = "CheckIn"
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
	// Encodings are the optional ones that both the round and the device support.
	Encodings protocol.Encodings

	device *Device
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
	err = d.retryCheckIn(ctx, d.newCall(checkInOperation, checkInRetryBudget), options, func(attempt *attemptContext) (err error) {
		selection, err = d.sendCheckIn(attempt, protocol.CheckIn{Study: study, Mandate: mandateIndex})
		return err
	})
	return selection, err
}

func (d *Device) retryCheckIn(ctx context.Context, call call, options []CallOption, send sendFunc) error {
	d.selectionCount.Add(1)
	defer d.selectionCount.Add(-1)
	// An open connection saves a handshake, which is most of a check-in's cost.
	call.preferredServer = cmp.Or(d.findConnectedServer(), call.preferredServer)
	err := d.client.retryCall(ctx, call, options, send)
	if errors.As(err, new(*UnavailableError)) {
		d.client.discoverAggregators(ctx)
	}
	return err
}

// proveKey passes send the token. It passes a signature if there is no token, or after a refusal with invalidTokenCode.
func (d *Device) proveKey(
	encodeMessage func(protocol.ClusterID) []byte, invalidTokenCode protocol.RefusalCode, send func(proof []byte) ([]byte, error),
) ([]byte, error) {
	if token := d.token.Load(); token != nil {
		if body, err := send(token[:]); !isRefusal(err, invalidTokenCode) {
			return body, err
		}
		d.token.CompareAndSwap(token, nil)
	}
	signature, err := d.key.Sign(encodeMessage(d.client.cluster.ID))
	if err != nil {
		return nil, finalError{fmt.Errorf("sign check-in: %w", err)}
	}
	return send(signature)
}

func (d *Device) storeToken(token protocol.MAC) { d.token.Store(&token) }

func (d *Device) sendCheckIn(attempt *attemptContext, checkIn protocol.CheckIn) (*Selection, error) {
	checkIn.Key = d.key.PublicKey()
	body, err := d.proveKey(checkIn.SignedBytes, protocol.CodeBadSignature, func(proof []byte) ([]byte, error) {
		checkIn.Proof = proof
		return d.sendRequest(attempt, protocol.CheckInPath, checkIn.Append(nil), nil, false)
	})
	if err != nil {
		return nil, err
	}
	assignment, err := protocol.ParseAssignment(body)
	if err != nil {
		return nil, err
	}
	d.storeToken(assignment.Token)
	return d.newSelection(attempt, checkIn.Study, checkIn.Mandate, assignment), nil
}

func (d *Device) newSelection(attempt *attemptContext, study, mandateIndex uint32, assignment *protocol.Assignment) *Selection {
	d.userCount.Add(1)
	d.selectionCount.Add(1)
	return &Selection{
		Assignment: assignment, Study: study, Mandate: mandateIndex, Server: attempt.server.Name, ReceiveTime: time.Now(),
		device: d, responseTime: attempt.responseTime,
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
	return &protocol.Upload{
		Study: s.Study, Round: s.Round, ParentModelHash: s.ParentModelHash, TermsVersion: s.TermsVersion,
		Mandate: s.Mandate, Weight: weight, Key: s.device.key.PublicKey(), Ticket: s.Ticket, Payload: payload,
		QueryKind: s.QueryKind, UsesBLAKE3: s.Encodings&protocol.EncodingBLAKE3 != 0 && s.ParameterCount >= minBLAKE3ParameterCount,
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
// In a Session, the first attempt also checks in for the device's other studies.
func (s *Selection) Upload(ctx context.Context, upload *protocol.Upload, options ...CallOption) error {
	device := s.device
	device.userCount.Add(1)
	defer device.releaseConnections()
	s.releaseConnection()
	call := device.newCall("Upload", uploadRetryBudget)
	call.preferredServer, call.timeoutDeadline, call.congestionBudget = s.Server, s.GetDeadline(), uploadCongestionBudget
	var checkIn *sessionCheckIn
	if session := s.session.Swap(nil); session != nil {
		call.timeoutDeadline = session.limitDeadline(call.timeoutDeadline)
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
	isLast := call.link != nil && device.userCount.Load() == 1 && device.plans.getConnectedWait() == 0
	err := device.client.retryCall(ctx, call, options, func(attempt *attemptContext) error {
		if checkIn != nil {
			return checkIn.sendAttempt(attempt, upload, isLast)
		}
		_, err := device.sendRequest(attempt, protocol.UploadPath, nil, upload, isLast)
		return err
	})
	if checkIn != nil {
		checkIn.finishCheckIn(nil)
	}
	return err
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
