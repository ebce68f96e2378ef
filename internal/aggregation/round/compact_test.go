package round

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestCompactUpdatesAreBoundedAndLeaveNoResidue(t *testing.T) {
	format := tensor.UpdateFormat{ParameterCount: tensor.MinLargeParameterCount}
	f := newFixture(t, t.TempDir(), format.ParameterCount)
	store, err := retention.NewStore(1<<20, t.TempDir())
	require.NoError(t, err)
	defer func() { require.NoError(t, store.Close()) }()
	f.config.Retention = store
	sendCompact := func(mandate uint32, step, factor byte) *protocol.Refusal {
		upload := f.newUpload(mandate, 1, 0)
		upload.Payload = bytes.Repeat(append([]byte{step, 0}, bytes.Repeat([]byte{factor}, 128)...), format.ParameterCount/128)
		header, err := protocol.ParseUpload(f.signUpload(upload, f.keys[mandate]))
		require.NoError(t, err)
		payload := store.NewBuffer()
		defer payload.ReleaseBlocks()
		for part := range slices.Chunk(header.Payload, retention.BlockSize) {
			copy(payload.AppendPart(len(part)), part)
		}
		return f.HandleParsedUpload(&header, payload)
	}
	require.Nil(t, f.sendUpload(f.newUpload(0, 1, 100)))
	require.Nil(t, sendCompact(1, 3, 7))
	requireRefusal(t, protocol.CodeNormExceeded, sendCompact(2, 64, 2))
	require.Nil(t, sendCompact(2, 1, 127))
	f.revokeMandate(2)
	require.Len(t, f.getRound(1).pending, 2)

	response, err := f.CollectShare(&fedfencev1.CollectRequest{StudyId: 1, Round: 1})
	require.NoError(t, err)
	require.Equal(t, slices.Repeat(tensor.Sum{121}, format.ParameterCount).AppendEncoding(nil), response.GetSum())
}

func TestEncodingsNeedTheDeviceAndEveryAggregator(t *testing.T) {
	const parameterCount = 1000
	f := newFixture(t, t.TempDir(), parameterCount)
	var err error
	f.model, err = tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), nil)
	require.NoError(t, err)
	study := f.newStudy(2)
	study.LastRound.Terms.Privacy = &fedfencev1.Privacy{Budget: 10, Charge: 1}
	f.applyNextMessage(&fedfencev1.FollowResponse{Studies: []*fedfencev1.Study{study}})
	key, all := f.keys[0].PublicKey(), protocol.AllEncodings
	token := f.macs.computeToken(key.Fingerprint())
	for _, test := range []struct{ device, peer, expected protocol.Encodings }{{0xff, all, all}, {0, all, 0}, {all, 0, 0}} {
		f.config.View.ConfirmFreshness(&fedfencev1.HeartbeatResponse{
			TimeMs: openTimeMs, ClockConfirmed: true, Aggregators: []*fedfencev1.AggregatorPresence{{Name: "peer", Encodings: uint32(test.peer)}},
		}, f.now, f.now)
		body, refusal := f.CheckInSession(t.Context(), &protocol.SessionCheckIn{
			Key: key, Proof: token[:], StayMs: protocol.AlwaysOn, Encodings: test.device, Studies: []protocol.StudyCheckIn{{Study: 1, IsDue: true}},
		})
		require.Nil(t, refusal)
		reply, err := protocol.ParseSessionReply(slices.Concat(body.Parts...))
		require.NoError(t, err)
		require.Equal(t, test.expected, reply.Outcomes[0].Encodings)
		require.Equal(t, test.expected == 0, bytes.Equal(f.model, reply.Outcomes[0].Assignment.Model))
		require.Equal(t, f.model, tensor.DecodeDownload(reply.Outcomes[0].Assignment.Model))
	}
}

func TestSignatureBindsTheHashFunction(t *testing.T) {
	f := newFixture(t, t.TempDir(), 2)
	for mandate, usesBLAKE3 := range []bool{false, true} {
		upload := f.newUpload(uint32(mandate), 1, 100)
		upload.UsesBLAKE3 = usesBLAKE3
		body := f.signUpload(upload, f.keys[mandate])
		upload.UsesBLAKE3 = !usesBLAKE3
		requireRefusal(t, protocol.CodeBadSignature, f.HandleUpload(upload.Append(nil)))
		require.Nil(t, f.HandleUpload(body))
		body[len(body)-2]++
		requireRefusal(t, protocol.CodeBadSignature, f.HandleUpload(body))
	}
}
