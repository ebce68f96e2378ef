package study

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClassNameMayNotBeTheIndexOfAnotherClass(t *testing.T) {
	for _, classes := range []string{"1,2,3", "1,2", "1,0", "1.0,2.0", "low,0"} {
		require.ErrorContains(t, checkClassNames(strings.Split(classes, ",")), "ambiguous", classes)
	}
	for _, classes := range []string{"0,1,2", "mild,severe", "10,20", "0.5,1.5"} {
		require.NoError(t, checkClassNames(strings.Split(classes, ",")), classes)
	}
}
