package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestNoPartOfARecoveryCodeIsSentAsAnEnrollmentCode(t *testing.T) {
	key, err := protocol.GenerateKey(protocol.P256)
	require.NoError(t, err)
	secret := protocol.RecoveryCode{Key: key}.FormatCode()
	for _, text := range []string{secret, secret[:150], secret[:59], "code: " + secret[:100], secret[:80] + ":" + strings.Repeat("04", 24)} {
		// The client has no servers, so an attempt to send would panic.
		_, err := new(Client).RedeemEnrollmentCode(t.Context(), text, key.PublicKey())
		require.ErrorContains(t, err, "was not sent")
		require.NotContains(t, err.Error(), secret[40:50])
	}
}
