package aggregator

import "github.com/vuong-health-commons/fedfence/protocol"

// ScreenUploadV2 is ScreenUpload for a body of protocol.UploadPathV2.
func (*Aggregator) ScreenUploadV2([]byte, int) *protocol.Refusal {
	return newRefusal(protocol.CodeMalformed, "expected POST %s or POST %s", protocol.CheckInPath, protocol.UploadPath)
}

// HandleUploadV2 is HandleUpload for a body of protocol.UploadPathV2.
func (a *Aggregator) HandleUploadV2(body []byte) *protocol.Refusal {
	return a.ScreenUploadV2(body, len(body))
}
