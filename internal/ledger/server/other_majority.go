package server

import (
	"context"
	"errors"
	"sync"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// detectOtherMajority reports whether a replica at one of addresses completes a linearizable read, while this one does not run.
func detectOtherMajority(config *node.Config, addresses []string) bool {
	const retryDelay = 100 * time.Millisecond
	errAnswered := errors.New("a replica answered")
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	defer time.AfterFunc(limits.QuorumTimeout, func() { cancel(nil) }).Stop()
	httpClient := config.NewPeerClient(pki.RoleLedger)
	defer httpClient.CloseIdleConnections()
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() {
			for peer := rpc.NewStudyServiceClient(httpClient, "https://"+address); timeutil.Sleep(ctx, retryDelay) == nil; {
				if _, err := peer.GetClusterInfo(ctx, new(fedfencev1.GetClusterInfoRequest)); err == nil {
					cancel(errAnswered)
				}
			}
		})
	}
	calls.Wait()
	return errors.Is(context.Cause(ctx), errAnswered)
}
