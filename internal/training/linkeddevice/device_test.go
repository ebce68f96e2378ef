package linkeddevice

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
)

func TestUploadOfZerosIsReportedAsAnUpdate(t *testing.T) {
	outcome := client.Outcome{Study: 1, Round: 2, Uploaded: true}
	require.Equal(t, "study 1: round 2: uploaded zeros: no rows", FormatOutcome(outcome, errors.New("uploaded zeros: no rows")))
}
