package server

import (
	"context"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// refuseRevokedCredentials checks the credential of a client role on each call and
// before each write of its response, so a revocation also ends open connections and streams.
func (s *server) refuseRevokedCredentials(next http.Handler) http.Handler {
	errorWriter, translator := connect.NewErrorWriter(), errorTranslator{s.logger}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		procedure := r.URL.Path
		// A patient's signature alone authorizes a consent write, whoever relays it.
		if isConsentWrite(procedure) || !slices.Contains(pki.ClientRoles, getCaller(r.Context()).Role) {
			next.ServeHTTP(w, r)
			return
		}
		certificate := r.TLS.VerifiedChains[0][0]
		credential := &fedfencev1.Credential{
			SerialNumber: certificate.SerialNumber.Bytes(), Holder: getCaller(r.Context()).String(), ExpiryMs: certificate.NotAfter.UnixMilli(),
		}
		if err := s.admitCredential(r.Context(), policies[procedure], credential); err != nil {
			_ = errorWriter.Write(w, r, translator.translateError(procedure, err)) // The client has disconnected.
			return
		}
		next.ServeHTTP(credentialWriter{w, s, credential}, r.WithContext(context.WithValue(r.Context(), credentialKey{}, credential)))
	})
}

type credentialKey struct{}

// setCaller names the caller in command. With the credential, the state machine
// orders the command against revocations, and learns of the certificate.
func (s *server) setCaller(ctx context.Context, command *fedfencev1.Command) {
	caller := getCaller(ctx)
	command.Actor, command.Credential = caller.Name, nil
	if caller.Role != pki.RoleRegistrar && s.ledger.GetState().HasCredentialRegistry() {
		command.Credential, _ = ctx.Value(credentialKey{}).(*fedfencev1.Credential)
	}
}

// admitCredential spares a read a second barrier: its response is checked after its
// own. Every procedure that changes state admits one role, and gets a barrier here.
func (s *server) admitCredential(ctx context.Context, p policy, credential *fedfencev1.Credential) error {
	// A certificate that looks revoked by name may have a registration that this replica has not applied.
	if (len(p.roles) == 1 || s.ledger.IsCredentialRevoked(credential)) && !p.servedWhileRecovering {
		if err := s.awaitBarrier(ctx); err != nil {
			return err
		}
	}
	if s.ledger.IsCredentialRevoked(credential) {
		return rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED,
			"the credential with serial number %x is revoked: an operator can issue and register a new one for %s", credential.GetSerialNumber(), credential.GetHolder())
	}
	return nil
}

// credentialWriter aborts a response whose credential is revoked. The client's retry learns the cause.
type credentialWriter struct {
	http.ResponseWriter
	server     *server
	credential *fedfencev1.Credential
}

func (w credentialWriter) Write(data []byte) (int, error) {
	if w.server.ledger.IsCredentialRevoked(w.credential) {
		// Returning an error would end the body normally, and an empty body is a valid message.
		panic(http.ErrAbortHandler)
	}
	return w.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. The next Write reports a failure.
func (w credentialWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }
