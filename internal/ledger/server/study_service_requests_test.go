package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestBudgetConstantsHaveTheirDocumentedEpsilon(t *testing.T) {
	budget, charge, err := privacy.ComputeBudget(4, 35)
	require.NoError(t, err)
	require.Equal(t, protocol.Privacy{Budget: protocol.DefaultPrivacyBudget, Charge: protocol.DefaultPrivacyCharge}, protocol.Privacy{Budget: budget, Charge: charge})
	budget, _, err = privacy.ComputeBudget(privacy.MaxEpsilon, 1)
	require.NoError(t, err)
	require.EqualValues(t, protocol.MaxPrivacyBudget, int64(budget))
}
