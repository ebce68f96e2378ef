package simulation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

// The tests of package schedule model quota and the exchange of bookings. This one runs the production code for both.
func TestEveryCohortFillsInTheFirstHalfOfItsRound(t *testing.T) {
	for i, cohortSize := range []int{20, 60, 150, 20, 60, 150} {
		omitsProofs := i >= 3
		t.Run(fmt.Sprintf("%d/omitsProofs=%v", cohortSize, omitsProofs), func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 200, cohortSize: cohortSize, followsAppointments: true, omitsProofs: omitsProofs})
			for range 12 {
				number := e.getRoundNumber() + 1
				e.waitUntil("the next round opens", func() bool { return e.getRoundNumber() == number })
				e.RunFor(roundDuration / 2)
				selectedCount := 0
				for _, p := range e.patients {
					if p.selectedRounds[1] == number {
						selectedCount++
					}
				}
				require.GreaterOrEqual(t, 100*selectedCount, 99*cohortSize, "round %d", number)
			}
		})
	}
}
