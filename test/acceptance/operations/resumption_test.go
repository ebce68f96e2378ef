package operations

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// observedDevice counts its signatures and open connections, and keeps the first flight of each connection.
type observedDevice struct {
	*client.Device
	protocol.Signer
	exchange                  *exchange
	signatureCount, openCount atomic.Int32

	mutex   sync.Mutex
	flights [][]byte
}

type observedSocket struct {
	net.Conn
	device                *observedDevice
	recordOnce, closeOnce sync.Once
}

func (s *observedSocket) Write(data []byte) (int, error) {
	s.recordOnce.Do(func() {
		s.device.mutex.Lock()
		defer s.device.mutex.Unlock()
		s.device.flights = append(s.device.flights, slices.Clone(data))
	})
	return s.Conn.Write(data)
}

func (s *observedSocket) Close() error {
	s.closeOnce.Do(func() { s.device.openCount.Add(-1) })
	return s.Conn.Close()
}

func (d *observedDevice) Sign(message []byte) ([]byte, error) {
	d.signatureCount.Add(1)
	return d.Signer.Sign(message)
}

func (d *observedDevice) getLastFlight() []byte {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.flights[len(d.flights)-1]
}

func (e *exchange) newObservedDevice(key protocol.Signer) *observedDevice {
	d := &observedDevice{Signer: key, exchange: e}
	// A timeout would end a chain, and add a signature.
	options := client.Options{Connections: client.PerDevice, AttemptTimeout: clustertest.TestTimeout}
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		d.openCount.Add(1)
		return &observedSocket{Conn: socket, device: d}, nil
	}
	d.Device = clustertest.NewClient(e.T, e.Description, options).NewDevice(d)
	return d
}

// waitForSelection returns a selection of mandate 0, and its unsigned upload.
func (d *observedDevice) waitForSelection() (selection *client.Selection, upload *protocol.Upload) {
	d.exchange.WaitUntil("the device is selected", func() bool {
		selection, _ = d.CheckIn(d.exchange.Context, studyID, 0)
		return selection != nil
	})
	return selection, selection.NewUpload(1, make([]byte, 2*parameterCount))
}

// startLongRound returns an exchange whose only round stays open during a test, and the patients of mandates 0 and 1.
func startLongRound(t *testing.T, aggregatorArguments ...string) (e *exchange, first, second *patient) {
	e = startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1, AggregatorArguments: aggregatorArguments})
	request := e.newStudyRequest("study", newTerms(t))
	request.Config.DurationMs, request.Paused = 600_000, true
	clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, request)
	patients := e.enrollPatients(2)
	for _, p := range patients {
		e.changeConsent(new(eventLog), p, false)
	}
	clustertest.RequireOutput(t, e.Directory, "study", "resume", "study")
	return e, patients[0], patients[1]
}

func requireRefusal(t *testing.T, expected protocol.RefusalCode, err error) {
	t.Helper()
	var refusal *protocol.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, expected, refusal.Code)
}

func TestReturningDeviceSignsOncePerChain(t *testing.T) {
	t.Parallel()
	e, p, _ := startLongRound(t)
	e.newObservedDevice(p.key).waitForSelection()
	device := e.newObservedDevice(p.key)
	for count := 1; count <= protocol.MaxChainParticipationCount; count++ {
		selection, upload := device.waitForSelection()
		require.Equal(t, count > 1, tlspsk.OffersTicket(device.getLastFlight()), count)
		require.EqualValues(t, 1, device.signatureCount.Load())
		if count%2 == 0 {
			// A device needs no connection while it trains.
			selection.Disconnect()
			require.Zero(t, device.openCount.Load())
		}
		flightCount := len(device.flights)
		require.NoError(t, selection.Upload(e.Context, upload))
		require.Len(t, device.flights, flightCount+1-count%2)
		require.Equal(t, count > 1 && count < protocol.MaxChainParticipationCount, tlspsk.OffersTicket(device.getLastFlight()), count)
		require.False(t, upload.IsSigned())
	}
	require.EqualValues(t, 2, device.signatureCount.Load())

	// The restart loses the ticket, and its replacement is not a failed attempt.
	require.NoError(t, e.RestartNode("aggregator-0"))
	_, upload := e.newObservedDevice(p.key).waitForSelection()
	require.NoError(t, device.Upload(e.Context, upload, client.MaxAttempts(1)))
	require.EqualValues(t, 3, device.signatureCount.Load())
	require.NoError(t, device.Upload(e.Context, upload))
	require.True(t, tlspsk.OffersTicket(device.getLastFlight()))
}

func TestReplayedFlightAndTicketOfARevokedPatientChangeNothing(t *testing.T) {
	t.Parallel()
	e, p, other := startLongRound(t)
	device := e.newObservedDevice(p.key)
	selection, upload := device.waitForSelection()
	selection.Disconnect()

	// Neither the connection nor the ticket of another patient's device authenticates the upload.
	otherDevice := e.newObservedDevice(other.key)
	e.WaitUntil("the other device resumes", func() bool {
		requireRefusal(t, protocol.CodeBadSignature, otherDevice.Upload(e.Context, upload))
		return tlspsk.OffersTicket(otherDevice.getLastFlight())
	})
	// A key without a mandate gets no ticket.
	key, err := protocol.GenerateKey(protocol.P256)
	require.NoError(t, err)
	stranger := e.newObservedDevice(key)
	for range 2 {
		requireRefusal(t, protocol.CodeBadSignature, stranger.Upload(e.Context, upload))
		require.False(t, tlspsk.OffersTicket(stranger.getLastFlight()))
	}

	require.NoError(t, selection.Upload(e.Context, upload))
	require.True(t, tlspsk.OffersTicket(device.getLastFlight()))
	socket, err := net.Dial("tcp", e.Description.Aggregators[0].Address)
	require.NoError(t, err)
	defer socket.Close()
	_, err = socket.Write(device.getLastFlight())
	require.NoError(t, err)
	response, err := io.ReadAll(socket)
	require.NoError(t, err)
	require.Equal(t, []byte{21, 3, 3, 0, 2, 2, 115}, response, "expected only the alert unknown_psk_identity")

	e.changeConsent(new(eventLog), p, true)
	e.WaitUntil("the aggregator has the revocation", func() bool { return device.Upload(e.Context, upload) != nil })
	requireRefusal(t, protocol.CodeNotCovered, device.Upload(e.Context, upload))
	_, err = device.CheckIn(e.Context, studyID, 0)
	requireRefusal(t, protocol.CodeNotCovered, err)
	require.True(t, tlspsk.OffersTicket(device.getLastFlight()))
}

func TestWithoutPSKResumptionADeviceSignsOncePerConnection(t *testing.T) {
	t.Parallel()
	e, p, _ := startLongRound(t, "--psk-resumption=false")
	e.newObservedDevice(p.key).waitForSelection()
	device := e.newObservedDevice(p.key)
	for count := range 3 {
		selection, upload := device.waitForSelection()
		require.NoError(t, selection.Upload(e.Context, upload))
		require.EqualValues(t, count+1, device.signatureCount.Load())
	}
	require.Len(t, device.flights, 3)
	require.False(t, slices.ContainsFunc(device.flights, tlspsk.OffersTicket))
}
