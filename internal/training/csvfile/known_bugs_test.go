package csvfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugSmallSumsAfterAWordBelowWordsAreARecord(t *testing.T) {
	cells, err := readCells(t, "day,age,falls\nMon,2,0\nTue,4,1\nWed,3,0\nWoche,9,1")
	require.NoError(t, err, "if the footer is now refused, update small-totals-read-as-record.md")
	require.Equal(t, []string{"Woche", "9"}, cells[len(cells)-1])
}
