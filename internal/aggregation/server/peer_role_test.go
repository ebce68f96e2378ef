package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestOnlyAggregatorsCollectAndLedgersReadOnlyCounts(t *testing.T) {
	for _, role := range append([]pki.Role{"", pki.RoleLedger, pki.RoleAggregator}, pki.ClientRoles...) {
		require.Equal(t, role == pki.RoleAggregator, isCallPermitted(role, rpc.AggregatorServiceCollectProcedure), role)
		require.Equal(t, role == pki.RoleAggregator || role == pki.RoleLedger, isCallPermitted(role, rpc.AggregatorServiceGetProgressProcedure), role)
	}
}
