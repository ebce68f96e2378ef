package train

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKnownBugEqualityOmitsARowWithAnInitialWithoutAnError(t *testing.T) {
	definition := Definition{Label: "y > 0", Ranges: map[string][]float64{"chol": {100, 500}}}
	values, err := loadColumn(t, definition, "sex,chol,y\nF,400,0\nFemale,200,1\nMale,100,0\n", "chol", "sex = Female")
	const message = "if the row is now read or refused, update equality-omits-other-letter-case.md"
	require.NoError(t, err, message)
	require.Equal(t, []string{"200"}, values, message)
}
