package client

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
)

const (
	// maxResponseBytes admits the largest model, 64 MiB, with its envelope.
	maxResponseBytes = 65 << 20
	// slowCallTimeout is added to the attempt timeout of calls that scan a
	// study, verify a batch or store a model on several replicas.
	slowCallTimeout = 4 * time.Second
	// pooledIdleTimeout closes pooled control connections that a burst left behind.
	pooledIdleTimeout = 30 * time.Second
)

// controlServices are the Connect clients of one ledger replica.
type controlServices struct {
	patient    fedfencev1connect.PatientServiceClient
	registrar  fedfencev1connect.RegistrarServiceClient
	enrollment fedfencev1connect.EnrollmentServiceClient
	device     fedfencev1connect.DeviceServiceClient
	progress   fedfencev1connect.ProgressServiceClient
	study      fedfencev1connect.StudyServiceClient
	auditor    fedfencev1connect.AuditorServiceClient
	receipt    fedfencev1connect.ReceiptServiceClient
	operator   fedfencev1connect.OperatorServiceClient
}

func newControlServices(c *Client, address string) *controlServices {
	httpClient, baseURL := controlHTTPClient{c}, "https://"+address
	options := connect.WithClientOptions(connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil))
	return &controlServices{
		patient:    fedfencev1connect.NewPatientServiceClient(httpClient, baseURL, options),
		registrar:  fedfencev1connect.NewRegistrarServiceClient(httpClient, baseURL, options),
		enrollment: fedfencev1connect.NewEnrollmentServiceClient(httpClient, baseURL, options),
		device:     fedfencev1connect.NewDeviceServiceClient(httpClient, baseURL, options),
		progress:   fedfencev1connect.NewProgressServiceClient(httpClient, baseURL, options),
		study:      fedfencev1connect.NewStudyServiceClient(httpClient, baseURL, options),
		auditor:    fedfencev1connect.NewAuditorServiceClient(httpClient, baseURL, options),
		receipt:    fedfencev1connect.NewReceiptServiceClient(httpClient, baseURL, options),
		operator:   fedfencev1connect.NewOperatorServiceClient(httpClient, baseURL, options),
	}
}

// newControlTransport returns the pool of control connections. It uses
// HTTP/1.1, where a timeout closes the connection: a dead one delays only one attempt.
func (c *Client) newControlTransport() *http.Transport {
	config := c.ledgerTLS.Clone()
	config.ClientSessionCache = new(sessionCache)
	// net/http detaches a dial from its request, so dials need their own timeout.
	dialTimeout := c.options.AttemptTimeout + slowCallTimeout
	return &http.Transport{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, dialTimeout)
			defer cancel()
			return c.options.Dial(ctx, network, address)
		},
		TLSClientConfig:     config,
		TLSHandshakeTimeout: dialTimeout,
		DisableCompression:  true,
		MaxConnsPerHost:     c.options.MaxPooledConnections,
		MaxIdleConnsPerHost: c.options.MaxPooledConnections,
		IdleConnTimeout:     pooledIdleTimeout,
	}
}

// controlHTTPClient sends a Connect request in the connection mode of its attempt.
type controlHTTPClient struct{ client *Client }

func (h controlHTTPClient) Do(request *http.Request) (*http.Response, error) {
	attempt := request.Context().Value(attemptContextKey{}).(*attemptContext)
	attempt.extendTimeout(int(max(request.ContentLength, 0)))
	var response *http.Response
	var err error
	if attempt.session == nil {
		response, err = h.client.controlTransport.RoundTrip(request)
	} else {
		response, err = h.sendOnNewConnection(attempt, request)
	}
	if err != nil {
		return nil, err
	}
	response.Body = struct {
		io.Reader
		io.Closer
	}{timeoutExtendingReader{response.Body, attempt}, response.Body}
	return response, nil
}

// sendOnNewConnection uses a connection that ends with the attempt.
func (h controlHTTPClient) sendOnNewConnection(attempt *attemptContext, request *http.Request) (*http.Response, error) {
	conn, err := h.client.dialTLS(attempt, attempt.server.Address, h.client.ledgerTLS, attempt.session)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(attempt, conn.closeSocket)
	request.Close = true
	if err := request.Write(conn); err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(conn), request)
}

// callLedger retries a unary call on the ledger replicas.
func callLedger[Response any](ctx context.Context, c *Client, call call, options []CallOption,
	send func(context.Context, *controlServices) (*Response, error),
) (*Response, error) {
	var response *Response
	call.servers = c.ledgers
	err := c.retryCall(ctx, call, options, func(attempt *attemptContext) (err error) {
		response, err = send(attempt, attempt.server.services)
		return err
	})
	if err != nil {
		return nil, err
	}
	return response, nil
}
