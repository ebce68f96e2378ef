package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestStandbyTokenIsFoundOnlyInACompleteName(t *testing.T) {
	require.Equal(t, []byte{0xab, 0xcd}, FindStandbyToken([]byte("\x08http/1.1\x0cstandby/abcdef")))
	for _, clientHello := range []string{"", "\x08http/1.1", "standby/abcd", "\x0cstandby/ab", "\x03standby/abcd", "\x0cstandby/abxy"} {
		require.Nil(t, FindStandbyToken([]byte(clientHello)), "%q", clientHello)
	}
}
