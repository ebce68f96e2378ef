package linkeddevice

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestUploadOfZerosIsReportedAsAnUpdate(t *testing.T) {
	outcome := client.Outcome{Study: 1, Round: 2, Uploaded: true}
	require.Equal(t, "study 1: round 2: uploaded zeros: no rows", FormatOutcome(outcome, errors.New("uploaded zeros: no rows")))
}

func TestModelThatIsNotBuiltInIsRefusedBeforeTheCharge(t *testing.T) {
	model, err := os.ReadFile("../../../examples/device/initial.safetensors")
	require.NoError(t, err)
	participant, err := NewParticipant(Config{Patient: new(client.LinkedPatient)})
	require.NoError(t, err)
	require.NotNil(t, participant.CheckRound)
	require.ErrorIs(t, participant.CheckRound(&client.Selection{Assignment: &protocol.Assignment{Task: protocol.Task{Model: model}}}), train.ErrNoSpec)
}
