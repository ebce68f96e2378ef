package client

import (
	"cmp"
	"time"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// A request waits for the connection of another study's request for handshakeRoundTripCount round
// trips, which a new connection would take too, plus serverDelay for the aggregator's batching.
const (
	handshakeRoundTripCount = 2
	serverDelay             = 60 * time.Millisecond
)

// activeRequest is a request that uses or opens one of a device's connections.
type activeRequest struct {
	server *transport.Server
	done   chan struct{}
}

// findConnectedServer returns the name of a server to which the device has or is opening a connection, or "".
func (d *Device) findConnectedServer() string {
	if active := d.latestRequest.Load(); active != nil {
		return cmp.Or(d.pool.FindConnectedServer(), active.server.Name)
	}
	return d.pool.FindConnectedServer()
}

// startRequest first waits briefly for an earlier request to the same server.
func (d *Device) startRequest(attempt *transport.AttemptContext) *activeRequest {
	request := &activeRequest{attempt.Server, make(chan struct{})}
	if earlier := d.latestRequest.Swap(request); earlier != nil && earlier.server == attempt.Server {
		select {
		case <-earlier.done:
		case <-attempt.Done():
		case <-time.After(serverDelay + handshakeRoundTripCount*attempt.Link.GetRoundTrip()):
		}
	}
	return request
}

func (d *Device) finishRequest(request *activeRequest) {
	d.latestRequest.CompareAndSwap(request, nil)
	close(request.done)
}
