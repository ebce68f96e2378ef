package train

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOneAnswerBesideAnotherWordDoesNotContradictAThirdValue(t *testing.T) {
	require.False(t, contradictsValue([]string{"no", "former"}, "current"))
	require.False(t, contradictsValue([]string{"no", "former"}, "yes"))
	require.True(t, contradictsValue([]string{"no", "yes"}, "current"))
	require.True(t, contradictsValue([]string{"N", "Y"}, "true"))
	require.True(t, contradictsValue([]string{"Alive", "Dead"}, "true"))
}
