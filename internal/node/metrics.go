package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"net/netip"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
)

// maxMetricsConnectionCount is far above what scrapers and probes need, and far below the limit on open files.
const maxMetricsConnectionCount = 100

// StartMetricsServer serves /metrics, /healthz, /readyz and /debug/pprof/ over
// plain HTTP at MetricsAddress until stop is called. It does nothing if
// MetricsAddress is empty. An address without a host binds to loopback.
//
// /readyz calls checkReadiness, and answers 503 with its error. Profiles cost CPU
// time, so only loopback clients may request them.
func (c *Config) StartMetricsServer(checkReady func() error) (stop func(), err error) {
	if c.MetricsAddress == "" {
		return func() {}, nil
	}
	address := c.MetricsAddress
	if address[0] == ':' {
		address = "127.0.0.1" + address
	}
	listener, err := netconn.ListenTCP(context.Background(), address)
	if err != nil {
		return nil, fmt.Errorf("start metrics server: %w", err)
	}
	server := httpserver.New(httpserver.Config{Handler: c.newMetricsHandler(checkReady), MaxConnectionCount: maxMetricsConnectionCount, Logger: c.Logger})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		if err := server.ServeListener(listener); err != nil {
			c.Logger.Error("metrics server failed", "error", err)
		}
	}()
	return func() {
		_ = server.Close()
		<-stopped
	}, nil
}

func (c *Config) newMetricsHandler(checkReady func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(c.Metrics, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "ok\n")
	})
	mux.HandleFunc("GET /readyz", func(writer http.ResponseWriter, _ *http.Request) {
		if err := checkReady(); err != nil {
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		_, _ = io.WriteString(writer, "ok\n")
	})
	mux.Handle("GET /debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("GET /debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("GET /debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

func requireLoopback(next http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if client, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !client.Addr().IsLoopback() {
			http.Error(writer, "profiles are served only to loopback clients", http.StatusForbidden)
			return
		}
		next(writer, request)
	}
}
