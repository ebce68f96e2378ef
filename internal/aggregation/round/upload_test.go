package round

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newScaledFixture is in round 2 of a study whose largest scale exponent is 4.
func newScaledFixture(t *testing.T, privacy *fedfencev1.Privacy) *fixture {
	f := newSmallFixture(t)
	study := proto.CloneOf(f.config.View.GetStudy(1))
	study.LastRound.Number, study.Config.MaxScaleExponent, study.LastRound.Terms.Privacy = 2, 4, privacy
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	return f
}

// newTicketedUpload returns an upload for round 2 whose values all equal value.
func (f *fixture) newTicketedUpload(mandate, weight uint32, value int16) *protocol.Upload {
	key := f.keys[mandate].PublicKey()
	upload := &protocol.Upload{
		Study: 1, Round: 2, ParentModelHash: modelHash, TermsVersion: 1, Mandate: mandate, Weight: weight,
		Key: key, Ticket: f.macs.computeTicket(key.Fingerprint(), 1, 2, mandate, openTimeMs),
	}
	for range f.parameterCount {
		upload.Payload = append(upload.Payload, byte(value), byte(value>>8))
	}
	return upload
}

func (f *fixture) sendScaledUpload(mandate, weight uint32, value int16, scaleExponent uint8) *protocol.Refusal {
	upload := f.newTicketedUpload(mandate, weight, value)
	upload.ScaleExponent = scaleExponent
	return f.HandleUpload(f.signUpload(upload, f.keys[mandate]))
}

func TestUploadsOfAnyScaleShareOneSum(t *testing.T) {
	f := newScaledFixture(t, nil)
	require.Nil(t, f.sendUpload(f.newTicketedUpload(0, 2, 1)))
	require.Nil(t, f.sendScaledUpload(1, 3, -5, 4))
	require.Nil(t, f.sendScaledUpload(2, 7, tensor.MaxQuantized, 1))
	requireRefusal(t, protocol.CodeNormExceeded, f.sendScaledUpload(3, 1, tensor.MaxQuantized, 0))
	requireRefusal(t, protocol.CodeMalformed, f.sendScaledUpload(3, 1, 1, 5))
	requireRefusal(t, protocol.CodeConflictingUpdate, f.sendScaledUpload(1, 3, -5, 3))
	f.revokeMandate(2)

	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 2})
	require.NoError(t, err)
	const expected = 2*1*16 + 3*-5
	require.Equal(t, tensor.Sum{expected, expected, expected, expected}.AppendEncoding(nil), response.GetSum())
	require.EqualValues(t, 4, response.GetScaleExponent())
}

func TestPrivateRoundBoundsEachUpdateByTheSensitivity(t *testing.T) {
	f := newScaledFixture(t, &fedfencev1.Privacy{Budget: 10, Charge: 1})
	requireRefusal(t, protocol.CodeBadWeight, f.sendScaledUpload(0, 2, 1, 0))
	requireRefusal(t, protocol.CodeMalformed, f.sendScaledUpload(0, 1, 1, 1))
	requireRefusal(t, protocol.CodeNormExceeded, f.sendScaledUpload(0, 1, 16384, 0))
	require.Nil(t, f.sendScaledUpload(0, 1, 16383, 0))
}
