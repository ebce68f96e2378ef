package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
)

// RelayJSON sends a unary Connect request in JSON to the ledger replicas, with
// the usual retries, and returns the first final response, whether a success or
// an error. procedure has the form "/fedfence.v1.PatientService/Write". The
// request carries the Client's credential, if it has one.
func (c *Client) RelayJSON(ctx context.Context, procedure string, body []byte) (statusCode int, responseBody []byte, err error) {
	err = c.retryCall(ctx, call{operation: procedure}, nil, func(attempt *attemptContext) error {
		request, err := http.NewRequestWithContext(attempt, http.MethodPost, "https://"+attempt.server.Address+procedure, bytes.NewReader(body))
		if err != nil {
			return finalError{err}
		}
		request.Header.Set("Content-Type", "application/json")
		response, err := controlHTTPClient{c}.Do(request)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if statusCode = response.StatusCode; statusCode >= http.StatusInternalServerError {
			return fmt.Errorf("status is %s", response.Status)
		}
		responseBody, err = io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
		return err
	})
	return statusCode, responseBody, err
}
