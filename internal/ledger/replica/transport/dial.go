package transport

import (
	"context"
	"net"
	"sync"
	"time"
)

const (
	// dialTimeout allows for the TCP and TLS handshakes at a round trip of several seconds.
	dialTimeout = 10 * time.Second
	// attemptInterval bounds the delay after a partition ends. Congestion scales it up to maxAttemptInterval.
	attemptInterval    = time.Second
	maxAttemptInterval = 2 * time.Second
)

// dialOverlapping returns the result of the first attempt that ends. A slow handshake looks like a lost one,
// so it starts another attempt every attemptInterval, after calling onRetry, while the earlier ones continue.
func (t *Transport) dialOverlapping(address string, onRetry func()) (net.Conn, error) {
	type dialResult struct {
		conn net.Conn
		err  error
	}
	results := make(chan dialResult)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	ctx, cancel := context.WithTimeout(t.lifetime, dialTimeout)
	defer cancel()
	for {
		attempts.Go(func() {
			conn, err := t.dial(ctx, address)
			select {
			case results <- dialResult{conn, err}:
			case <-ctx.Done():
				if err == nil {
					abortConnection(conn)
				}
			}
		})
		select {
		case result := <-results:
			return result.conn, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(min(t.scaleTimeout(attemptInterval), maxAttemptInterval)):
			onRetry()
		}
	}
}
