package floor

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// requestTimeout bounds the transfer of a request and of a response.
const requestTimeout = 2 * time.Minute

// ServeDevices runs one floor server, with the address and certificate of an
// aggregator's node directory, until ctx ends.
func ServeDevices(ctx context.Context, run *config.Run, aggregator *node.Config) error {
	deviceAPI, err := newHandler(run)
	if err != nil {
		return err
	}
	connectionLimit, err := netconn.GetIdleConnectionLimit()
	if err != nil {
		return err
	}
	var connectionCount atomic.Int64
	server := &http.Server{
		Addr: aggregator.ListenAddress,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if connectionCount.Load() > int64(connectionLimit) {
				writer.Header().Set("Connection", "close")
			}
			deviceAPI.ServeHTTP(writer, request)
		}),
		ConnState: func(_ net.Conn, state http.ConnState) {
			switch state {
			case http.StateNew:
				connectionCount.Add(1)
			case http.StateClosed:
				connectionCount.Add(-1)
			}
		},
		TLSConfig:    &tls.Config{Certificates: []tls.Certificate{*aggregator.GetCredential()}},
		ReadTimeout:  requestTimeout,
		WriteTimeout: requestTimeout,
		// A device keeps its connection while it trains.
		IdleTimeout: run.Workload.DurationSeconds.ConvertToDuration(),
		ErrorLog:    slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServeTLS("", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve floor: %w", err)
	}
	return nil
}
