package client

import (
	"context"
	"io"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// ExportSnapshot downloads a segment, or the live state if segmentHash is empty. Each attempt
// calls store, whose download function writes the whole file. It requires the auditor role.
func (c *Client) ExportSnapshot(ctx context.Context, segmentHash []byte, store func(download func(io.Writer) error) error, options ...CallOption) error {
	// The replica first flushes and verifies its state, or fetches the segment.
	const silenceTimeout = 2 * time.Minute
	return c.transport.RetryCall(ctx, transport.Call{Operation: "ExportSnapshot", ExtraTimeout: silenceTimeout}, options, func(attempt *transport.AttemptContext) error {
		var downloadErr error
		err := store(func(file io.Writer) error {
			stream, err := attempt.Server.Services.ExportSnapshot(attempt, &fedfencev1.ExportSnapshotRequest{SegmentHash: segmentHash})
			if downloadErr = err; err == nil {
				downloadErr = receiveMessages(attempt, stream, silenceTimeout, func(message *fedfencev1.ExportSnapshotResponse) error {
					if _, err := file.Write(message.GetData()); err != nil {
						return transport.MarkFinal(err)
					}
					return nil
				})
			}
			return downloadErr
		})
		if downloadErr == nil && err != nil {
			return transport.MarkFinal(err)
		}
		return downloadErr
	})
}
