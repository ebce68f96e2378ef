package aggregatornode

import (
	"github.com/vuong-health-commons/fedfence/internal/deviceapi"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type batchVerifier struct{ deviceapi.BatchVerifier }

func (v *batchVerifier) verifyMessage(message protocol.SignedMessage) bool {
	return v.VerifySignature(message)
}
