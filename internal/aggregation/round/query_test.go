package round

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestUpdateFromTrainingIsRefusedInTheRoundOfAQuery(t *testing.T) {
	f := newSmallFixture(t)
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.LastRound.Number, study.LastRound.Terms.Privacy = 2, &fedfencev1.Privacy{Budget: 1, Charge: 1}
	study.LastRound.Query = &fedfencev1.Query{Kind: "statistics/1", ValueCount: uint32(f.parameterCount)}
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	upload := f.newTicketedUpload(0, 1, 1)
	requireRefusal(t, protocol.CodeBadSignature, f.sendUpload(upload))
	requireRefusal(t, protocol.CodeBadSignature, f.sendScaledUpload(0, 1, 1, 0))
	upload.QueryKind = "statistics/1"
	require.Nil(t, f.HandleUpload(f.signUpload(upload, f.keys[0])))
}
