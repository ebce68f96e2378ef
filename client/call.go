package client

import (
	"cmp"
	"context"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/vuong-health-commons/fedfence/client/internal/transport"
)

// slowCallTimeout is added to the attempt timeout of calls that scan a
// study, verify a batch or store a model on several replicas.
const slowCallTimeout = 4 * time.Second

// Attempt describes one request to one server: its Operation, Server and Number, its StartTime, SendTime and
// ReplyTime, its Err, and whether it was Answered or WasResent. The attempts of a consent write may overlap.
// The attempt that decides a call is observed last.
type Attempt = transport.Attempt

// CallOption adjusts one call.
type CallOption = transport.CallOption

// StartAt sends the first attempt to the named server.
func StartAt(serverName string) CallOption {
	return func(c *transport.Call) { c.FirstServer, c.FirstServerOffset = serverName, 0 }
}

// StartAfter sends the first attempt to the server that follows the named one in the cluster file.
func StartAfter(serverName string) CallOption {
	return func(c *transport.Call) { c.FirstServer, c.FirstServerOffset = serverName, 1 }
}

// OnlyAt sends every attempt to the named server.
func OnlyAt(serverName string) CallOption {
	return func(c *transport.Call) { c.FirstServer, c.FirstServerOffset, c.Pinned = serverName, 0, true }
}

// MaxAttempts ends the call with an UnavailableError after count failed attempts.
func MaxAttempts(count int) CallOption {
	return func(c *transport.Call) { c.MaxAttempts = count }
}

// Observe passes each attempt of the call to observer, on the calling goroutine.
func Observe(observer func(Attempt)) CallOption {
	return func(c *transport.Call) { c.Observer = observer }
}

// addObserver is Observe that keeps an earlier observer.
func addObserver(observer func(Attempt)) CallOption {
	return func(c *transport.Call) {
		earlier := c.Observer
		c.Observer = func(attempt Attempt) {
			if earlier != nil {
				earlier(attempt)
			}
			observer(attempt)
		}
	}
}

func collectAttempts(attempts *[]Attempt) CallOption {
	return addObserver(func(attempt Attempt) { *attempts = append(*attempts, attempt) })
}

// callLedger retries a unary call on the ledger replicas. By default, the request's type names the operation.
func callLedger[Request proto.Message, Response any](ctx context.Context, c *Client, call transport.Call, options []CallOption,
	send func(*transport.Services, context.Context, Request) (*Response, error), request Request,
) (*Response, error) {
	call.Operation = cmp.Or(call.Operation, strings.TrimSuffix(string(request.ProtoReflect().Descriptor().Name()), "Request"))
	// The attempts of a consent write overlap.
	var result atomic.Pointer[Response]
	err := c.transport.RetryCall(ctx, call, options, func(attempt *transport.AttemptContext) error {
		response, err := send(attempt.Server.Services, attempt, request)
		if err == nil {
			result.Store(response)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return result.Load(), nil
}
