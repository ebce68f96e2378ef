package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Device checks in and uploads with one device key. It does not check consent:
// train through a Participant, which does. A Device is safe for concurrent use,
// so it can serve several studies at once. While idle it holds only its token
// and its TLS session.
type Device struct {
	client  *Client
	key     protocol.Signer
	token   atomic.Pointer[protocol.MAC]
	session sessionCache
}

// NewDevice returns the device that signs with key.
func (c *Client) NewDevice(key protocol.Signer) *Device { return &Device{client: c, key: key} }

// Selection is a device's membership in the cohort of one round. In PerDevice
// mode it keeps the check-in's connection, so call Upload or Disconnect.
type Selection struct {
	*protocol.Assignment
	Study, Mandate uint32
	// Server is the name of the aggregator that selected the device.
	Server      string
	ReceiveTime time.Time

	device *Device
	kept   atomic.Pointer[connection]
}

// CheckIn asks to join the study's open round under the mandate with the given
// index. While the study has no open round, it retries until ctx ends. A device
// that is not selected gets a *protocol.Refusal.
func (d *Device) CheckIn(ctx context.Context, study, mandateIndex uint32, options ...CallOption) (*Selection, error) {
	selection := &Selection{Study: study, Mandate: mandateIndex, device: d}
	err := d.client.retryCall(ctx, d.newCall("CheckIn"), options, func(attempt *attemptContext) error {
		token := d.token.Load()
		err := selection.sendCheckIn(attempt, token)
		if token != nil && isRefusal(err, protocol.CodeBadSignature) {
			d.token.CompareAndSwap(token, nil)
			return selection.sendCheckIn(attempt, nil)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return selection, nil
}

// sendCheckIn proves the key with token, or with a signature if token is nil.
func (s *Selection) sendCheckIn(attempt *attemptContext, token *protocol.MAC) error {
	device := s.device
	checkIn := protocol.CheckIn{Study: s.Study, Mandate: s.Mandate, Key: device.key.PublicKey()}
	if token != nil {
		checkIn.Proof = token[:]
	} else {
		var err error
		if checkIn.Proof, err = device.key.Sign(checkIn.SignedBytes(device.client.cluster.ID)); err != nil {
			return finalError{fmt.Errorf("sign check-in: %w", err)}
		}
	}
	request := buildDeviceRequest(protocol.CheckInPath, false, checkIn.Append(make([]byte, 0, 160)), nil)
	defer requestBuffers.Put(request)
	body, conn, err := device.client.sendDeviceRequest(attempt, nil, request.B)
	if err != nil {
		return err
	}
	s.kept.Store(conn)
	s.Server, s.ReceiveTime = attempt.server.Name, time.Now()
	if s.Assignment, err = protocol.ParseAssignment(body); err != nil {
		s.Disconnect()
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
	return s.ReceiveTime.Add(time.Duration(min(timeMs-s.TimeMs, centuryMs)) * time.Millisecond)
}

// NewUpload returns the unsigned upload of a quantized update. It does not copy payload.
func (s *Selection) NewUpload(weight uint32, payload []byte) *protocol.Upload {
	return &protocol.Upload{
		Study: s.Study, Round: s.Round, ParentModelHash: s.ParentModelHash, TermsVersion: s.TermsVersion,
		Mandate: s.Mandate, Weight: weight, Key: s.device.key.PublicKey(), Ticket: s.Ticket, Payload: payload,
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
	defer s.Disconnect()
	call := s.device.newCall("Upload")
	call.firstServer = s.Server
	header := *upload
	header.Payload = nil
	// A server that closes first needs no further wakeup, and frees the device's port at once.
	closeConnection := call.session != nil
	request := buildDeviceRequest(protocol.UploadPath, closeConnection, header.Append(make([]byte, 0, protocol.MaxUploadHeaderSize)), upload.Payload)
	defer requestBuffers.Put(request)
	return s.device.client.retryCall(ctx, call, options, func(attempt *attemptContext) error {
		var kept *connection
		if attempt.server.Name == s.Server {
			kept = s.kept.Swap(nil)
		}
		_, conn, err := s.device.client.sendDeviceRequest(attempt, kept, request.B)
		if conn != nil {
			conn.closeSocket()
		}
		return err
	})
}

// Disconnect closes the connection kept from the check-in. A later Upload opens another.
func (s *Selection) Disconnect() {
	if conn := s.kept.Swap(nil); conn != nil {
		conn.closeSocket()
	}
}

func (d *Device) newCall(operation string) call {
	return call{operation: operation, servers: d.client.aggregators, session: d.client.selectSession(&d.session)}
}

// selectSession returns own in PerDevice mode, and otherwise nil, which selects the pool.
func (c *Client) selectSession(own *sessionCache) *sessionCache {
	if c.options.Connections == Pooled {
		return nil
	}
	return own
}

func isRefusal(err error, code protocol.RefusalCode) bool {
	refusal, ok := errors.AsType[*protocol.Refusal](err)
	return ok && refusal.Code == code
}
