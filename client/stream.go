package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// WatchRounds calls handle as each round opens and as it ends, in position
// order and once each, for the studies that the caller may read. It moves to
// another replica when the stream fails, or is silent for three quarters of the
// attempt timeout. It returns when handle returns an error or ctx ends.
func (c *Client) WatchRounds(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Round) error, options ...CallOption) error {
	return c.transport.RetryCall(ctx, transport.Call{Operation: "WatchRounds"}, options, func(attempt *transport.AttemptContext) error {
		stream, err := attempt.Server.Services.WatchRounds(attempt, &fedfencev1.WatchRoundsRequest{AfterPosition: afterPosition})
		if err != nil {
			return err
		}
		err = receiveMessages(attempt, stream, c.options.AttemptTimeout*3/4, func(message *fedfencev1.WatchRoundsResponse) error {
			for _, round := range message.GetRounds() {
				if err := handle(round); err != nil {
					return transport.MarkFinal(err)
				}
			}
			// A replica that lags reports a position below the requested one.
			afterPosition = max(afterPosition, message.GetPosition())
			return nil
		})
		if err == nil {
			return errors.New("replica ended the stream")
		}
		return err
	})
}

// ExportRecords calls handle once for each record after afterPosition, in order,
// through a position at or after every write acknowledged before the call. It
// resumes on another replica after a failure. It requires the auditor role.
func (c *Client) ExportRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.Record) error, options ...CallOption) error {
	return c.ExportLeaves(ctx, afterPosition, func(record *fedfencev1.Record, _ []byte) error { return handle(record) }, options...)
}

// ExportLeaves is like ExportRecords, and also passes each record's bytes in the ledger's Merkle tree.
func (c *Client) ExportLeaves(ctx context.Context, afterPosition uint64, handle func(record *fedfencev1.Record, leaf []byte) error, options ...CallOption) error {
	return c.transport.RetryCall(ctx, transport.Call{Operation: "ExportRecords", ExtraTimeout: slowCallTimeout}, options, func(attempt *transport.AttemptContext) error {
		stream, err := attempt.Server.Services.ExportRecords(attempt, &fedfencev1.ExportRecordsRequest{AfterPosition: afterPosition})
		if err != nil {
			return err
		}
		return receiveMessages(attempt, stream, c.options.AttemptTimeout+slowCallTimeout, func(message *fedfencev1.ExportRecordsResponse) error {
			for _, leaf := range message.GetRecords() {
				record := new(fedfencev1.Record)
				if err := proto.Unmarshal(leaf, record); err != nil {
					return fmt.Errorf("parse record at position %d: %w", afterPosition+1, err)
				}
				if record.GetPosition() != afterPosition+1 {
					return transport.MarkFinal(fmt.Errorf("%s exported position %d, expected %d", attempt.Server.Name, record.GetPosition(), afterPosition+1))
				}
				if err := handle(record, leaf); err != nil {
					return transport.MarkFinal(err)
				}
				afterPosition++
			}
			return nil
		})
	})
}

// receiveMessages returns nil if the server ends the stream without an error.
// The time spent in handle does not count as silence.
func receiveMessages[Message any](attempt *transport.AttemptContext, stream *connect.ServerStreamForClient[Message], silenceTimeout time.Duration, handle func(*Message) error) error {
	defer func() { _ = stream.Close() }()
	for stream.Receive() {
		if err := attempt.RunWithoutTimeout(silenceTimeout, func() error { return handle(stream.Msg()) }); err != nil {
			// Close would otherwise wait for the rest of the stream.
			attempt.ReleaseResources()
			return err
		}
	}
	return stream.Err()
}
