package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	minCodeLifetimeMs = 1000
	maxCodeLifetimeMs = int64(30 * 24 * time.Hour / time.Millisecond)
)

type enrollmentService struct{ *server }

func (s enrollmentService) IssueEnrollmentCode(ctx context.Context, request *fedfencev1.IssueEnrollmentCodeRequest) (*fedfencev1.IssueEnrollmentCodeResponse, error) {
	lifetimeMs := request.GetLifetimeMs()
	if lifetimeMs < minCodeLifetimeMs || lifetimeMs > maxCodeLifetimeMs {
		return nil, rejectRequest(reasonInvalidArgument, "lifetime_ms is %d, expected %d (1 s) to %d (30 days)", lifetimeMs, minCodeLifetimeMs, maxCodeLifetimeMs)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	nowMs, _ := s.replica.GetLedgerTime()
	code := enrollmentCode{registrar: getCaller(ctx).Name, expirySeconds: uint32((nowMs + lifetimeMs + 999) / 1000), patient: protocol.NewID()}
	var currentGeneration uint32
	if len(request.GetPatientId()) > 0 {
		var err error
		if code.patient, err = protocol.IDFromBytes(request.GetPatientId()); err != nil {
			return nil, rejectRequest(reasonInvalidArgument, "patient_id: %v", err)
		}
		if currentGeneration = s.ledger.GetKeyGeneration(code.patient); currentGeneration == 0 {
			return nil, rejectRequest(reasonNotFound, "patient_id is not enrolled")
		}
	}
	key := s.deriveCodeKey(code.registrar)
	code.mac = code.computeMAC(key, currentGeneration+1)
	return &fedfencev1.IssueEnrollmentCodeResponse{
		Code: code.formatText(), PatientId: code.patient[:], KeyGeneration: currentGeneration + 1, ExpiryMs: code.getExpiryMs(),
	}, nil
}

func (s enrollmentService) RedeemEnrollmentCode(ctx context.Context, request *fedfencev1.RedeemEnrollmentCodeRequest) (*fedfencev1.RedeemEnrollmentCodeResponse, error) {
	code, err := parseEnrollmentCode(request.GetCode())
	if err != nil {
		return nil, rejectRequest(reasonInvalidArgument, "%v", err)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	key := s.deriveCodeKey(code.registrar)
	generation := s.ledger.GetKeyGeneration(code.patient)
	switch {
	case code.isForGeneration(key, generation+1):
		generation, err = s.registerKey(ctx, code, generation+1, request.GetPublicKey())
	case code.isForGeneration(key, generation):
		err = s.checkRepetition(code.patient, generation, request.GetPublicKey())
	default:
		err = rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_BAD_SIGNATURE, "code is mistyped, or is not a current code of this cluster")
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RedeemEnrollmentCodeResponse{PatientId: code.patient[:], KeyGeneration: generation}, nil
}

// deriveCodeKey returns a key that changes whenever a credential of the
// registrar is revoked, which cancels that registrar's unused codes.
func (s enrollmentService) deriveCodeKey(registrar string) [32]byte {
	revocationCount := s.ledger.CountRevocations(pki.Identity{Role: pki.RoleRegistrar, Name: registrar}.String())
	return sha256.Sum256(fmt.Appendf(nil, "%x %d", s.enrollmentKey, revocationCount))
}

// checkRepetition succeeds also after the code's expiry, so that a lost reply never loses a registered key.
func (s enrollmentService) checkRepetition(patient protocol.PatientID, generation uint32, publicKey []byte) error {
	registered, err := s.ledger.GetPatientKey(patient, generation)
	if err == nil && !bytes.Equal(registered, publicKey) {
		return rejectRequest(fedfencev1.RejectionReason_REJECTION_REASON_ALREADY_EXISTS, "code has been used with another key")
	}
	return err
}

// registerKey returns the generation of the new key. Of concurrent calls for one
// generation the state machine accepts one: a patient ID enrolls once, and a
// rotation names its generation. The request ID makes concurrent repetitions one command.
func (s enrollmentService) registerKey(ctx context.Context, code enrollmentCode, generation uint32, publicKey []byte) (uint32, error) {
	if nowMs, _ := s.replica.GetLedgerTime(); nowMs >= code.getExpiryMs() {
		rejection := newRejection(fedfencev1.RejectionReason_REJECTION_REASON_REQUEST_EXPIRED, "code expired at %d, and ledger time is %d", code.getExpiryMs(), nowMs)
		rejection.TimeMs = nowMs
		return 0, newRejectionError(rejection)
	}
	command := &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: code.patient[:], PublicKey: publicKey}}}
	if generation > 1 {
		digest := sha256.Sum256(fmt.Appendf(nil, "fedfence key rotation %v %d", code.patient, generation))
		command.RequestId = digest[:len(protocol.ID{})]
		command.Kind = &fedfencev1.Command_RotateKey{RotateKey: &fedfencev1.RotateKey{PatientId: code.patient[:], PublicKey: publicKey, KeyGeneration: generation}}
	}
	record, err := s.commitAsCaller(pki.AttachIdentity(ctx, pki.Identity{Role: pki.RoleRegistrar, Name: code.registrar}), command)
	return record.GetKeyGeneration(), err
}
