package ledgerapi

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"github.com/vuong-health-commons/fedfence/internal/pki"
)

const (
	// writeGracePeriod leaves time to send the error of a call that timed out.
	writeGracePeriod = 2 * time.Second
	// publicBodyBudgetBytes bounds the memory of all large bodies of public procedures.
	publicBodyBudgetBytes = 128 << 20
	// unchargedBodyBytes of each body bypass the budget, so that small writes never wait for it.
	unchargedBodyBytes = 4 * smallRequestBytes
)

// guard enforces policies before a request reaches its service.
type guard struct {
	server           *server
	next             http.Handler
	errorWriter      *connect.ErrorWriter
	slots            map[slotKey]*semaphore.Weighted
	publicBodyBudget *semaphore.Weighted
}

type slotKey struct {
	procedure string
	role      pki.Role
}

func newGuard(s *server, next http.Handler) *guard {
	g := &guard{
		server: s, next: next, errorWriter: connect.NewErrorWriter(),
		slots:            make(map[slotKey]*semaphore.Weighted),
		publicBodyBudget: semaphore.NewWeighted(publicBodyBudgetBytes),
	}
	for procedure, p := range policies {
		for _, role := range p.roles {
			if p.maxConcurrentPerRole > 0 {
				g.slots[slotKey{procedure, role}] = semaphore.NewWeighted(p.maxConcurrentPerRole)
			}
		}
	}
	return g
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

	var ctx context.Context
	var cancel context.CancelFunc
	if p.timeout == 0 {
		ctx, cancel = context.WithCancel(r.Context())
		defer context.AfterFunc(g.server.draining, cancel)()
	} else {
		ctx, cancel = context.WithTimeout(r.Context(), p.timeout)
		extendDeadlines(w, r, p.timeout)
	}
	defer cancel()
	// Only a copy of the request may get another Body: net/http inspects the
	// original to close a connection on which part of the body is unread.
	r = r.WithContext(ctx)
	// The slack lets Connect report the exact limit for a message just above it.
	r.Body = http.MaxBytesReader(w, r.Body, int64(p.maxRequestBytes)+1024)

	if slots := g.slots[slotKey{procedure, role}]; slots != nil {
		if err := acquireSlot(ctx, slots); err != nil {
			return err
		}
		defer slots.Release(1)
	}
	if p.public && p.maxRequestBytes > unchargedBodyBytes {
		body := &budgetedBody{ReadCloser: r.Body, ctx: ctx, budget: g.publicBodyBudget}
		defer body.releaseBudget()
		r.Body = body
	}
	if p.timeout == 0 {
		w = newStreamWriter(w)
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

// extendDeadlines raises the socket deadlines, which http.Server sets for shortTimeout.
func extendDeadlines(w http.ResponseWriter, r *http.Request, timeout time.Duration) {
	if timeout <= shortTimeout {
		return
	}
	// The calls fail only on a closed connection, which the next read or write reports.
	controller, deadline := http.NewResponseController(w), time.Now().Add(timeout)
	if r.ContentLength != 0 {
		_ = controller.SetReadDeadline(deadline)
	}
	_ = controller.SetWriteDeadline(deadline.Add(writeGracePeriod))
}

func acquireSlot(ctx context.Context, slots *semaphore.Weighted) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if slots.Acquire(ctx, 1) != nil {
		return errBusy
	}
	return nil
}

// budgetedBody charges bytes to a budget as they arrive. A stalled client
// therefore holds only as much of the budget as it has sent.
type budgetedBody struct {
	io.ReadCloser
	ctx          context.Context
	budget       *semaphore.Weighted
	readBytes    int64
	chargedBytes int64
}

func (b *budgetedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.readBytes += int64(count)
	if dueBytes := b.readBytes - unchargedBodyBytes - b.chargedBytes; dueBytes > 0 {
		if b.budget.Acquire(b.ctx, dueBytes) != nil {
			return 0, errBusy
		}
		b.chargedBytes += dueBytes
	}
	return count, err
}

func (b *budgetedBody) releaseBudget() { b.budget.Release(b.chargedBytes) }

// streamWriter ends a stream whose client has not read for shortTimeout.
// Every stream writes more often than that, so an idle one stays open.
type streamWriter struct {
	http.ResponseWriter
	controller   *http.ResponseController
	extendedTime time.Time
}

func newStreamWriter(w http.ResponseWriter) *streamWriter {
	return &streamWriter{ResponseWriter: w, controller: http.NewResponseController(w)}
}

func (w *streamWriter) Write(data []byte) (int, error) {
	// On HTTP/2 each extension wakes the connection's goroutine, so they are spaced.
	if now := time.Now(); now.Sub(w.extendedTime) > time.Second {
		w.extendedTime = now
		if err := w.controller.SetWriteDeadline(now.Add(shortTimeout)); err != nil {
			return 0, err
		}
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w *streamWriter) Flush() { _ = w.controller.Flush() }
