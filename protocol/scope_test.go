package protocol

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestIsIdentifierEqualsItsRegularExpression(t *testing.T) {
	pattern := regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_.:-]{0,63}$`)
	values := []string{"", strings.Repeat("a", 64), strings.Repeat("a", 65), "é", "aé"}
	for code := range 256 {
		character := string([]byte{byte(code)})
		values = append(values, character, "a"+character, character+"a", "a"+character+"a")
	}
	for _, value := range values {
		require.Equal(t, pattern.MatchString(value), isIdentifier(value), "%q", value)
	}
}
