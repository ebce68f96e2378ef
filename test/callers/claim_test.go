package callers

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// captureClientHello returns the first bytes that a client with config sends.
func captureClientHello(config *tls.Config) []byte {
	local, remote := net.Pipe()
	defer remote.Close()
	go func() { _ = tls.Client(local, config).Handshake() }()
	hello := make([]byte, 4<<10)
	return hello[:panicOnError(remote.Read(hello))]
}

// repeatHandshakes sends hello from 127.0.0.2, on a new connection after each answer, until ctx ends.
func repeatHandshakes(ctx context.Context, address string, hello []byte) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}, Control: netconn.MarkPriority}
	for ctx.Err() == nil {
		conn, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		stopClosing := context.AfterFunc(ctx, func() { _ = conn.Close() })
		_ = conn.(*net.TCPConn).SetLinger(0)
		_ = conn.SetDeadline(time.Now().Add(300 * time.Millisecond))
		_, _ = conn.Write(hello)
		_, _ = io.CopyN(io.Discard, conn, 1)
		stopClosing()
		_ = conn.Close()
	}
}

// BenchmarkConnectionsBesideFalseClaims fails unless a replica with one thread answers each of
// an operator's 100 new connections within 1 s, while another address claims priority without a credential.
func BenchmarkConnectionsBesideFalseClaims(b *testing.B) {
	for _, connectionCount := range []int{0, 3000} {
		b.Run(fmt.Sprint(connectionCount), func(b *testing.B) {
			f := &fixture{b: b, Cluster: clustertest.StartCluster(b, localcluster.Options{Executable: getBinary(b), AggregatorCount: 1, GOMAXPROCS: 1})}
			address, claimant := f.Description.Ledgers[0].Address, f.newTransport("").TLSClientConfig
			claimant.NextProtos = []string{"http/1.1", protocol.CredentialALPN}
			hello := captureClientHello(claimant)
			ctx, stopFlood := context.WithCancel(b.Context())
			defer stopFlood()
			var flood, callers sync.WaitGroup
			for range connectionCount {
				flood.Go(func() { repeatHandshakes(ctx, address, hello) })
			}
			operator := f.newTransport(pki.RoleOperator)
			operator.TLSClientConfig.NextProtos, operator.DialContext = claimant.NextProtos, (&net.Dialer{Control: netconn.MarkPriority}).DialContext
			measureLatencies := func(name string, transport *http.Transport) (time.Duration, error) {
				transport.DisableKeepAlives = true
				latencies, err := runOpenLoop(make([]protocol.PatientID, 100), 10, func(protocol.PatientID) error {
					ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
					defer cancel()
					_, err := sendRequest(ctx, transport, "https://"+address+rpc.StudyServiceGetClusterInfoProcedure, new(fedfencev1.GetClusterInfoRequest), false)
					return err
				})
				b.Logf("%s: p50 is %.0f ms, p90 is %.0f ms, maximum is %v", name, getPercentileMs(latencies, 50), getPercentileMs(latencies, 90), slices.Max(latencies))
				return slices.Max(latencies), err
			}
			var patientErr error
			callers.Go(func() { _, patientErr = measureLatencies("patients", f.newTransport("")) })
			maxLatency, err := measureLatencies("operator", operator)
			callers.Wait()
			stopFlood()
			flood.Wait()
			require.NoError(b, errors.Join(err, patientErr))
			require.Less(b, maxLatency, time.Second)
		})
	}
}
