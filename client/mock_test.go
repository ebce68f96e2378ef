package client_test

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	mockStudy     = 1
	mockTimeMs    = 1_800_000_000_000
	mockExpiryMs  = mockTimeMs + 3_600_000
	mockMaxWeight = 10
)

var mockScope = protocol.Scope{Purpose: "research", Fields: []string{"ecg", "labels"}, Compensation: 5, Currency: "USD"}

// middleware decides how a mock server answers. It calls next for the normal answer.
type middleware func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler)

// mockExchange is three ledger servers and two aggregators on loopback that share one state.
type mockExchange struct {
	cluster    *protocol.Cluster
	directory  string
	servers    map[string]*httptest.Server
	middleware atomic.Pointer[middleware]
	// These count for the sockets of the clients from newClient.
	dialCount, openSocketCount, writeCount atomic.Int64

	mutex sync.Mutex
	// statuses has the reports, as STATE/COLUMN. They run beside the calls that a test scripts, so no middleware sees them.
	statuses       []string
	defersStatuses bool
	// positions has the position of the latest write per study, for all patients together.
	positions       map[uint32]uint64
	receipts        map[protocol.Hash]*fedfencev1.Receipt
	revocations     []*fedfencev1.AuditRevocation
	task            protocol.Task
	terms           []byte
	token           protocol.MAC
	checkIns        []receivedCheckIn
	uploads         []protocol.Upload
	sessionCheckIns []protocol.SessionCheckIn
	// appointment and grantPosition are those of session replies. With a refusalCode, they select no device.
	appointment   protocol.Appointment
	grantPosition uint64
	refusalCode   protocol.RefusalCode
	// Without repeatsRound, each selection is for a round with a later deadline.
	repeatsRound bool
}

type receivedCheckIn struct {
	hasToken, resumed bool
}

func startMockExchange(t testing.TB) *mockExchange { return startMockExchangeWithAggregators(t, 2) }

func startMockExchangeWithAggregators(t testing.TB, aggregatorCount int) *mockExchange {
	nodes := nodetest.NewCluster(t, 3, aggregatorCount)
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{2}}}, []float32{1, 2}, nil)
	require.NoError(t, err)
	m := &mockExchange{
		cluster: nodes.Description, directory: nodes.Directory, servers: map[string]*httptest.Server{}, token: protocol.MAC{1},
		appointment: protocol.Appointment{DelayMs: 3_600_000, RoundMs: 60_000, Proof: []byte("proof")},
		positions:   map[uint32]uint64{}, receipts: map[protocol.Hash]*fedfencev1.Receipt{},
		task: protocol.Task{
			Round: 7, CloseTimeMs: mockTimeMs + 60_000, TermsVersion: 1, Scope: mockScope, ParentModelHash: sha256.Sum256(model),
			ParameterCount: 2, ClipNorm: 1, MaxWeight: mockMaxWeight, Model: model,
		},
	}
	routes := http.NewServeMux()
	routes.Handle(fedfencev1connect.PatientServiceWriteProcedure, connect.NewUnaryHandlerSimple(fedfencev1connect.PatientServiceWriteProcedure, m.handleWrite))
	routes.Handle(fedfencev1connect.PatientServiceGetAuditProcedure, connect.NewUnaryHandlerSimple(fedfencev1connect.PatientServiceGetAuditProcedure, m.handleAudit))
	routes.HandleFunc(protocol.SessionPath, m.handleSession)
	routes.HandleFunc(protocol.UploadPath, m.handleUpload)
	for _, config := range append(nodes.Ledgers, nodes.Aggregators...) {
		m.startServer(t, config, routes)
	}
	return m
}

func (m *mockExchange) startServer(t testing.TB, config *node.Config, routes http.Handler) {
	listener, err := net.Listen("tcp", config.Address)
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, TLS: config.NewServerTLSConfig(), Config: &http.Server{
		ErrorLog: log.New(io.Discard, "", 0),
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if path := request.URL.Path; path == fedfencev1connect.DeviceServiceReportDeviceStatusProcedure {
				connect.NewUnaryHandlerSimple(path, m.recordStatuses).ServeHTTP(writer, request)
			} else if intercept := m.middleware.Load(); intercept != nil {
				(*intercept)(config.Name, writer, request, routes)
			} else {
				routes.ServeHTTP(writer, request)
			}
		}),
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	m.servers[config.Name] = server
}

func (m *mockExchange) setMiddleware(intercept middleware) { m.middleware.Store(&intercept) }

// serveHandler answers every request with handler.
func (m *mockExchange) serveHandler(handler http.Handler) {
	m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, _ http.Handler) {
		handler.ServeHTTP(writer, request)
	})
}

func (m *mockExchange) runLocked(run func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	run()
}

type countedSocket struct {
	net.Conn
	closeOnce sync.Once
	mock      *mockExchange
}

func (s *countedSocket) Write(data []byte) (int, error) {
	s.mock.writeCount.Add(1)
	return s.Conn.Write(data)
}

func (s *countedSocket) Close() error {
	s.closeOnce.Do(func() { s.mock.openSocketCount.Add(-1) })
	return s.Conn.Close()
}

// newClient defaults to an attempt timeout that a loaded machine does not reach.
func (m *mockExchange) newClient(t testing.TB, options client.Options) *client.Client {
	if options.AttemptTimeout == 0 {
		options.AttemptTimeout = time.Minute
	}
	options.StateDirectory = cmp.Or(options.StateDirectory, client.InMemory)
	options.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		m.dialCount.Add(1)
		m.openSocketCount.Add(1)
		return &countedSocket{Conn: socket, mock: m}, nil
	}
	c, err := client.New(m.cluster, options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func (m *mockExchange) handleWrite(_ context.Context, request *fedfencev1.WriteRequest) (*fedfencev1.WriteResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	id := protocol.ComputeWriteID(request.GetWrite().GetPayload())
	if receipt := m.receipts[id]; receipt != nil {
		return &fedfencev1.WriteResponse{Receipt: receipt}, nil
	}
	payload, err := protocol.ParsePayload(request.GetWrite().GetPayload())
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	receipt := &fedfencev1.Receipt{Position: uint64(len(m.receipts) + 1), TimeMs: mockTimeMs}
	switch payload := payload.(type) {
	case *protocol.Grant:
		if current := max(m.positions[payload.Study], m.positions[protocol.AllStudies]); payload.PreviousPosition != current {
			return nil, newRejection(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT, CurrentPosition: current})
		}
		m.positions[payload.Study] = receipt.GetPosition()
		receipt.Granted = &fedfencev1.MandateRef{StudyId: payload.Study, Index: uint32(100 + receipt.GetPosition())}
	case *protocol.NamedRevocation:
		// The mock is below cluster version 4.
		return nil, newRejection(&fedfencev1.Rejection{Reason: fedfencev1.RejectionReason_REJECTION_REASON_INVALID_ARGUMENT})
	case *protocol.Revocation:
		m.positions[payload.Study] = receipt.GetPosition()
		m.revocations = append(m.revocations, &fedfencev1.AuditRevocation{StudyId: payload.Study, Position: receipt.GetPosition()})
	}
	m.receipts[id] = receipt
	return &fedfencev1.WriteResponse{Receipt: receipt}, nil
}

// handleAudit lists no nonces, like a replica of an earlier release.
func (m *mockExchange) handleAudit(context.Context, *fedfencev1.GetAuditRequest) (*fedfencev1.GetAuditResponse, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return &fedfencev1.GetAuditResponse{Revocations: m.revocations}, nil
}

func newRejection(rejection *fedfencev1.Rejection) error {
	rejected := connect.NewError(connect.CodeFailedPrecondition, errors.New("rejected"))
	detail, err := connect.NewErrorDetail(rejection)
	if err != nil {
		return err
	}
	rejected.AddDetail(detail)
	return rejected
}

// handleSession selects the device in each study that is due.
func (m *mockExchange) handleSession(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	checkIn, upload, err := protocol.ParseSessionCheckIn(body)
	if err != nil {
		writeRefusal(writer, request, protocol.CodeMalformed, 0)
		return
	}
	if len(upload) > 0 && !m.acceptUpload(writer, request, upload) {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.sessionCheckIns = append(m.sessionCheckIns, checkIn)
	m.checkIns = append(m.checkIns, receivedCheckIn{hasToken: len(checkIn.Proof) == protocol.MACSize, resumed: request.TLS.DidResume})
	if string(checkIn.Proof) != string(m.token[:]) && !checkIn.Key.Verify(checkIn.SignedBytes(m.cluster.ID), checkIn.Proof) {
		writeRefusal(writer, request, protocol.CodeBadToken, 0)
		return
	}
	if request.TLS.CurveID != tls.CurveP256 {
		http.Error(writer, fmt.Sprintf("key exchange is %v, expected P-256", request.TLS.CurveID), http.StatusBadRequest)
		return
	}
	reply := protocol.SessionReply{Token: m.token, TimeMs: mockTimeMs, GrantPosition: m.grantPosition}
	for _, study := range checkIn.Studies {
		outcome := protocol.StudyOutcome{Study: study.Study, Appointment: m.appointment, Code: m.refusalCode}
		if m.refusalCode == "" {
			outcome.Assignment = &protocol.Assignment{Ticket: protocol.MAC{9}, Task: m.task}
			if study.Terms != protocol.TermsPrefix(m.task.TermsHash[:]) {
				outcome.Assignment.Terms = m.terms
			}
		}
		if study.IsDue {
			reply.Outcomes = append(reply.Outcomes, outcome)
		}
	}
	if !m.repeatsRound {
		m.task.CloseTimeMs++
	}
	response := reply.Append(nil)
	writer.Header().Set("Content-Length", strconv.Itoa(len(response)))
	_, _ = writer.Write(response)
}

func (m *mockExchange) handleUpload(writer http.ResponseWriter, request *http.Request) {
	body, _ := io.ReadAll(request.Body)
	m.acceptUpload(writer, request, body)
}

func (m *mockExchange) acceptUpload(writer http.ResponseWriter, request *http.Request, body []byte) bool {
	upload, err := protocol.ParseUpload(body)
	m.runLocked(func() { upload.QueryKind = m.task.QueryKind })
	if err != nil || !upload.Key.Verify(upload.SignedBytes(m.cluster.ID), upload.Signature[:]) {
		writeRefusal(writer, request, protocol.CodeBadSignature, 0)
		return false
	}
	m.runLocked(func() { m.uploads = append(m.uploads, upload) })
	return true
}

func writeRefusal(writer http.ResponseWriter, request *http.Request, code protocol.RefusalCode, retryAfterMs int64) {
	_, _ = io.Copy(io.Discard, request.Body)
	refusal := &protocol.Refusal{Code: code, Message: "refused by the mock", RetryAfterMs: retryAfterMs}
	writer.WriteHeader(refusal.HTTPStatus())
	_ = json.NewEncoder(writer).Encode(refusal)
}

// stallRequest returns once the client has closed the connection.
func stallRequest(request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func generateKey(t testing.TB) *protocol.PrivateKey {
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	return key
}

func newGrantRequest(deviceKey protocol.Signer) client.GrantRequest {
	return client.GrantRequest{Study: mockStudy, Scope: mockScope, ExpiryMs: mockExpiryMs, DeviceKeys: []protocol.PublicKey{deviceKey.PublicKey()}}
}

func recordAttempts(attempts *[]client.Attempt) client.CallOption {
	return client.Observe(func(attempt client.Attempt) { *attempts = append(*attempts, attempt) })
}

func runInBothModes(t *testing.T, run func(t *testing.T, mode client.ConnectionMode)) {
	for _, mode := range []client.ConnectionMode{client.PerDevice, client.Pooled} {
		t.Run(mode.String(), func(t *testing.T) {
			t.Parallel()
			run(t, mode)
		})
	}
}

func requireRefusal(t *testing.T, err error, code protocol.RefusalCode) {
	t.Helper()
	var refusal *protocol.Refusal
	require.ErrorAs(t, err, &refusal)
	require.Equal(t, code, refusal.Code)
}
