// Package consent defines when a mandate covers a round, and indexes a study's
// mandates for that question. The ledger, the aggregators and the device
// library all decide with this one rule. The package performs no I/O and reads no clock.
package consent

import (
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// MaxClockOffsetMs bounds the difference between ledger time and true time.
// A mandate counts as expired this much early, so that it never outlives its expiry.
const MaxClockOffsetMs = 250

// MaxHoldTimeoutMs is the longest that the leader delays a consent write for a publication, at the longest supported round trip.
const MaxHoldTimeoutMs = 4000

// Round is what coverage depends on in a round.
type Round struct {
	Scope protocol.Scope
	// ConsentPosition is that of the latest approval that needed new signatures, as of the round's terms.
	ConsentPosition uint64
	OpenPosition    uint64
}

// Mandate is what coverage depends on in an active mandate.
type Mandate struct {
	Scope         protocol.Scope
	GrantPosition uint64
	ExpiryMs      int64
}

// CoversRound reports whether the mandate covers round at ledger time timeMs, if
// the round's protocol.Privacy allows its patient another contribution.
func (m Mandate) CoversRound(round Round, timeMs int64) bool {
	return round.admitsGrant(m.GrantPosition, m.ExpiryMs, timeMs) && PermitsTerms(m.Scope, round.Scope)
}

// admitsGrant reports whether a grant signed the round's terms, or terms that they
// narrow, before the round opened, and has not expired at timeMs. The ledger accepts
// only a grant of the current terms, so its position tells which it signed. An ended
// mandate never becomes active again and ledger time never decreases, so an active
// one was then valid at every position since the open position.
func (r *Round) admitsGrant(grantPosition uint64, expiryMs, timeMs int64) bool {
	return r.ConsentPosition < grantPosition && grantPosition < r.OpenPosition && !IsExpired(expiryMs, timeMs)
}

// PermitsTerms reports whether a mandate's scope allows the use that a study's terms ask for.
func PermitsTerms(mandate, terms protocol.Scope) bool {
	if mandate.Purpose != terms.Purpose || mandate.Currency != terms.Currency || terms.Compensation < mandate.Compensation {
		return false
	}
	for _, field := range terms.Fields {
		if !slices.Contains(mandate.Fields, field) {
			return false
		}
	}
	return true
}

// IsExpired reports whether a mandate with the given expiry has expired at ledger time timeMs.
func IsExpired(expiryMs, timeMs int64) bool {
	return timeMs >= expiryMs-MaxClockOffsetMs
}
