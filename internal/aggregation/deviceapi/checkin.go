package deviceapi

import (
	"golang.org/x/time/rate"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// minProxyRequestCount is the number of requests after which a connection counts as shared by many devices.
const minProxyRequestCount = 64

// newRetryLimiter bounds the check-ins that an overloaded server tells to retry at once.
// Each retry costs a fifth of a participation: see journal/decisions/overload.md.
func newRetryLimiter() *rate.Limiter { return rate.NewLimiter(200, 2000) }

// receiveSessionCheckIn decides the request's upload, if it has one, before its check-in.
func (s *session) receiveSessionCheckIn(buffers *requestBuffers) (round.Reply, *protocol.Refusal) {
	size := buffers.unreadSize
	if prefix, _ := buffers.reader.Peek(min(size, protocol.SessionLengthSize)); len(prefix) == protocol.SessionLengthSize {
		size = min(size, protocol.GetSessionCheckInSize(prefix))
	}
	refusal := buffers.readPrefix(size)
	if refusal != nil {
		return round.Reply{}, refusal
	}
	buffers.checkIn = append(buffers.checkIn[:0], buffers.body...)
	request, _, err := protocol.ParseSessionCheckIn(buffers.checkIn)
	switch request.ConnectionDevice = s.chain.Owner; {
	case err != nil:
		refusal = refuseMalformedRequest(err.Error())
	case buffers.unreadSize > maxUploadSize:
		refusal = refuseLargeBody(buffers.unreadSize, maxUploadSize)
	case buffers.unreadSize > 0:
		if refusal = s.receiveUpload(buffers); refusal == nil {
			// A refusal would deny the accepted upload, so a refused check-in gets an empty reply.
			reply, _ := s.Handler.CheckInSession(s.ctx, &request)
			return reply, nil
		}
	default:
		refusal = s.screenCheckIn()
	}
	if refusal != nil {
		return round.Reply{}, refusal
	}
	return s.Handler.CheckInSession(s.ctx, &request)
}

// screenCheckIn returns the refusal that a check-in gets for the state of its connection.
func (s *session) screenCheckIn() *protocol.Refusal {
	switch {
	case s.conn.HasClientLeft():
		// Selecting a device that has left would waste a download and a member of the cohort.
		return refuseInterruptedRequest()
	case !s.conn.IsOverloaded() || s.servedCount < minProxyRequestCount && (s.servedCount > 0 || !s.conn.IsLate()):
		// Under overload uploads go first, because their downloads are already paid for. So is most of the cost of a check-in on a
		// device's own connection. A late one would have been closed without its ticket, so it gets only the next ticket.
		return nil
	case s.retryLimiter.Allow():
		return round.RefuseOverload()
	}
	return &protocol.Refusal{Code: protocol.CodeCohortFull, Message: "this aggregator has no capacity for more devices in the open rounds"}
}
