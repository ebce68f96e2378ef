package server

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/admission"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// blockedStreamTimeout is how long a write to a stream may be blocked.
const blockedStreamTimeout = 10 * time.Second

// guard enforces policies before a request reaches its service.
type guard struct {
	server      *server
	next        http.Handler
	errorWriter *connect.ErrorWriter
	pools       limits.Pools
}

func newGuard(s *server, next http.Handler) *guard {
	return &guard{server: s, next: next, errorWriter: connect.NewErrorWriter()}
}

func (g *guard) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// Counting before the draining check means that a drain either refuses the
	// request or waits for it.
	g.server.activeCount.Add(1)
	defer g.server.activeCount.Add(-1)
	if err := g.serveRequest(w, r); err != nil {
		_ = g.errorWriter.Write(w, r, g.server.translateError(r.URL.Path, err)) // The client has disconnected.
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
	call := &limits.Call{Policy: p, Pool: g.pools.GetPool(p.Lane, role)}
	call.Lease.Connection = httpserver.GetCall(r.Context())
	defer call.FinishCall()
	if slices.Contains(pki.ClientRoles, role) && p.Lane != limits.ConsentLane {
		if err := call.ChargeCaller(getCaller(r.Context()).Name); err != nil {
			return err
		}
	}
	ctx := limits.AttachCall(r.Context(), call)
	if p.Timeout == 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(g.server.draining, cancel)()
		go httpserver.GetCall(ctx).EndWhenBlocked(ctx, blockedStreamTimeout)
	}
	// A patient's signature alone authorizes a consent write, whoever relays it.
	if slices.Contains(pki.ClientRoles, role) && !isConsentWrite(procedure) {
		if err := g.server.admitCredential(ctx, call, r.TLS.VerifiedChains[0][0]); err != nil {
			return err
		}
	}
	r = r.WithContext(ctx)
	writer := &guardedWriter{ResponseWriter: w, server: g.server, call: call, transfer: httpserver.GetCall(ctx)}
	// A round waits for an aggregator's transfer, and an anonymous caller's handshake is paced already.
	if writer.isBulk = p.Lane.Class == admission.Bulk && role != "" && role != pki.RoleAggregator; writer.isBulk && r.ContentLength > limits.SmallRequestBytes {
		r.Body = g.server.replica.GetTransferPacer().WrapReader(r.Body)
	}
	// The slack lets Connect report the exact limit for a message just above it.
	r.Body = http.MaxBytesReader(w, call.WrapBody(r), int64(p.MaxRequestBytes)+1024)
	g.next.ServeHTTP(writer, r)
	return nil
}

// guardedWriter receives each message of a call once it is encoded.
type guardedWriter struct {
	http.ResponseWriter
	server   *server
	call     *limits.Call
	transfer *httpserver.Call
	// isBulk makes large messages yield a congested link to consent writes.
	isBulk bool
}

func (w *guardedWriter) Write(data []byte) (int, error) {
	// The revocation or expiry of a credential also ends its open calls and streams. The client's retry learns the cause.
	if credential := w.call.Credential; credential != nil && (w.server.ledger.IsCredentialRevoked(credential) || w.server.checkCredentialExpiry(credential) != nil) {
		// Returning an error would end the body normally, and an empty body is a valid message.
		panic(http.ErrAbortHandler)
	}
	// A slow link holds no slot.
	if w.call.ReleaseSlot(); w.call.Response != nil {
		w.call.Lease.BeginTransfer(w.transfer.EvictCall)
		defer w.call.Lease.EndTransfer()
	}
	if w.isBulk && len(data) > limits.SmallRequestBytes {
		return w.server.replica.GetTransferPacer().WrapWriter(w.ResponseWriter).Write(data)
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w *guardedWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

// checkServing returns an error if the replica's state rules out a call with policy p.
func (s *server) checkServing(p limits.Policy) error {
	if s.draining.Err() != nil {
		return rpcerror.ErrDraining
	}
	if !p.ServedWhileRecovering && !s.replica.IsServing() {
		return rpcerror.ErrRecovering
	}
	return nil
}

// authorizeCall returns the procedure's policy if it admits role, which is
// empty for a caller without a certificate.
func authorizeCall(procedure string, role pki.Role) (limits.Policy, error) {
	p, listed := limits.Policies[procedure]
	switch {
	case !listed:
		return p, connect.NewError(connect.CodeUnimplemented, fmt.Errorf("unknown procedure %.100q", procedure))
	case p.Public:
		return p, nil
	}
	return p, requireRole(procedure, role, p.Roles...)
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

func isConsentWrite(procedure string) bool {
	return procedure == rpc.PatientServiceWriteProcedure || procedure == rpc.PatientServiceWriteBatchProcedure
}
