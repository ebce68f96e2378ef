package csvfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugSmallSumsAfterAnEmptyFirstCellAreARecord(t *testing.T) {
	cells, err := readCells(t, "day,age,falls\n01,2,0\n02,4,1\n03,3,0\n,9,1")
	require.NoError(t, err, "if the footer is now refused, update small-totals-read-as-record.md")
	require.Equal(t, []string{"", "9"}, cells[len(cells)-1])
}
