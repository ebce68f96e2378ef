package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/timeutil"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// failureMemory is how long pooled calls avoid starting at a server that gave no answer.
	failureMemory = 2 * time.Second
)

// Attempt describes one request to one server.
type Attempt struct {
	// Operation is the name of the call, such as "Write" or "CheckIn".
	Operation string
	// Server is the server's name in the cluster file.
	Server string
	// Number counts the attempts of one call, from 1.
	Number int
	// StartTime precedes the wait for a pooled connection.
	StartTime time.Time
	// SendTime follows that wait, and precedes the first byte sent. ReplyTime follows the reply or the failure.
	SendTime, ReplyTime time.Time
	// Err is nil for a success.
	Err error
	// Answered is false if the connection failed or the attempt timed out.
	Answered bool
}

// CallOption adjusts one call.
type CallOption func(*call)

// StartAt sends the first attempt to the named server.
func StartAt(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset = serverName, 0 }
}

// StartAfter sends the first attempt to the server that follows the named one in the cluster file.
func StartAfter(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset = serverName, 1 }
}

// OnlyAt sends every attempt to the named server.
func OnlyAt(serverName string) CallOption {
	return func(c *call) { c.firstServer, c.firstServerOffset, c.pinned = serverName, 0, true }
}

// MaxAttempts ends the call with an UnavailableError after count failed attempts.
func MaxAttempts(count int) CallOption {
	return func(c *call) { c.maxAttempts = count }
}

// Observe passes each attempt of the call to observer, on the calling goroutine.
func Observe(observer func(Attempt)) CallOption {
	return func(c *call) { c.observer = observer }
}

// call is the retry policy of one operation.
type call struct {
	operation string
	servers   []*server
	// session is the TLS session of a Patient or Device that has its own
	// connections, and nil for a pooled call.
	session *sessionCache
	// extraTimeout allows for the server's work on an expensive request.
	extraTimeout time.Duration
	// honorRetryAfter waits for the time that a refusal names, if that exceeds the usual delay.
	honorRetryAfter bool
	// isAudit makes a pooled call wait in the server's audit queue first.
	isAudit bool

	firstServer       string
	firstServerOffset int
	pinned            bool
	maxAttempts       int
	observer          func(Attempt)
}

// retryCall runs send until it succeeds, fails with a final error, or ctx ends.
func (c *Client) retryCall(ctx context.Context, call call, options []CallOption, send func(*attemptContext) error) error {
	for _, option := range options {
		option(&call)
	}
	firstIndex, err := call.selectFirstServer()
	if err != nil {
		return err
	}
	rotationOffset := rand.IntN(len(call.servers))
	var serverErrors []error
	attemptCount := 0
	for ctx.Err() == nil {
		index := firstIndex
		if !call.pinned {
			index = selectServer(len(call.servers), firstIndex, rotationOffset, attemptCount)
		}
		attemptCount++
		target := call.servers[index]
		attempt, retryable := c.runAttempt(ctx, &call, target, attemptCount, send)
		if !retryable {
			return attempt.Err
		}
		if serverErrors == nil {
			serverErrors = make([]error, len(call.servers))
		}
		// An attempt that ctx cut short says less than the server's previous error.
		if ctx.Err() == nil || serverErrors[index] == nil {
			serverErrors[index] = fmt.Errorf("%s (%s): %w", target.Name, target.Address, attempt.Err)
		}
		if attemptCount == call.maxAttempts {
			break
		}
		_ = timeutil.Sleep(ctx, call.computeDelay(attempt))
	}
	return &UnavailableError{
		Operation: call.operation, AttemptCount: attemptCount, Cause: context.Cause(ctx),
		ServerErrors: slices.DeleteFunc(serverErrors, func(err error) bool { return err == nil }),
	}
}

func (c *Client) runAttempt(ctx context.Context, call *call, target *server, number int, send func(*attemptContext) error) (_ Attempt, retryable bool) {
	now := time.Now()
	attempt := Attempt{Operation: call.operation, Server: target.Name, Number: number, StartTime: now, SendTime: now, Answered: true}
	if call.session == nil {
		retryable = c.sendPooledAttempt(ctx, call, target, &attempt, send)
	} else {
		retryable = c.sendAttempt(ctx, call, target, &attempt, send)
	}
	if c.options.Observer != nil {
		c.options.Observer(attempt)
	}
	if call.observer != nil {
		call.observer(attempt)
	}
	return attempt, retryable
}

// sendAttempt fills in the outcome of attempt.
func (c *Client) sendAttempt(ctx context.Context, call *call, target *server, attempt *Attempt, send func(*attemptContext) error) (retryable bool) {
	attemptCtx := newAttemptContext(ctx, target, call.session, c.options.AttemptTimeout+call.extraTimeout)
	defer attemptCtx.releaseResources()
	err := send(attemptCtx)
	attempt.ReplyTime = time.Now()
	if err != nil {
		attempt.Answered, retryable, attempt.Err = classifyError(err)
	}
	if !attempt.Answered && attemptCtx.Err() != nil {
		attempt.Err = context.Cause(attemptCtx)
	}
	return retryable
}

func (c *call) selectFirstServer() (int, error) {
	count := len(c.servers)
	if c.firstServer != "" {
		index := slices.IndexFunc(c.servers, func(s *server) bool { return s.Name == c.firstServer })
		if index < 0 {
			return 0, fmt.Errorf("%s: the cluster file has no server %q for this call", c.operation, c.firstServer)
		}
		return (index + c.firstServerOffset) % count, nil
	}
	firstIndex, rotationOffset := rand.IntN(count), rand.IntN(count)
	// Devices with their own connections share no knowledge of failures, as phones do not.
	for i := 0; c.session == nil && i < count; i++ {
		index := selectServer(count, firstIndex, rotationOffset, i)
		if failure := c.servers[index].queue.lastFailure.Load(); failure == nil || time.Since(failure.ReplyTime) > failureMemory {
			return index, nil
		}
	}
	return firstIndex, nil
}

// selectServer returns the server of an attempt. Each cycle visits firstIndex
// and then all others, from a random rotationOffset, so that the load of a
// failed server spreads evenly.
func selectServer(serverCount, firstIndex, rotationOffset, attemptIndex int) int {
	step := attemptIndex % serverCount
	if step == 0 {
		return firstIndex
	}
	return (firstIndex + 1 + (rotationOffset+step)%(serverCount-1)) % serverCount
}

func (c *call) computeDelay(failed Attempt) time.Duration {
	if failed.Number == 1 && !c.pinned && len(c.servers) > 1 && errors.Is(failed.Err, syscall.ECONNREFUSED) {
		return 0
	}
	delay := minRetryDelay + rand.N(maxRetryDelay-minRetryDelay)
	if refusal, ok := errors.AsType[*protocol.Refusal](failed.Err); ok && c.honorRetryAfter {
		return max(delay, time.Duration(refusal.RetryAfterMs)*time.Millisecond)
	}
	return delay
}
