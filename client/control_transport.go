package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// maxResponseBytes admits the largest model, 64 MiB, with its envelope.
	maxResponseBytes = 65 << 20
	// slowCallTimeout is added to the attempt timeout of calls that scan a
	// study, verify a batch or store a model on several replicas.
	slowCallTimeout = 4 * time.Second
)

// controlServices are the Connect clients of one ledger replica.
type controlServices struct {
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
}

func newControlServices(c *Client, address string) *controlServices {
	httpClient, baseURL := controlHTTPClient{c}, "https://"+address
	options := connect.WithClientOptions(connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
	return &controlServices{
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
	}
}

// controlHTTPClient sends a Connect request in the connection mode of its attempt. It uses
// HTTP/1.1, where a timeout closes the connection: a dead one delays only one attempt.
type controlHTTPClient struct{ client *Client }

func (h controlHTTPClient) Do(request *http.Request) (*http.Response, error) {
	attempt := request.Context().Value(attemptContextKey{}).(*attemptContext)
	pool := &attempt.server.pool
	if !attempt.link.isPooled {
		pool, request.Close = new(connectionPool), true
	}
	request.Header.Set(protocol.ServerListHeader, h.client.directory.current.Load().tag)
	if attempt.limits.waitsForMajority {
		request.Header.Set(protocol.WaitHeader, "1")
	}
	message := requestBuffers.Get()
	defer requestBuffers.Put(message)
	if err := request.Write(message); err != nil {
		return nil, err
	}
	stream, err := h.client.sendRequest(attempt, pool, message.B)
	if err != nil {
		return nil, err
	}
	response, err := http.ReadResponse(stream.Reader, request)
	if err != nil {
		return nil, err
	}
	h.client.directory.learnServers(attempt.server, response.Header.Get(protocol.ServerListHeader))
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

// callLedger retries a unary call on the ledger replicas. By default, the request's type names the operation.
func callLedger[Request proto.Message, Response any](ctx context.Context, c *Client, call call, options []CallOption,
	send func(*controlServices, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	call.operation = cmp.Or(call.operation, strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request"))
	// The attempts of a consent write overlap.
	var result atomic.Pointer[Response]
	err := c.retryCall(ctx, call, options, func(attempt *attemptContext) error {
		response, err := send(attempt.server.services, attempt, request)
		if err == nil {
			result.Store(response)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return result.Load(), nil
}
