package statemachine

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

const reasonCodeCancelled = fedfencev1.RejectionReason_REJECTION_REASON_CODE_CANCELLED

// checkCodeConditions orders the redemption of an enrollment code against its expiry, a new ledger secret and a closure of the account.
func (r rules) checkCodeConditions(c *command) *fedfencev1.Rejection {
	switch conditions := c.CodeConditions; {
	case conditions == nil:
		return nil
	case conditions.SecretGeneration != r.GetLedgerSecretGeneration():
		return newRejection(reasonCodeCancelled, "code was cancelled by a new ledger secret: ask the registrar for a new one")
	case conditions.ClosureCount != r.countClosures(c.patient):
		return RejectCancelledCode(r.store.patients.getPatient(c.patient).getKeyGeneration())
	}
	return CheckCodeExpiry(c.CodeConditions.ExpiryMs, r.TimeMs)
}

// CheckCodeExpiry returns a rejection if an enrollment code with expiryMs has expired at the ledger time timeMs.
func CheckCodeExpiry(expiryMs, timeMs int64) *fedfencev1.Rejection {
	if timeMs < expiryMs {
		return nil
	}
	rejection := newRejection(reasonRequestExpired, "code expired at %d, and ledger time is %d", expiryMs, timeMs)
	rejection.TimeMs = timeMs
	return rejection
}

// RejectCancelledCode returns the rejection of an enrollment code that precedes an event that CountClosures counts.
// keyGeneration is the patient's current one.
func RejectCancelledCode(keyGeneration uint32) *fedfencev1.Rejection {
	if keyGeneration == 0 {
		return newRejection(reasonCodeCancelled, "code was cancelled by a renewal of the invitation: use the latest code")
	}
	return newRejection(reasonCodeCancelled, "code was cancelled by the closure of its account")
}
