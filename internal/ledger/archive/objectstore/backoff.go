package objectstore

import (
	"crypto/sha256"
	"sync"
	"time"
)

const maxRetryDelay = 10 * time.Minute

// backoffs keeps callers that retry every second from transferring a failing object as often.
type backoffs struct{ sync.Map }

type backoff struct {
	err       error
	delay     time.Duration
	retryTime time.Time
}

func (b *backoffs) getBackoff(hash [sha256.Size]byte) backoff {
	value, _ := b.Load(hash)
	last, _ := value.(backoff)
	return last
}

// getRecentError returns nil once the object may be tried again.
func (b *backoffs) getRecentError(hash [sha256.Size]byte) error {
	if last := b.getBackoff(hash); time.Now().Before(last.retryTime) {
		return last.err
	}
	return nil
}

func (b *backoffs) recordError(hash [sha256.Size]byte, err error) error {
	delay := min(max(2*b.getBackoff(hash).delay, time.Second), maxRetryDelay)
	b.Store(hash, backoff{err, delay, time.Now().Add(delay)})
	return err
}
