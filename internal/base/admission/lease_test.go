package admission

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestOldestTransfersKeepHalfOfTheBudgetBeyondTheirLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget(4)
		var isAborted [12]bool
		for index := range isAborted {
			lease := new(Lease)
			reservation := budget.NewReservation(lease, 1)
			require.NoError(t, reservation.Grow(t.Context(), 1))
			lease.BeginTransfer(func() {
				isAborted[index] = true
				reservation.Release()
			})
		}
		require.Equal(t, []bool{false, false}, isAborted[:2])
	})
}
