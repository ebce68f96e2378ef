package deviceapi

import (
	"context"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Handler decides requests. *round.Aggregator implements it.
type Handler interface {
	CheckInSession(ctx context.Context, request *protocol.SessionCheckIn) (round.Reply, *protocol.Refusal)
	ScreenUpload(prefix []byte, bodySize int) *protocol.Refusal
	HandleParsedUpload(header *protocol.Upload, payload *retention.Buffer) *protocol.Refusal
	VerifySignature(message protocol.SignedMessage) bool
	IsKnownDevice(device protocol.ID) bool
}

// route maps a path to the method that reads and decides its request body.
type route struct {
	path        string
	maxBodySize int
	receiveBody func(*session, *requestBuffers) (round.Reply, *protocol.Refusal)
}

var routes = []route{
	{protocol.SessionPath, maxRequestSize, (*session).receiveSessionCheckIn},
	{protocol.UploadPath, maxUploadSize, func(s *session, buffers *requestBuffers) (round.Reply, *protocol.Refusal) {
		return round.Reply{}, s.receiveUpload(buffers)
	}},
}

// findRoute returns nil for an unknown path.
func findRoute(path []byte) *route {
	for i := range routes {
		if routes[i].path == string(path) {
			return &routes[i]
		}
	}
	return nil
}
