package callers

import (
	"crypto/tls"
	"errors"
	"flag"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var patientsPerSecond = flag.Int("patients-per-second", 1700, "rate at which patients open the portal")

// startPortal returns the portal's URL, and a function that stops it and returns its CPU time.
func (f *fixture) startPortal() (url string, config *tls.Config, stop func() time.Duration) {
	credential, path := panicOnError(f.LoadCredential(pki.RoleAuditor)), filepath.Join(f.Directory, "credentials", "auditor.pem")
	listener := panicOnError(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(f.b, listener.Close())
	portal := exec.CommandContext(f.b.Context(), *binary, "portal", "--cluster", f.Directory, "--listen", listener.Addr().String(), "--tls-certificate", path, "--tls-key", path)
	require.NoError(f.b, localcluster.StartChild(portal))
	// The certificate names no host, so it is pinned.
	url, config = "https://"+listener.Addr().String(), &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if !state.PeerCertificates[0].Equal(credential.Leaf) {
			return errors.New("portal has another certificate")
		}
		return nil
	}}
	require.Eventually(f.b, func() bool {
		_, err := sendRequest(f.b.Context(), &http.Transport{TLSClientConfig: config}, url+"/healthz", nil, true)
		return err == nil
	}, time.Minute, clustertest.PollInterval)
	return url, config, func() time.Duration {
		require.NoError(f.b, portal.Process.Kill())
		require.Error(f.b, portal.Wait())
		return portal.ProcessState.UserTime() + portal.ProcessState.SystemTime()
	}
}

// BenchmarkPortalRevocations sends what the page sends for a patient of three studies who opens it
// and revokes, on a new TLS connection. A returning browser shows its stored audit, so its revocation waits for no read.
// The ledger has 400 open and 3,000 closed studies.
func BenchmarkPortalRevocations(b *testing.B) {
	f := startFixture(b)
	f.createStudies(3000, fedfencev1.StudyState_STUDY_STATE_CLOSED)
	f.createStudies(400, fedfencev1.StudyState_STUDY_STATE_PAUSED)
	studies := panicOnError(f.clients[""].ListStudies(b.Context()))
	require.Len(b, studies, 3400)
	for _, browser := range []string{"returning", "new"} {
		patients, knownPosition := f.addPatients(10**patientsPerSecond, studies[3397:]...), uint64(0)
		position := panicOnError(f.clients[pki.RoleOperator].GetClusterStatus(b.Context())).GetPosition()
		if browser == "returning" {
			knownPosition = position
		}
		url, config, stopPortal := f.startPortal()
		var responseBytes, revocationCount atomic.Int64
		revocationLatencies := make([]time.Duration, len(patients))
		startUsage := f.getLedgerUsage()
		latencies, err := runOpenLoop(patients, *patientsPerSecond, func(patient protocol.PatientID) error {
			transport := &http.Transport{TLSClientConfig: config.Clone(), ForceAttemptHTTP2: true}
			defer transport.CloseIdleConnections()
			startTime := time.Now()
			send := func(path string, message proto.Message) error {
				sizeBytes, err := sendRequest(b.Context(), transport, url+path, message, true)
				responseBytes.Add(sizeBytes)
				return err
			}
			audit := f.newAuditRequest(patient)
			readAudit := func(knownPosition uint64) error {
				audit.KnownTermsPosition = &knownPosition
				return send(rpc.PatientServiceGetAuditProcedure, audit)
			}
			configErr := send("/config.json", nil)
			var firstRead errgroup.Group
			if firstRead.Go(func() error { return readAudit(knownPosition) }); browser == "new" {
				_ = firstRead.Wait() // The next call returns its error again.
			}
			revocation := panicOnError(client.Sign(&protocol.NamedRevocation{Header: f.newHeader(patient)}, f.key))
			writeErr := send(rpc.PatientServiceWriteProcedure, &fedfencev1.WriteRequest{Write: revocation})
			revocationLatencies[revocationCount.Add(1)-1] = time.Since(startTime)
			return errors.Join(configErr, writeErr, firstRead.Wait(), send("/config.json", nil), readAudit(position))
		})
		require.NoError(b, err, "the median visit took %.0f ms", getPercentileMs(latencies, 50))
		count := float64(len(patients))
		b.ReportMetric((f.getLedgerUsage().CPUSeconds-startUsage.CPUSeconds)*1e6/count, browser+"-replicas-µs")
		b.ReportMetric(stopPortal().Seconds()*1e6/count, browser+"-portal-µs")
		b.ReportMetric(float64(responseBytes.Load())/count, browser+"-bytes")
		b.ReportMetric(getPercentileMs(revocationLatencies, 99), browser+"-revocation-p99-ms")
		b.ReportMetric(getPercentileMs(latencies, 50), browser+"-visit-p50-ms")
		b.ReportMetric(getPercentileMs(latencies, 99), browser+"-visit-p99-ms")
	}
	b.ReportMetric(float64(f.getLedgerUsage().PeakRSSBytes>>20), "replica-MiB")
}

// BenchmarkDeviceMandates reports the replicas' CPU time for one read by a linked device with three mandates.
func BenchmarkDeviceMandates(b *testing.B) {
	f := startFixture(b)
	patients := f.addPatients(10_000, f.createStudy(1, 1), f.createStudy(1, 1), f.createStudy(1, 1))
	for name, mode := range map[string]client.ConnectionMode{"own-connection": client.PerDevice, "pooled": client.Pooled} {
		exchange, devices := clustertest.NewClient(b, f.Description, client.Options{Connections: mode}), make(map[protocol.PatientID]*client.LinkedPatient)
		for _, patient := range patients {
			devices[patient] = exchange.NewLinkedPatient(protocol.Pairing{Patient: patient, KeyFingerprint: f.key.PublicKey().Fingerprint()}, f.key)
		}
		for _, pass := range []string{"first", "repeated"} {
			startUsage := f.getLedgerUsage()
			_, err := runOpenLoop(patients, 2000, func(patient protocol.PatientID) error {
				_, err := devices[patient].SyncMandates(b.Context())
				return err
			})
			require.NoError(b, err)
			b.ReportMetric((f.getLedgerUsage().CPUSeconds-startUsage.CPUSeconds)*1e6/float64(len(patients)), name+"-"+pass+"-µs")
		}
	}
}
