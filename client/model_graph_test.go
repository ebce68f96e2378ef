package client

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestRoundNeedsTheGraphThatTheTermsApprove(t *testing.T) {
	checkRound := func(terms *protocol.Terms, graph string) error {
		model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{1}}}, []float32{1}, map[string]string{protocol.ModelGraphKey: graph})
		require.NoError(t, err)
		return (&turn[int]{Participant: new(Participant[int])}).checkCapabilities(&Selection{Assignment: &protocol.Assignment{Task: protocol.Task{Model: model}}}, terms)
	}
	approving := &protocol.Terms{ModelGraph: protocol.ModelGraph{Hash: sha256.Sum256([]byte("approved"))}}
	require.NoError(t, checkRound(approving, "approved"))
	require.ErrorContains(t, checkRound(approving, "other"), "but the terms approve")
	require.ErrorContains(t, checkRound(new(protocol.Terms), "approved"), "the terms approve none")
}
