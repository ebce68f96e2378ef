package display

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
)

func TestOnlyACompleteRangeOfColumnsIsAbbreviated(t *testing.T) {
	for columns, expected := range map[string]command.UserText{
		"e0, e1, e2, e3, e4":      "e0 to e4",
		"e1, e2, e3, e4, e5":      "e1 to e5",
		"e0, e1, e2, e3, e5":      "e0, e1, e2, e3, e5",
		"e0, e1, e2, e3, e4, hiv": "e0, e1, e2, e3, e4, hiv",
	} {
		require.Equal(t, expected, formatColumns(strings.Split(columns, ", ")))
	}
}
