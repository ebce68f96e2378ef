package server

import (
	"context"
	"crypto/x509"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
)

// setCaller names the caller in command. With the credential, the state machine
// orders the command against revocations, and learns of the certificate.
func (s *server) setCaller(ctx context.Context, command *fedfencev1.Command) {
	caller := getCaller(ctx)
	command.Actor, command.Credential = caller.Name, nil
	// The caller of a redeemed enrollment code is its registrar, whoever sent the request.
	if credential := limits.GetCall(ctx).Credential; credential.GetHolder() == caller.String() && s.ledger.GetState().HasCredentialRegistry() {
		command.Credential = credential
	}
}

// admitCredential spares a read a second barrier: its response is checked after its
// own. Every procedure that changes state admits one role, and gets a barrier here.
func (s *server) admitCredential(ctx context.Context, call *limits.Call, certificate *x509.Certificate) error {
	credential := &fedfencev1.Credential{
		SerialNumber: certificate.SerialNumber.Bytes(), Holder: getCaller(ctx).String(), ExpiryMs: certificate.NotAfter.UnixMilli(),
	}
	call.Credential = credential
	if err := s.checkCredentialExpiry(credential); err != nil {
		return err
	}
	// A certificate that looks revoked by name may have a registration that this replica has not applied.
	if (len(call.Roles) == 1 || s.ledger.IsCredentialRevoked(credential)) && !call.ServedWhileRecovering {
		if err := s.awaitBarrier(ctx); err != nil {
			return err
		}
	}
	if s.ledger.IsCredentialRevoked(credential) {
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED,
			"the credential with serial number %x is revoked: an operator can issue and register a new one for %s", credential.GetSerialNumber(), credential.GetHolder())
	}
	return s.checkCredentialExpiry(credential)
}

// checkCredentialExpiry asks the ledger's clock too, because this node's may be slow.
// The connection closes at the expiry, but that timer does not follow a step of the clock.
func (s *server) checkCredentialExpiry(credential *fedfencev1.Credential) error {
	if majorityTimeMs, _ := s.replica.GetMajorityTime(); max(majorityTimeMs, s.node.ReadClock().UnixMilli()) > credential.GetExpiryMs() {
		return rpcerror.RejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_CREDENTIAL_REVOKED,
			"the credential with serial number %x expired at %v: an operator can renew it", credential.GetSerialNumber(), time.UnixMilli(credential.GetExpiryMs()).UTC())
	}
	return nil
}

// shareMajorityTime makes the node's handshakes and connections expire certificates by the majority's clock too.
// An unconfirmed time is not used: one that is ahead would keep out the peers that could correct it.
func (s *server) shareMajorityTime() {
	timeMs, isConfirmed := s.replica.GetMajorityTime()
	if !isConfirmed {
		timeMs = 0
	}
	s.node.SetMajorityTime(time.UnixMilli(timeMs))
}
