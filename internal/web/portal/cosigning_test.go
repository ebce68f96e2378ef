package portal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRelayNeverRepeatsTheLedgersClaimOfCosigning(t *testing.T) {
	require.JSONEq(t, `{"receipt": "text", "cosigned": null}`, string(addCosigning(nil, []byte(`{"position": "1"}`), []byte(`{"receipt": "text", "cosigned": true}`))))
}
