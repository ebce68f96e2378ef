package deviceapi

import (
	"crypto/tls"
	"encoding/base64"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// authenticateConnection verifies protocol.DeviceHeader, if the request has one. A connection never changes its device.
func (s *session) authenticateConnection(buffers *requestBuffers) *protocol.Refusal {
	value := buffers.header.Peek(protocol.DeviceHeader)
	if len(value) == 0 {
		return nil
	}
	conn, isCertified := s.tls.(*tls.Conn)
	if !isCertified || s.isAuthenticated() {
		return refuseMalformedRequest("the request has the header " + protocol.DeviceHeader + ", but its connection is authenticated already")
	}
	secrets, err := protocol.ExportConnectionSecrets(new(conn.ConnectionState()))
	if err != nil {
		return refuseMalformedRequest(err.Error())
	}
	signed, err := secrets.ParseDeviceHeader(value, s.Cluster)
	if err != nil {
		return refuseMalformedRequest(err.Error())
	}
	if !s.Handler.VerifySignature(signed) {
		return &protocol.Refusal{Code: protocol.CodeBadSignature, Message: protocol.DeviceHeader + " is not the key's signature of this connection"}
	}
	s.chain = tlspsk.Chain{Owner: signed.Key.Fingerprint(), EndTime: time.Now().Add(protocol.MaxChainDuration)}
	s.chainKey = secrets.ChainKey
	return nil
}

func (s *session) isAuthenticated() bool { return s.chain.Owner != protocol.ID{} }

// continueChain counts the turns of reply, also in the connection's ticket, and reports whether the chain has not ended.
func (s *session) continueChain(reply round.Reply) bool {
	s.chain.UseCount = uint16(min(int(s.chain.UseCount)+len(reply.Downloads), protocol.MaxChainParticipationCount))
	if s.hasIssuedTicket && len(reply.Downloads) > 0 {
		s.tickets.RaiseUseCount(s.chain)
	}
	return s.tickets != nil && s.isAuthenticated() && s.chain.UseCount < protocol.MaxChainParticipationCount && time.Now().Before(s.chain.EndTime)
}

// issueTicket sends the connection's only ticket, or on a crypto/tls connection appends it to the response's header.
// The ticket precedes the body, so that a slow download does not change its age.
func (s *session) issueTicket(header []byte) ([]byte, error) {
	if conn, isResumed := s.tls.(*tlspsk.Conn); isResumed {
		return header, conn.SendTicket(s.chain)
	}
	header = append(header, "\r\n"+protocol.TicketHeader+": "...)
	// Anyone can generate keys, so only the device of a mandate starts a chain. The response's size does not show which.
	if !s.Handler.IsKnownDevice(s.chain.Owner) {
		return append(header, strings.Repeat("-", base64.StdEncoding.EncodedLen(tlspsk.IdentitySize))...), nil
	}
	identity := s.tickets.AddExternalKey(s.chain, s.chainKey)
	return base64.StdEncoding.AppendEncode(header, identity[:]), nil
}
