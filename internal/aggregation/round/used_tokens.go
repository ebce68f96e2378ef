package round

import (
	"encoding/binary"
	"maps"
	"sync"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
)

// usedTokens holds the unexpired tokens that this aggregator has seen. Tokens are not encrypted
// by TLS, and the replies to repeated offers of one would show the phases of its study's rounds.
type usedTokens struct {
	mu sync.Mutex
	// prefixes has the first 8 bytes of each encrypted token, by the second of its expiry.
	prefixes map[int64]map[uint64]struct{}
}

// redeemToken reports whether token, which was parsed from encrypted, is valid at nowMs. A token is valid once.
func (u *usedTokens) redeemToken(token schedule.Token, encrypted []byte, nowMs int64) bool {
	expiryMs, isCurrent := token.GetExpiry(nowMs)
	if !isCurrent {
		return false
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	expirySecond, prefix := expiryMs/1000, binary.BigEndian.Uint64(encrypted)
	if u.prefixes == nil {
		u.prefixes = make(map[int64]map[uint64]struct{})
	}
	if u.prefixes[expirySecond] == nil {
		// The margin of one second allows for concurrent calls with an earlier nowMs.
		maps.DeleteFunc(u.prefixes, func(second int64, _ map[uint64]struct{}) bool { return second < nowMs/1000-1 })
		u.prefixes[expirySecond] = make(map[uint64]struct{})
	}
	_, isUsed := u.prefixes[expirySecond][prefix]
	u.prefixes[expirySecond][prefix] = struct{}{}
	return !isUsed
}
