package deviceapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestShorterIdleTimesAreKeptAtHigherOccupancy(t *testing.T) {
	for idleMs, maxOccupancy := range map[string]float64{
		"": 0.9, "soon": 0.9, "-1": 0.9, "99999999999999999999": 0.9, "600000": 0.9, "45000": 0.92, "5625": 0.95, "0": 0.98,
	} {
		var header fasthttp.RequestHeader
		header.Set(protocol.IdleHeader, idleMs)
		require.True(t, allowsIdleTime(maxOccupancy-0.001, &header), "idleMs=%q", idleMs)
		require.False(t, allowsIdleTime(maxOccupancy+0.001, &header), "idleMs=%q", idleMs)
	}
}
