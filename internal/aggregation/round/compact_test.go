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
