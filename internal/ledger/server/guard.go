package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// guard enforces policies before a request reaches its service.
type guard struct {
	server      *server
	next        http.Handler
	errorWriter *connect.ErrorWriter
	limits      *callLimits
}

func newGuard(s *server, next http.Handler) *guard {
	return &guard{server: s, next: next, errorWriter: connect.NewErrorWriter(), limits: newCallLimits()}
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Counting before the draining check means that a drain either refuses the
	// request or waits for it.
	g.server.activeCount.Add(1)
	defer g.server.activeCount.Add(-1)
	if err := g.serveRequest(w, r); err != nil {
		_ = g.errorWriter.Write(w, r, err) // The client has disconnected.
	}
}

// serveRequest returns an error only if it has written nothing.
func (g *guard) serveRequest(w http.ResponseWriter, r *http.Request) error {
	procedure, role := r.URL.Path, getCaller(r.Context()).Role
	p, err := authorizeCall(procedure, role)
	if err != nil {
		return err
	}
	if err := g.server.checkServing(p); err != nil {
		return err
	}
	call := g.limits.newCall(procedure, role)
	defer call.releaseResources()
	ctx := context.WithValue(r.Context(), admittedCallKey{}, call)
	if p.timeout == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.server.draining, cancel)()
	}
	r = r.WithContext(ctx)
	// The slack lets Connect report the exact limit for a message just above it.
	r.Body = http.MaxBytesReader(w, call.wrapBody(r), int64(p.maxRequestBytes)+1024)
	// Other calls take their slot after the body has arrived, so that a slow link holds none.
	if p.timeout == 0 || p.maxRequestBytes > unchargedBytes {
		if err := call.acquireSlot(ctx); err != nil {
			return err
		}
	}
	g.next.ServeHTTP(w, r)
	return nil
}

// checkServing returns an error if the replica's state rules out a call with policy p.
func (s *server) checkServing(p policy) error {
	if s.draining.Err() != nil {
		return errDraining
	}
	if !p.servedWhileRecovering && !s.replica.IsServing() {
		return errRecovering
	}
	return nil
}

// authorizeCall returns the procedure's policy if it admits role, which is
// empty for a caller without a certificate.
func authorizeCall(procedure string, role pki.Role) (policy, error) {
	p, listed := policies[procedure]
	switch {
	case !listed:
		return p, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("unknown procedure %.100q", procedure))
	case p.public:
		return p, nil
	}
	return p, requireRole(procedure, role, p.roles...)
}

func requireRole(operation string, role pki.Role, allowed ...pki.Role) error {
	switch {
	case slices.Contains(allowed, role):
		return nil
	case role == "":
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("%s requires a client certificate with a role in %v", operation, allowed))
	}
	return connect.NewError(connect.CodePermissionDenied, fmt.Errorf("%s requires a role in %v, but the certificate has role %s", operation, allowed, role))
}
