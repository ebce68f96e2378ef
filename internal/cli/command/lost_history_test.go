package command

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
)

func TestDataLossIsNotExplainedAsAMissingMajority(t *testing.T) {
	lossErr := fmt.Errorf("ledger-1: %w", connect.NewWireError(connect.CodeDataLoss, errors.New("segment is lost")))
	err := ExplainUnavailability(&client.UnavailableError{ServerErrors: []error{syscall.ECONNREFUSED, lossErr}})
	require.ErrorContains(t, err, "fedfence backup repair")
	require.NotContains(t, err.Error(), "majority")
}
