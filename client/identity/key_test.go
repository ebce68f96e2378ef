package identity_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client/identity"
)

func FuzzUnmarshalKey(f *testing.F) {
	f.Add("ed25519:" + strings.Repeat("01", 32))
	f.Add("p256:" + strings.Repeat("01", 32))
	f.Add("p256:" + strings.Repeat("00", 32))
	f.Fuzz(func(t *testing.T, text string) {
		var key identity.Key
		if key.UnmarshalText([]byte(text)) != nil {
			return
		}
		encoded, err := key.MarshalText()
		require.NoError(t, err)
		require.Equal(t, strings.ToLower(text), string(encoded))
	})
}
