package aggregator

import (
	"context"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// CheckInV2 is CheckIn for a body of protocol.CheckInPathV2.
func (*Aggregator) CheckInV2(context.Context, []byte) (Selection, *protocol.Refusal) {
	return Selection{}, newRefusal(protocol.CodeMalformed, "expected POST %s or POST %s", protocol.CheckInPath, protocol.UploadPath)
}

// RefuseExcessCheckInV2 is RefuseExcessCheckIn for a body of protocol.CheckInPathV2.
func (*Aggregator) RefuseExcessCheckInV2([]byte) *protocol.Refusal { return RefuseOverload() }
