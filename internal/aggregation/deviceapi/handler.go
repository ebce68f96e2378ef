package deviceapi

import (
	"context"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Handler decides requests. *aggregator.Aggregator implements it.
type Handler interface {
	CheckIn(ctx context.Context, body []byte) (round.Selection, *protocol.Refusal)
	CheckInV2(ctx context.Context, body []byte) (round.Selection, *protocol.Refusal)
	RefuseExcessCheckIn(body []byte) *protocol.Refusal
	RefuseExcessCheckInV2(body []byte) *protocol.Refusal
	ScreenUpload(prefix []byte, bodySize int) *protocol.Refusal
	ScreenUploadV2(prefix []byte, bodySize int) *protocol.Refusal
	HandleUpload(body []byte) *protocol.Refusal
	HandleUploadV2(body []byte) *protocol.Refusal
	HandleParsedUpload(header *protocol.Upload, payload *retention.Buffer) *protocol.Refusal
}

// route maps a path to methods of Handler. It has either those of a check-in or those of an upload.
type route struct {
	path        string
	maxBodySize int

	checkIn             func(Handler, context.Context, []byte) (round.Selection, *protocol.Refusal)
	refuseExcessCheckIn func(Handler, []byte) *protocol.Refusal

	parseUpload  func([]byte) (protocol.Upload, error)
	screenUpload func(Handler, []byte, int) *protocol.Refusal
	handleUpload func(Handler, []byte) *protocol.Refusal
}

var routes = []route{
	{path: protocol.CheckInPathV2, maxBodySize: maxCheckInSize, checkIn: Handler.CheckInV2, refuseExcessCheckIn: Handler.RefuseExcessCheckInV2},
	{path: protocol.UploadPathV2, maxBodySize: maxUploadSize, parseUpload: protocol.ParseUploadV2, screenUpload: Handler.ScreenUploadV2, handleUpload: Handler.HandleUploadV2},
	{path: protocol.CheckInPath, maxBodySize: maxCheckInSize, checkIn: Handler.CheckIn, refuseExcessCheckIn: Handler.RefuseExcessCheckIn},
	{path: protocol.UploadPath, maxBodySize: maxUploadSize, parseUpload: protocol.ParseUpload, screenUpload: Handler.ScreenUpload, handleUpload: Handler.HandleUpload},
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
