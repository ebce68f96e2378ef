package deviceapi

import (
	"math"

	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Occupancy is the fraction of the connection limit that is in use.
const (
	// Up to selectiveOccupancy every connection is kept alive, and above maxKeptOccupancy none.
	selectiveOccupancy, maxKeptOccupancy = 0.9, 0.98
	// Between them, each halvingOccupancy halves the idle time for which a connection is kept.
	halvingOccupancy = 0.01
)

// keepsConnection decides whether the connection outlasts its response. A device with a ticket needs none while it trains, but
// an upload on an open connection costs less, and is not shed with the check-ins in the listen queue: see journal/decisions/device-transport.md.
func (s *session) keepsConnection(buffers *requestBuffers, hasAssignment, isChainAlive bool) bool {
	_, isResumed := s.tls.(*tlspsk.Conn)
	switch {
	case buffers.unreadSize < 0 || buffers.isLastRequest || isResumed && !isChainAlive:
		return false
	case buffers.header.ConnectionClose() && !hasAssignment:
		// A device that asks for the close does not know yet that it has a turn.
		return false
	}
	return allowsIdleTime(float64(s.conn.GetOpenCount())/float64(s.connectionLimit), &buffers.header)
}

// allowsIdleTime prefers short idle times, because a kept connection saves one handshake however long it waits.
func allowsIdleTime(occupancy float64, header *fasthttp.RequestHeader) bool {
	if occupancy <= selectiveOccupancy {
		return true
	}
	idleMs, err := fasthttp.ParseUint(header.Peek(protocol.IdleHeader))
	maxIdleMs := float64(idleTimeout.Milliseconds()) * math.Exp2((selectiveOccupancy-occupancy)/halvingOccupancy)
	return err == nil && occupancy <= maxKeptOccupancy && float64(idleMs) <= maxIdleMs
}
