package protocol

import (
	"bytes"
	"math"
	"time"
)

// overloadAlert is a TLS record with the fatal alert access_denied.
const overloadAlert = "\x15\x03\x03\x00\x02\x02\x31"

// FormatOverloadNotice returns what a replica with a full queue sends in place of a ServerHello: a TLS alert, and then
// retryDelay in milliseconds as a big-endian uint32. It is unauthenticated, so a client bounds that delay.
func FormatOverloadNotice(retryDelay time.Duration) []byte {
	return bigEndian.AppendUint32([]byte(overloadAlert), uint32(min(retryDelay.Milliseconds(), math.MaxUint32)))
}

// ParseOverloadNotice returns the retry delay in the first bytes of a connection, or 0 if they are no overload notice.
func ParseOverloadNotice(firstBytes []byte) time.Duration {
	delayBytes, hasAlert := bytes.CutPrefix(firstBytes, []byte(overloadAlert))
	if !hasAlert || len(delayBytes) != 4 {
		return 0
	}
	return time.Duration(bigEndian.Uint32(delayBytes)) * time.Millisecond
}
