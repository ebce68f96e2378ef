package protocol

import (
	"bytes"
	"math"
	"time"
)

const (
	// overloadAlert is a TLS record with the fatal alert access_denied.
	overloadAlert = "\x15\x03\x03\x00\x02\x02\x31"
	// warningAlertPrefix is a TLS record with a warning, up to its description. TLS libraries skip one before the ServerHello.
	warningAlertPrefix = "\x15\x03\x03\x00\x02\x01"
	// maxQueueSeconds lets a write leave a paused replica within 10 s.
	maxQueueSeconds = 8
)

// FormatQueueNotice returns what a replica sends on a connection that stays in its queue: a TLS warning
// whose description is holdDelay in seconds, from 1 to 8. For that time the client opens no further connection.
func FormatQueueNotice(holdDelay time.Duration) []byte {
	return append([]byte(warningAlertPrefix), byte(min(max(holdDelay/time.Second, 1), maxQueueSeconds)))
}

// CutQueueNotice returns the delay of a queue notice at the start of firstBytes, or 0, and the bytes after that notice.
func CutQueueNotice(firstBytes []byte) (holdDelay time.Duration, rest []byte) {
	rest, hasAlert := bytes.CutPrefix(firstBytes, []byte(warningAlertPrefix))
	if !hasAlert || len(rest) == 0 {
		return 0, firstBytes
	}
	return time.Duration(min(rest[0], maxQueueSeconds)) * time.Second, rest[1:]
}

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
