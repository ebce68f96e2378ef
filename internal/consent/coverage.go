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

// Round is what coverage depends on in a round.
type Round struct {
	Scope        protocol.Scope
	OpenPosition uint64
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
