package command

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/client"
)

const (
	TimeoutFlag = "timeout"
	// defaultRetryTimeout lets the client's attempt timeouts grow to what a link with a round trip of 3 s needs.
	defaultRetryTimeout = 30 * time.Second
)

func GetRetryTimeout(cmd *cobra.Command) (time.Duration, error) {
	timeout, err := cmd.Flags().GetDuration(TimeoutFlag)
	if err != nil || timeout <= 0 {
		return 0, fmt.Errorf("--%s is %s, expected a positive duration", TimeoutFlag, GetFlag(cmd, TimeoutFlag))
	}
	return timeout, nil
}

// progressTimeKey is the context key of the *atomic.Pointer[time.Time] that recordProgress sets.
type progressTimeKey struct{}

// limitRetries returns a context that ends when observeAttempt receives a failure more than timeout after the last
// success. It has no deadline, so a slow transfer is never cut short: the client itself fails a stalled attempt.
func limitRetries(parent context.Context, timeout time.Duration) (_ context.Context, observeAttempt func(client.Attempt), cancel context.CancelCauseFunc) {
	var progressTime atomic.Pointer[time.Time]
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, progressTimeKey{}, &progressTime))
	RecordProgress(ctx)
	return ctx, func(attempt client.Attempt) {
		if attempt.Err == nil {
			RecordProgress(ctx)
		} else if !errors.Is(attempt.Err, context.Canceled) && time.Since(*progressTime.Load()) >= timeout {
			cancel(fmt.Errorf("--%s of %s elapsed", TimeoutFlag, timeout))
		}
	}, cancel
}

// RecordProgress restarts the timeout of a context from limitRetries. A stream, which is one long attempt, calls it for each message.
func RecordProgress(ctx context.Context) {
	ctx.Value(progressTimeKey{}).(*atomic.Pointer[time.Time]).Store(new(time.Now()))
}
