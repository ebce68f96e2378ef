package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// followKeepaliveInterval is that of WatchRecordsResponse.
const followKeepaliveInterval = time.Second

// GetWitness returns the witness of the description that New received, which no statement replaces.
// If that has none, it returns the one of Cluster, which is nil in an exchange without a witness.
func (c *Client) GetWitness() *protocol.Witness { return cmp.Or(c.pinnedWitness, c.Cluster().Witness) }

// WatchRecords calls handle with each message of the record stream after afterPosition. It resumes on another replica
// after a failure, and returns when handle returns an error or ctx ends. It requires the witness role.
func (c *Client) WatchRecords(ctx context.Context, afterPosition uint64, handle func(*fedfencev1.WatchRecordsResponse) error, options ...CallOption) error {
	return c.transport.RetryCall(ctx, transport.Call{Operation: "WatchRecords"}, options, func(attempt *transport.AttemptContext) error {
		stream, err := attempt.Server.Services.WatchRecords(attempt, &fedfencev1.WatchRecordsRequest{AfterPosition: afterPosition})
		if err != nil {
			return err
		}
		return cmp.Or(receiveMessages(attempt, stream, c.options.AttemptTimeout+2*followKeepaliveInterval, func(message *fedfencev1.WatchRecordsResponse) error {
			if err := handle(message); err != nil {
				return transport.MarkFinal(err)
			}
			afterPosition += uint64(len(message.GetRecords()))
			return nil
		}), errors.New("replica ended the stream"))
	})
}

// ReportWitness sends a witness replica's report to the named replica or gateway. It requires the witness role.
func (c *Client) ReportWitness(ctx context.Context, serverName string, report *fedfencev1.ReportWitnessRequest, options ...CallOption) (*fedfencev1.ReportWitnessResponse, error) {
	return callLedger(ctx, c, transport.Call{FirstServer: serverName, Pinned: true}, options, (*transport.Services).ReportWitness, report)
}

// GetWitnessStatus returns what one replica or gateway has received from the witness. It requires the operator role.
func (c *Client) GetWitnessStatus(ctx context.Context, options ...CallOption) (*fedfencev1.GetWitnessStatusResponse, error) {
	return callLedger(ctx, c, transport.Call{}, options, (*transport.Services).GetWitnessStatus, &fedfencev1.GetWitnessStatusRequest{})
}
