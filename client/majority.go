package client

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client/internal/transport"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

// ConfirmMajority returns nil once any replica or gateway has answered a linearizable read, and an error if ctx ends first.
// After half of Options.AttemptTimeout it asks all of them concurrently, so unresponsive servers add no further delay.
func (c *Client) ConfirmMajority(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var isConfirmed atomic.Bool
	sendRead := func(onlyServer *transport.Server) error {
		// The read is linearizable on replicas of every release, also if the study does not exist.
		_, _, err := c.relayJSON(ctx, fedfencev1connect.StudyServiceGetStudyProcedure, []byte(`{"name":"portal-health-check"}`), onlyServer)
		if err == nil {
			isConfirmed.Store(true)
			cancel()
		}
		return err
	}
	var reads sync.WaitGroup
	for _, target := range c.transport.Directory.ListLedgers() {
		reads.Go(func() {
			if timeutil.Sleep(ctx, c.options.AttemptTimeout/2) == nil {
				_ = sendRead(target)
			}
		})
	}
	err := sendRead(nil)
	if reads.Wait(); isConfirmed.Load() {
		return nil
	}
	return err
}
