package command

import (
	"errors"
	"fmt"
	"strings"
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

func TestMajorityHintIsOmittedIfAReplicaReportsAnotherCause(t *testing.T) {
	for message, expectsHint := range map[string]bool{
		"replica cannot reach the object store":                                              false,
		"this credential has 10000 rejected commands, so the command waits until this cause": false,
		"the caller has used up its storage quota, which refills with time":                  false,
		"no ledger majority answered before the timeout":                                     true,
		"replica has no leader":                                                              true,
		"replica is recovering":                                                              true,
		"replica is shutting down":                                                           true,
	} {
		serverErr := fmt.Errorf("ledger-1: %w", connect.NewWireError(connect.CodeUnavailable, errors.New(message)))
		err := ExplainUnavailability(&client.UnavailableError{ServerErrors: []error{syscall.ETIMEDOUT, serverErr}})
		require.ErrorContains(t, err, message)
		require.Equal(t, expectsHint, strings.Contains(err.Error(), "must be running"), message)
	}
}

func TestOneStoppedReplicaIsNotExplainedAsAStoppedCluster(t *testing.T) {
	for isPinned, expected := range map[bool]string{true: "This command needs that replica", false: "The cluster is not running"} {
		require.ErrorContains(t, ExplainUnavailability(&client.UnavailableError{ServerErrors: []error{syscall.ECONNREFUSED}, IsPinned: isPinned}), expected)
	}
}
