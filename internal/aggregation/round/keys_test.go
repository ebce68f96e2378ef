package round

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRotationKeepsOnlyTheTicketsOfTheOpenRound(t *testing.T) {
	f := newSmallFixture(t)
	upload, device := f.newUpload(0, 1, 1), f.keys[0].PublicKey().Fingerprint()
	token, laterTicket, draw := f.macs.computeToken(device), f.macs.computeTicket(device, 1, 2, 0), f.scheduleKey.Load().ComputeDraw(device, 2)
	f.RotateKeys([32]byte{1}, [32]byte{2})

	require.Nil(t, f.sendUpload(upload))
	require.NotEqual(t, draw, f.scheduleKey.Load().ComputeDraw(device, 2))
	_, refusal := f.sendCheckIn(&protocol.CheckIn{Study: 1, Key: f.keys[0].PublicKey(), Proof: token[:]})
	requireRefusal(t, protocol.CodeBadSignature, refusal)

	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{f.newStudy(2)}})
	upload.Round, upload.Ticket = 2, laterTicket
	requireRefusal(t, protocol.CodeBadTicket, f.sendUpload(upload))
}
