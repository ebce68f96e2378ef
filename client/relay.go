package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// RelayJSON sends a unary Connect request in JSON to the ledger replicas, with
// the usual retries, and returns the first final response, whether a success or
// an error. procedure has the form "/fedfence.v1.PatientService/Write". The
// request carries the Client's credential, if it has one.
func (c *Client) RelayJSON(ctx context.Context, procedure string, body []byte) (statusCode int, responseBody []byte, err error) {
	return c.relayJSON(ctx, procedure, body, nil)
}

// relayJSON sends every attempt to onlyServer, unless that is nil.
func (c *Client) relayJSON(ctx context.Context, procedure string, body []byte, onlyServer *transport.Server) (statusCode int, responseBody []byte, err error) {
	type finalResponse struct {
		statusCode int
		body       []byte
	}
	// The attempts of a consent write overlap.
	var result atomic.Pointer[finalResponse]
	isConsentWrite := procedure == fedfencev1connect.PatientServiceWriteProcedure
	// A pooled connection carries the revocations of many patients, whichever write opens it.
	call := transport.Call{Operation: procedure, IsConsentWrite: isConsentWrite, IsRevocation: isConsentWrite, OnlyServer: onlyServer}
	err = c.transport.RetryCall(ctx, call, nil, func(attempt *transport.AttemptContext) error {
		request, err := http.NewRequestWithContext(attempt, http.MethodPost, "https://"+attempt.Server.Address+procedure, bytes.NewReader(body))
		if err != nil {
			return transport.MarkFinal(err)
		}
		request.Header.Set("Content-Type", "application/json")
		request.Header.Set(protocol.TermsFormatHeader, "2")
		response, err := c.transport.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		received, err := io.ReadAll(io.LimitReader(response.Body, transport.MaxResponseBytes))
		switch final := (&finalResponse{response.StatusCode, received}); {
		case err != nil:
			return err
		case response.StatusCode >= http.StatusInternalServerError:
			return connect.NewWireError(connect.CodeUnavailable, fmt.Errorf("status is %s", response.Status))
		case response.StatusCode == http.StatusOK:
			result.Store(final) // A receipt proves the commit, whatever another replica answered.
		default:
			result.CompareAndSwap(nil, final)
		}
		return nil
	})
	if err != nil {
		return 0, nil, err
	}
	return result.Load().statusCode, result.Load().body, nil
}
