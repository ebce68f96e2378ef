// Package web holds what the patient portal and the study dashboard share: the
// HTTP server, the security headers, and the base style sheet and scripts.
//
// Pages are plain ES modules that are embedded as they are written. They build
// their DOM from text nodes, and the Content Security Policy forbids every sink
// that parses markup, so text from users cannot become markup.
package web

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"embed"
	"encoding/base64"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
)

// SharedFiles holds the directory that every page finds at shared/, beside its own files.
//
//go:embed shared
var SharedFiles embed.FS

const (
	contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; connect-src 'self'; worker-src 'self'; manifest-src 'self'; " +
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types service-worker; script-src 'self'"
	readTimeout = 30 * time.Second
	// writeTimeout allows for the download of the largest model.
	writeTimeout    = 3 * time.Minute
	shutdownTimeout = 5 * time.Second
	// Beyond ownConnectionCount connections each, clients share three quarters of the open files.
	ownConnectionCount = 16
)

// NewHandler serves mux with the security headers. Pages may contain inlineScripts, and no other inline script.
func NewHandler(mux *http.ServeMux, inlineScripts ...string) http.Handler {
	policy := contentSecurityPolicy
	for _, script := range inlineScripts {
		hash := sha256.Sum256([]byte(script))
		policy += " 'sha256-" + base64.StdEncoding.EncodeToString(hash[:]) + "'"
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cross-Origin-Opener-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		if request.TLS != nil {
			header.Set("Strict-Transport-Security", "max-age=31536000")
		}
		mux.ServeHTTP(writer, request)
	})
}

// WriteJSON writes a response. A failed write means that the client has disconnected.
func WriteJSON(writer http.ResponseWriter, statusCode int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(statusCode)
	_ = json.NewEncoder(writer).Encode(value)
}

// WriteError writes an error in the JSON form of the Connect protocol.
func WriteError(writer http.ResponseWriter, statusCode int, code, message string) {
	WriteJSON(writer, statusCode, map[string]string{"code": code, "message": message})
}

type connectionKey struct{}

// AbortConnection fails every transfer on the connection of a request's ctx. HTTP/2
// could not end a single stream while the socket is full.
func AbortConnection(ctx context.Context) {
	conn, _ := ctx.Value(connectionKey{}).(net.Conn)
	if encrypted, isTLS := conn.(*tls.Conn); isTLS {
		conn = encrypted.NetConn() // A TLS alert would block.
	}
	if conn != nil {
		_ = conn.Close()
	}
}

// ServeListener serves listener until ctx ends, and closes it. A nil tlsConfig selects plain HTTP.
func ServeListener(ctx context.Context, listener net.Listener, handler http.Handler, tlsConfig *tls.Config) error {
	fileLimit, err := netconn.GetOpenFileLimit()
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server := &http.Server{
		Handler: handler, TLSConfig: tlsConfig, MaxHeaderBytes: 16 << 10,
		ReadTimeout: readTimeout, WriteTimeout: writeTimeout, IdleTimeout: time.Minute,
		ConnState:   newConnectionHook(NewClientLimit(ownConnectionCount, fileLimit*3/4)),
		BaseContext: func(net.Listener) context.Context { return ctx },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, conn)
		},
		// Any client can cause handshake errors, so they are not worth a warning.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	serveErr := make(chan error, 1)
	go func() {
		if tlsConfig == nil {
			serveErr <- server.Serve(listener)
		} else {
			serveErr <- server.ServeTLS(netconn.TLSListener{Listener: listener}, "", "")
		}
	}()
	select {
	case err := <-serveErr:
		return errors.Join(err, server.Close())
	case <-ctx.Done():
	}
	shutdownCtx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(shutdownCtx) != nil {
		_ = server.Close() // Shutdown has closed the listener.
	}
	if err := <-serveErr; !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
