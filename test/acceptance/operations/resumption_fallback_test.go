package operations

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// filteredSocket imitates a firewall that drops a connection whose ClientHello is in psk_ke mode, without a reset.
type filteredSocket struct {
	net.Conn
	droppedCount *atomic.Int32
	isDropped    bool
}

func (s *filteredSocket) Write(data []byte) (int, error) {
	if !s.isDropped && tlspsk.OffersTicket(data) {
		s.isDropped = true
		s.droppedCount.Add(1)
	}
	if s.isDropped {
		return len(data), nil
	}
	return s.Conn.Write(data)
}

func TestCheckInUsesNoTicketAfterOneGotNoAnswer(t *testing.T) {
	t.Parallel()
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 2})
	request := e.newStudyRequest("study", newTerms(t))
	request.Paused = true
	clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, request)
	p := e.enrollPatients(1)[0]
	e.changeConsent(new(eventLog), p, false)

	var droppedCount atomic.Int32
	device := clustertest.NewClient(t, e.Description, client.Options{Connections: client.PerDevice, Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &filteredSocket{Conn: socket, droppedCount: &droppedCount}, nil
	}}).NewDevice(p.key)
	// An unsigned upload authenticates its connection, and the refusal has a ticket.
	upload := &protocol.Upload{Study: studyID, Key: p.key.PublicKey(), Payload: []byte{0, 0}}
	e.WaitUntil("a call begins with the tickets of both aggregators", func() bool {
		for _, aggregator := range e.Description.Aggregators {
			_ = device.Upload(e.Context, upload, client.StartAt(aggregator.Name), client.MaxAttempts(1))
		}
		droppedCount.Store(0)
		_, _ = device.CheckIn(e.Context, studyID, 0, client.MaxAttempts(2))
		require.LessOrEqual(t, droppedCount.Load(), int32(1), "a check-in ends after two timeouts")
		return droppedCount.Load() == 1
	})
}

func TestTicketOfARemovedDeviceChangesNothing(t *testing.T) {
	t.Parallel()
	e, p, _ := startLongRound(t)
	device := e.newObservedDevice(p.key)
	selection, upload := device.waitForSelection()
	selection.Disconnect()
	_, err := p.RemoveDevice(e.Context, p.key.PublicKey())
	require.NoError(t, err)
	e.WaitUntil("the aggregator has the removal", func() bool {
		repeated, err := device.CheckIn(e.Context, studyID, 0)
		if repeated != nil {
			repeated.Disconnect()
		}
		return err != nil
	})
	// The first upload starts a chain if the check-ins have ended theirs.
	for range 2 {
		requireRefusal(t, protocol.CodeNotCovered, device.Upload(e.Context, upload))
	}
	require.True(t, tlspsk.OffersTicket(device.getLastFlight()))
}
