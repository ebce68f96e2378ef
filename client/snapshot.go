package client

import (
	"context"
	"io"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// ExportSnapshot downloads a segment, or the live state if segmentHash is empty. Each attempt
// calls store, whose download function writes the whole file. It requires the auditor role.
func (c *Client) ExportSnapshot(ctx context.Context, segmentHash []byte, store func(download func(io.Writer) error) error, options ...CallOption) error {
	// The replica first flushes and verifies its state, or fetches the segment.
	const silenceTimeout = 2 * time.Minute
	return c.retryCall(ctx, call{operation: "ExportSnapshot", extraTimeout: silenceTimeout}, options, func(attempt *attemptContext) error {
		var downloadErr error
		err := store(func(file io.Writer) error {
			stream, err := attempt.server.services.ExportSnapshot(attempt, &fedfencev1.ExportSnapshotRequest{SegmentHash: segmentHash})
			if downloadErr = err; err == nil {
				downloadErr = receiveMessages(attempt, stream, silenceTimeout, func(message *fedfencev1.ExportSnapshotResponse) error {
					if _, err := file.Write(message.GetData()); err != nil {
						return finalError{err}
					}
					return nil
				})
			}
			return downloadErr
		})
		if downloadErr == nil && err != nil {
			return finalError{err}
		}
		return downloadErr
	})
}
