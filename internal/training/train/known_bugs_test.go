package train

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugEqualityOmitsARowInAnotherLetterCaseWithoutAnError(t *testing.T) {
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"chol": {100, 500}}}
	values, err := loadColumn(t, definition, "diabetic,chol,y\nYes,400,0\nyes,200,1\nno,100,0\n", "chol", "diabetic = yes")
	const message = "if the row is now read or refused, update equality-omits-other-letter-case.md"
	require.NoError(t, err, message)
	require.Equal(t, []string{"200"}, values, message)
}
