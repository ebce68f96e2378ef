package floor

import (
	"context"
	"fmt"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/deviceapi"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/server"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// ServeDevices runs one floor server, with the address, certificate and ticket keys of an
// aggregator's node directory, until ctx ends.
func ServeDevices(ctx context.Context, run *config.Run, aggregator *node.Config) error {
	port := deviceapi.NewConfig(aggregator, server.DefaultMemoryBudgetBytes, deviceapi.IsPSKResumptionDefault)
	handler, err := newHandler(run)
	if err != nil {
		return err
	}
	port.Handler, port.FinishBatch = handler, handler.verifier.FinishBatch
	listener, err := netconn.ListenTCP(ctx, aggregator.ListenAddress)
	if err != nil {
		return fmt.Errorf("open device port: %w", err)
	}
	return deviceapi.ServeListener(ctx, listener, port)
}
