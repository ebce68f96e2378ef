package transport

import (
	"errors"
	"io"
	"net/http"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// MaxResponseBytes admits the largest model, 64 MiB, with its envelope, after the other tasks of a session's reply.
	MaxResponseBytes = protocol.FullReplySize + 65<<20
)

// Services are the Connect clients of one ledger replica.
type Services struct {
	fedfencev1connect.PatientServiceClient
	fedfencev1connect.RegistrarServiceClient
	fedfencev1connect.EnrollmentServiceClient
	fedfencev1connect.DeviceServiceClient
	fedfencev1connect.ProgressServiceClient
	fedfencev1connect.StudyServiceClient
	fedfencev1connect.AuditorServiceClient
	fedfencev1connect.ReceiptServiceClient
	fedfencev1connect.OperatorServiceClient
	fedfencev1connect.SecurityServiceClient
	fedfencev1connect.HistoryServiceClient
	fedfencev1connect.ArchiveServiceClient
	fedfencev1connect.WitnessServiceClient
}

func newControlServices(httpClient *Transport, address string) *Services {
	baseURL := "https://" + address
	options := connect.WithClientOptions(connect.WithReadMaxBytes(MaxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
	return &Services{
		fedfencev1connect.NewPatientServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewRegistrarServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewEnrollmentServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewDeviceServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewProgressServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewStudyServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewAuditorServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewReceiptServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewOperatorServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewSecurityServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewHistoryServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewArchiveServiceClient(httpClient, baseURL, options),
		fedfencev1connect.NewWitnessServiceClient(httpClient, baseURL, options),
	}
}

// Do sends a Connect request in the connection mode of its attempt. It uses
// HTTP/1.1, where a timeout closes the connection: a dead one delays only one attempt.
func (t *Transport) Do(request *http.Request) (*http.Response, error) {
	attempt := request.Context().Value(attemptContextKey{}).(*AttemptContext)
	pool := &attempt.Server.Pool
	if !attempt.Link.IsPooled {
		pool, request.Close = new(ConnectionPool), true
	}
	request.Header.Set(protocol.ServerListHeader, t.Directory.current.Load().tag)
	if attempt.limits.waitsForMajority {
		request.Header.Set(protocol.WaitHeader, "1")
	}
	message := requestBuffers.Get()
	defer requestBuffers.Put(message)
	if err := request.Write(message); err != nil {
		return nil, err
	}
	stream, err := t.sendRequest(attempt, pool, func(conn *connection) error {
		_, _ = conn.Write(message.B)
		return nil
	})
	if err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(stream.Reader, request)
	if err != nil {
		return nil, err
	}
	t.Directory.readServerList(attempt, response.Header.Get(protocol.ServerListHeader))
	response.Body = &responseBody{body: response.Body, stream: stream, keepAlive: !request.Close && !response.Close}
	return response, nil
}

// responseBody releases its stream at the end of the body, or when it is closed before that.
type responseBody struct {
	body      io.Reader
	stream    *responseStream
	keepAlive bool
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	if b.stream == nil {
		return 0, io.EOF
	}
	count, err := b.body.Read(buffer)
	if errors.Is(err, io.EOF) {
		b.stream.releaseConnection(b.keepAlive)
		b.stream = nil
	}
	return count, err
}

func (b *responseBody) Close() error {
	if b.stream != nil {
		b.stream.releaseConnection(false)
		b.stream = nil
	}
	return nil
}
