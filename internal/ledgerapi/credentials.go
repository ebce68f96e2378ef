package ledgerapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/pki"
)

// refuseRevokedCredentials checks the credential of a client role on each call and
// before each write of its response, so a revocation also ends open connections and streams.
func (s *server) refuseRevokedCredentials(next http.Handler) http.Handler {
	errorWriter, translator := connect.NewErrorWriter(), errorTranslator{s.logger}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		procedure := r.URL.Path
		// A patient's signature alone authorizes a consent write, whoever relays it.
		isConsentWrite := procedure == rpc.PatientServiceWriteProcedure || procedure == rpc.PatientServiceWriteBatchProcedure
		if isConsentWrite || !slices.Contains(pki.ClientRoles, getCaller(r.Context()).Role) {
			next.ServeHTTP(w, r)
			return
		}
		serialNumber := r.TLS.VerifiedChains[0][0].SerialNumber.Bytes()
		if err := s.admitCredential(r.Context(), policies[procedure], serialNumber); err != nil {
			_ = errorWriter.Write(w, r, translator.translateError(procedure, err)) // The client has disconnected.
			return
		}
		next.ServeHTTP(credentialWriter{w, s, serialNumber}, r)
	})
}

// admitCredential spares a read a second barrier: its response is checked after its
// own. Every procedure that changes state admits one role, and gets a barrier here.
func (s *server) admitCredential(ctx context.Context, p policy, serialNumber []byte) error {
	if len(p.roles) == 1 && !p.servedWhileRecovering {
		if err := s.awaitBarrier(ctx); err != nil {
			return err
		}
	}
	return s.checkCredential(serialNumber)
}

func (s *server) checkCredential(serialNumber []byte) error {
	isRevoked, err := s.ledger.IsCredentialRevoked(serialNumber)
	if isRevoked {
		return connect.NewError(connect.CodeUnauthenticated, fmt.Errorf("the credential with serial number %x is revoked", serialNumber))
	}
	return err
}

// credentialWriter aborts a response whose credential is revoked. The client's retry learns the cause.
type credentialWriter struct {
	http.ResponseWriter
	server       *server
	serialNumber []byte
}

func (w credentialWriter) Write(data []byte) (int, error) {
	if w.server.checkCredential(w.serialNumber) != nil {
		// Returning an error would end the body normally, and an empty body is a valid message.
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w credentialWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
