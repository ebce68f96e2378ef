// Package callers measures what callers cost the ledger, on three replica processes with four threads each.
//
//	go test ./test/callers -bench . -benchtime 1x -timeout 1h
package callers

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"flag"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var binary = flag.String("binary", "", "fedfence binary to measure, instead of one built from this tree")

var scope = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 1, Currency: "USD"}

type fixture struct {
	*localcluster.Cluster
	b       *testing.B
	clients map[pki.Role]*client.Client
	// key is that of every patient and device.
	key *protocol.PrivateKey
}

func startFixture(b *testing.B) *fixture { return startFixtureWithAggregators(b, 1) }

func getBinary(b *testing.B) string {
	if *binary == "" {
		*binary = clustertest.BuildBinary(b)
	}
	return *binary
}

func startFixtureWithAggregators(b *testing.B, aggregatorCount int) *fixture {
	servers := clustertest.StartCluster(b, localcluster.Options{Executable: getBinary(b), AggregatorCount: aggregatorCount, GOMAXPROCS: 4})
	f := &fixture{servers, b, make(map[pki.Role]*client.Client), panicOnError(protocol.GenerateKey(protocol.P256))}
	f.clients[""] = clustertest.NewClient(b, servers.Description, client.Options{})
	for _, role := range pki.ClientRoles {
		f.clients[role] = clustertest.NewRoleClient(b, servers, role)
	}
	return f
}

func panicOnError[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newID() []byte { return new(protocol.NewID())[:] }

// newTerms returns terms with 8 KB of text, and 250 bytes for each column.
func newTerms(version uint32, columnCount int) *fedfencev1.Terms {
	createText := func(length int) string {
		var text strings.Builder
		for text.Len() < length {
			text.WriteString(cryptorand.Text())
		}
		return text.String()[:length]
	}
	terms := protocol.NewScopeTerms(scope, "Title", createText(8000), 1)
	for range columnCount {
		terms.Fields[0].Columns = append(terms.Fields[0].Columns, createText(248))
	}
	slices.Sort(terms.Fields[0].Columns)
	return panicOnError(client.EncodeTerms(version, terms))
}

func newModel(parameterCount int) []byte {
	return panicOnError(tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{uint64(parameterCount)}}}, make([]float32, parameterCount), nil))
}

func newCreation(terms *fedfencev1.Terms, model []byte) *fedfencev1.CreateStudyRequest {
	return &fedfencev1.CreateStudyRequest{
		RequestId: newID(), Name: fmt.Sprintf("s%x", newID()), Terms: terms, InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 60_000, CohortSize: 10, ClipNorm: 1},
	}
}

func (f *fixture) createStudy(columnCount, parameterCount int) *fedfencev1.Study {
	study := panicOnError(f.clients[pki.RoleResearcher].CreateStudy(f.b.Context(), newCreation(newTerms(1, columnCount), newModel(parameterCount))))
	return panicOnError(f.clients[pki.RoleReviewer].ApproveStudy(f.b.Context(), study))
}

func (f *fixture) createStudies(count int, state fedfencev1.StudyState) {
	var group errgroup.Group
	group.SetLimit(8)
	for range count {
		group.Go(func() error {
			_, err := f.clients[pki.RoleResearcher].SetStudyState(f.b.Context(), f.createStudy(1, 1).GetId(), state, 0)
			return err
		})
	}
	require.NoError(f.b, group.Wait())
}

func (f *fixture) newHeader(patient protocol.PatientID) protocol.Header {
	return protocol.Header{Cluster: f.Description.ID, Nonce: protocol.NewID(), Patient: patient, KeyGeneration: 1}
}

func (f *fixture) signGrant(patient protocol.PatientID, study *fedfencev1.Study) *fedfencev1.SignedPayload {
	return panicOnError(client.Sign(&protocol.Grant{
		Header: f.newHeader(patient), Study: study.GetId(), Scope: scope, TermsHash: protocol.Hash(study.GetTerms().GetHash()),
		ExpiryMs: time.Now().Add(time.Hour).UnixMilli(), DeviceKeys: []protocol.PublicKey{f.key.PublicKey()},
	}, f.key))
}

func (f *fixture) newAuditRequest(patient protocol.PatientID) *fedfencev1.GetAuditRequest {
	signed := panicOnError(client.Sign(&protocol.AuditRequest{Header: f.newHeader(patient), IssuedAtMs: time.Now().UnixMilli()}, f.key))
	return &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: signed}, PageSize: 10}
}

func (f *fixture) newMandateRequest(patient protocol.PatientID) *fedfencev1.ListDeviceMandatesRequest {
	signature := panicOnError(f.key.Sign(protocol.EncodeMandateRequest(f.Description.ID, patient, f.key.PublicKey())))
	return &fedfencev1.ListDeviceMandatesRequest{PatientId: patient[:], DeviceKey: f.key.PublicKey(), Signature: signature}
}

func (f *fixture) newEnrollments(count int) (enrollments []*fedfencev1.Enroll) {
	for range count {
		enrollments = append(enrollments, &fedfencev1.Enroll{PatientId: newID(), PublicKey: f.key.PublicKey()})
	}
	return enrollments
}

// addPatients enrolls patients who each grant all of studies.
func (f *fixture) addPatients(count int, studies ...*fedfencev1.Study) (patients []protocol.PatientID) {
	for enrollments := range slices.Chunk(f.newEnrollments(count), 1000/len(studies)) {
		panicOnError(f.clients[pki.RoleRegistrar].EnrollPatients(f.b.Context(), enrollments))
		var grants []*fedfencev1.SignedPayload
		for _, enrollment := range enrollments {
			patients = append(patients, protocol.PatientID(enrollment.GetPatientId()))
			for _, study := range studies {
				grants = append(grants, f.signGrant(patients[len(patients)-1], study))
			}
		}
		for _, outcome := range panicOnError(f.clients[""].WriteBatch(f.b.Context(), grants)) {
			require.Nil(f.b, outcome.GetRejection())
		}
	}
	return patients
}

// newTransport has none of the client library's limits, retries and backoff.
func (f *fixture) newTransport(role pki.Role) *http.Transport {
	config := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: pki.RoleLedger.GetServerName()}
	require.True(f.b, config.RootCAs.AppendCertsFromPEM([]byte(f.Description.CACertificate)))
	if role != "" {
		config.Certificates = []tls.Certificate{panicOnError(f.LoadCredential(role))}
	}
	transport := &http.Transport{TLSClientConfig: config, MaxIdleConnsPerHost: 1000}
	f.b.Cleanup(transport.CloseIdleConnections)
	return transport
}

// sendRequest returns the size of the response's body on the wire. A nil message makes a GET request.
func sendRequest(ctx context.Context, transport *http.Transport, url string, message proto.Message, isJSON bool) (int64, error) {
	method, contentType, marshal := http.MethodGet, "application/proto", proto.Marshal
	if isJSON {
		contentType, marshal = "application/json", protojson.Marshal
	}
	var body []byte
	if message != nil {
		method, body = http.MethodPost, panicOnError(marshal(message))
	}
	request := panicOnError(http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body)))
	request.Header = http.Header{"Content-Type": {contentType}, "Accept-Encoding": {"gzip"}}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	sizeBytes, err := io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s returned status %d", url, response.StatusCode)
	}
	return sizeBytes, err
}

// getLedgerUsage returns the sum of the replicas' CPU time, and their largest peak of memory.
func (f *fixture) getLedgerUsage() (total localcluster.Usage) {
	usage := panicOnError(f.GetUsage())
	for _, name := range f.ListNodes(pki.RoleLedger) {
		total.CPUSeconds, total.PeakRSSBytes = total.CPUSeconds+usage[name].CPUSeconds, max(total.PeakRSSBytes, usage[name].PeakRSSBytes)
	}
	return total
}

// runOpenLoop starts one call for each patient at a fixed rate. It returns their latencies from the scheduled start.
func runOpenLoop(patients []protocol.PatientID, perSecond int, call func(protocol.PatientID) error) ([]time.Duration, error) {
	var group errgroup.Group
	latencies, startTime := make([]time.Duration, len(patients)), time.Now()
	for i, patient := range patients {
		dueTime := startTime.Add(time.Duration(i) * time.Second / time.Duration(perSecond))
		time.Sleep(time.Until(dueTime))
		group.Go(func() error {
			defer func() { latencies[i] = time.Since(dueTime) }()
			return call(patient)
		})
	}
	err := group.Wait()
	return latencies, err
}

func getPercentileMs(latencies []time.Duration, percent int) float64 {
	return slices.Sorted(slices.Values(latencies))[len(latencies)*percent/100].Seconds() * 1000
}

func (f *fixture) reportLatencies(latencies []time.Duration) {
	f.b.ReportMetric(0, "ns/op")
	f.b.ReportMetric(getPercentileMs(latencies, 50), "p50-ms")
	f.b.ReportMetric(float64(slices.Index(latencies, slices.Max(latencies))), "slowest-index")
	f.b.ReportMetric(slices.Max(latencies).Seconds()*1000, "max-ms")
	f.b.ReportMetric(float64(f.getLedgerUsage().PeakRSSBytes>>20), "replica-MiB")
}
