package client

import (
	"context"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// A batch has at most maxBatchLength elements, and stays below the server's limit of 4 MiB.
const (
	maxBatchLength = 1000
	maxBatchBytes  = 3 << 20
)

// WriteBatch commits signed grants and revocations of any patients in order,
// and returns one outcome for each. It splits a long list into several
// requests. With an error it returns the outcomes of the requests that completed.
func (c *Client) WriteBatch(ctx context.Context, writes []*fedfencev1.SignedPayload, options ...CallOption) ([]*fedfencev1.WriteOutcome, error) {
	largestSize := 1
	for _, write := range writes {
		largestSize = max(largestSize, len(write.GetPayload())+len(write.GetSignature()))
	}
	return sendBatches(writes, min(maxBatchLength, 1+maxBatchBytes/largestSize), func(batch []*fedfencev1.SignedPayload) ([]*fedfencev1.WriteOutcome, error) {
		response, err := callLedger(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout, IsConsentWrite: true}, options, (*transport.Services).WriteBatch, &fedfencev1.WriteBatchRequest{Writes: batch})
		return response.GetOutcomes(), err
	})
}

// EnrollPatients is like WriteBatch for enrollments. It requires the registrar role.
func (c *Client) EnrollPatients(ctx context.Context, enrollments []*fedfencev1.Enroll, options ...CallOption) ([]*fedfencev1.WriteOutcome, error) {
	return sendBatches(enrollments, maxBatchLength, func(batch []*fedfencev1.Enroll) ([]*fedfencev1.WriteOutcome, error) {
		response, err := callLedger(ctx, c, transport.Call{ExtraTimeout: slowCallTimeout}, options, (*transport.Services).EnrollPatients, &fedfencev1.EnrollPatientsRequest{Enrollments: batch})
		return response.GetOutcomes(), err
	})
}

func sendBatches[T any](elements []T, batchLength int, send func([]T) ([]*fedfencev1.WriteOutcome, error)) ([]*fedfencev1.WriteOutcome, error) {
	outcomes := make([]*fedfencev1.WriteOutcome, 0, len(elements))
	for batch := range slices.Chunk(elements, batchLength) {
		batchOutcomes, err := send(batch)
		if err != nil {
			return outcomes, err
		}
		if len(batchOutcomes) != len(batch) {
			return outcomes, fmt.Errorf("ledger returned %d outcomes for a batch of %d", len(batchOutcomes), len(batch))
		}
		outcomes = append(outcomes, batchOutcomes...)
	}
	return outcomes, nil
}
