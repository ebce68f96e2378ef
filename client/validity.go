package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// writeLifetime is the ledger time for which a grant or a command can apply.
	writeLifetime = 10 * time.Minute
	// validityCacheDuration lets a patient's consecutive grants share one read.
	validityCacheDuration = time.Minute
)

type cachedValidity struct {
	protocol.Validity
	cluster protocol.ClusterID
	// fetchTime has no monotonic reading, which stops while a phone sleeps.
	fetchTime time.Time
}

// FetchValidity returns the GrantRequest.Validity of a grant that is signed now and expires in 10 minutes.
// It is the zero value below cluster version 4.
func (p *Patient) FetchValidity(ctx context.Context, options ...CallOption) (protocol.Validity, error) {
	now := p.client.options.Now().Round(0)
	if cached := p.validity.Load(); cached != nil && cached.cluster == p.client.Cluster().ID && now.Sub(cached.fetchTime).Abs() < validityCacheDuration {
		return cached.Validity, nil
	}
	response, err := sendAuditRequest(p, func(signed *fedfencev1.SignedPayload) (*fedfencev1.GetKeyPositionResponse, error) {
		return callLedger(ctx, p.client, p.newCall("GetKeyPosition"), options, (*transport.Services).GetKeyPosition, &fedfencev1.GetKeyPositionRequest{SignedRequest: signed})
	})
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		// Only a replica below cluster version 4 lacks the call.
		return protocol.Validity{}, nil
	}
	validity := NewValidity(response.GetCluster(), response.GetKeyPosition())
	if validity.IsSet() {
		p.validity.Store(&cachedValidity{validity, p.client.Cluster().ID, now})
	}
	return validity, err
}

// NewValidity is FetchValidity for a program that has read info, and knows the position of its key's enrollment.
func NewValidity(info *fedfencev1.ClusterInfo, keyPosition uint64) protocol.Validity {
	if info.GetClusterVersion() < protocol.ValidityClusterVersion {
		return protocol.Validity{}
	}
	return protocol.Validity{KeyPosition: keyPosition, ClusterVersion: info.GetClusterVersion(), ExpiryMs: info.GetTimeMs() + writeLifetime.Milliseconds()}
}

// sendUntilUnexpired calls send again, with a later expiry, if the ledger finds validity expired, which is final.
// A read can return the time of an idle ledger's last entry, and a call can outlast the writeLifetime.
func sendUntilUnexpired[Response any](validity protocol.Validity, send func(protocol.Validity) (*Response, error)) (*Response, error) {
	for {
		response, err := send(validity)
		timeMs := GetRejection(err).GetTimeMs()
		if !IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED) || timeMs < validity.ExpiryMs || !validity.IsSet() {
			return response, err
		}
		validity.ExpiryMs = timeMs + writeLifetime.Milliseconds()
	}
}

type commandRequest interface {
	proto.Message
	GetValidity() *fedfencev1.Validity
}

// callCommand is callLedger that gives request a validity, unless it has one.
func callCommand[Request commandRequest, Response any](ctx context.Context, c *Client, call transport.Call, options []CallOption,
	send func(*transport.Services, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	if request.GetValidity() != nil {
		return callLedger(ctx, c, call, options, send, request)
	}
	info, err := c.GetClusterInfo(ctx, options...)
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		// Only a replica of cluster version 1 lacks the call.
		info = &fedfencev1.ClusterInfo{ClusterVersion: 1}
	} else if err != nil {
		return nil, err
	}
	return sendWithValidity(info, request, func(copied Request) (*Response, error) { return callLedger(ctx, c, call, options, send, copied) })
}

// sendWithValidity passes send a copy of request with a validity that begins at info.
func sendWithValidity[Request commandRequest, Response any](info *fedfencev1.ClusterInfo, request Request, send func(Request) (*Response, error)) (*Response, error) {
	initial := protocol.Validity{ClusterVersion: info.GetClusterVersion(), ExpiryMs: info.GetTimeMs() + writeLifetime.Milliseconds()}
	return sendUntilUnexpired(initial, func(validity protocol.Validity) (*Response, error) {
		copied, field := proto.CloneOf(request), &fedfencev1.Validity{ClusterVersion: validity.ClusterVersion, ExpiryMs: validity.ExpiryMs}
		message := copied.ProtoReflect()
		message.Set(message.Descriptor().Fields().ByName("validity"), protoreflect.ValueOfMessage(field.ProtoReflect()))
		return send(copied)
	})
}

// belongsToExchange reports whether id is that of the current cluster, or of one that it replaces.
func (c *Client) belongsToExchange(id protocol.ClusterID) bool {
	cluster := c.Cluster()
	return id == cluster.ID || slices.Contains(cluster.PreviousIDs, id)
}

// callCurrentCluster repeats signAndSend, which must be idempotent, if the client learns of a successor cluster meanwhile.
func callCurrentCluster[Response any](c *Client, signAndSend func() (*Response, error)) (*Response, error) {
	for {
		cluster := c.Cluster().ID
		if response, err := signAndSend(); c.Cluster().ID == cluster {
			return response, err
		}
	}
}
