package deviceapi

import (
	"math"

	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Occupancy is the fraction of the connection limit that is in use.
const (
	// Up to selectiveOccupancy every connection is kept alive, and above maxKeptOccupancy none.
	selectiveOccupancy, maxKeptOccupancy = 0.9, 0.98
	// Between them, each halvingOccupancy halves the idle time for which a connection is kept.
	halvingOccupancy = 0.01
)

// keepsConnection prefers short idle times, because a kept connection saves one handshake however long it waits.
func keepsConnection(occupancy float64, header *fasthttp.RequestHeader) bool {
	if occupancy <= selectiveOccupancy {
		return true
	}
	idleMs, err := fasthttp.ParseUint(header.Peek(protocol.IdleHeader))
	maxIdleMs := float64(idleTimeout.Milliseconds()) * math.Exp2((selectiveOccupancy-occupancy)/halvingOccupancy)
	return err == nil && occupancy <= maxKeptOccupancy && float64(idleMs) <= maxIdleMs
}
