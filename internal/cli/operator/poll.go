package operator

import (
	"context"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const pollInterval = 100 * time.Millisecond

// pollUntilDone repeats poll until it reports completion or fails, or timeout has elapsed.
// One call counts for at most a third of timeout, so that a stall of the cluster or of this process does not use it up.
func pollUntilDone(ctx context.Context, timeout time.Duration, poll func() (isDone bool, _ error)) error {
	for elapsed := time.Duration(0); ; {
		startTime := time.Now()
		if isDone, err := poll(); isDone || err != nil {
			return err
		}
		if err := timeutil.Sleep(ctx, pollInterval); err != nil {
			return err
		}
		if elapsed += min(time.Since(startTime), timeout/3+1); elapsed >= timeout {
			return nil
		}
	}
}
