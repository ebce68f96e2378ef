package operator

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestMissingHistoryNamesTheDiskReserve(t *testing.T) {
	status := &fedfencev1.ReplicaStatus{MissingModelCount: 150, ModelsMissing: true}
	require.Contains(t, describeMissingHistory(status), "copying 150 models")
	status.DiskReserved = true
	require.Contains(t, describeMissingHistory(status), "add disk space to copy 150 models")
}
