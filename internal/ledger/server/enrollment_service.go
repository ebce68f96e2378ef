package server

import (
	"context"
	"crypto/sha256"
	"fmt"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	minCodeLifetimeMs = 1000
	maxCodeLifetimeMs = int64(30 * 24 * time.Hour / time.Millisecond)
)

type enrollmentService struct{ *server }

func (s enrollmentService) IssueEnrollmentCode(ctx context.Context, request *fedfencev1.IssueEnrollmentCodeRequest) (*fedfencev1.IssueEnrollmentCodeResponse, error) {
	code, err := s.newCallerCode(ctx, request.GetLifetimeMs())
	if err != nil {
		return nil, err
	}
	code.patient = protocol.NewInvitedID()
	var currentGeneration uint32
	if len(request.GetPatientId()) > 0 {
		if code.patient, err = protocol.IDFromBytes(request.GetPatientId()); err != nil {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "patient_id: %v", err)
		}
		if currentGeneration = s.ledger.GetKeyGeneration(code.patient); currentGeneration == 0 {
			return nil, rpcerror.RejectRequest(rpcerror.ReasonNotFound, "patient_id is not enrolled")
		}
	}
	key := s.deriveCodeKey(code.registrar)
	code.closureCount = s.ledger.CountClosures(code.patient)
	code.mac = code.computeMAC(key, currentGeneration+1)
	return &fedfencev1.IssueEnrollmentCodeResponse{
		Code: code.formatText(), PatientId: code.patient[:], KeyGeneration: currentGeneration + 1, ExpiryMs: code.getExpiryMs(),
		AccountClosed: s.ledger.IsAccountClosed(code.patient),
	}, nil
}

func (s enrollmentService) RedeemEnrollmentCode(ctx context.Context, request *fedfencev1.RedeemEnrollmentCodeRequest) (*fedfencev1.RedeemEnrollmentCodeResponse, error) {
	code, err := parseEnrollmentCode(request.GetCode())
	if err != nil {
		return nil, rpcerror.RejectRequest(rpcerror.ReasonInvalidArgument, "%v", err)
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	code.secretGeneration, code.closureCount = s.ledger.GetState().GetLedgerSecretGeneration(), s.ledger.CountClosures(code.patient)
	if _, err := s.getSecrets(); err != nil {
		return nil, err
	}
	revocationCount := s.countRegistrarRevocations(code.registrar)
	generation := s.ledger.GetKeyGeneration(code.patient)
	if code.isForGeneration(s.deriveCodeKeyAt(revocationCount), generation+1) {
		generation, err = s.registerKey(ctx, code, revocationCount, generation+1, request.GetPublicKey())
	} else {
		err = s.checkOutdatedCode(code, generation, request.GetPublicKey())
	}
	if err != nil {
		return nil, err
	}
	return &fedfencev1.RedeemEnrollmentCodeResponse{PatientId: code.patient[:], KeyGeneration: generation}, nil
}

// deriveCodeKey returns a key that changes whenever a credential of the
// registrar is revoked, which cancels that registrar's unused codes.
func (s enrollmentService) deriveCodeKey(registrar string) [32]byte {
	return s.deriveCodeKeyAt(s.countRegistrarRevocations(registrar))
}

func (s enrollmentService) countRegistrarRevocations(registrar string) int {
	return s.ledger.CountRevocations(pki.Identity{Role: pki.RoleRegistrar, Name: registrar}.String())
}

func (s enrollmentService) deriveCodeKeyAt(revocationCount int) [32]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%x %d", s.node.GetSecrets().DeriveKey("fedfence enrollment code v1"), revocationCount))
}

// registerKey returns the generation of the new key. Of concurrent calls for one
// generation the state machine accepts one: a patient ID enrolls once, and a
// rotation names its generation. The request ID makes concurrent repetitions one command.
// revocationCount is that of the key which verified the code.
func (s enrollmentService) registerKey(ctx context.Context, code enrollmentCode, revocationCount int, generation uint32, publicKey []byte) (uint32, error) {
	if err := s.checkCodeExpiry(ctx, code); err != nil {
		// Another attempt may have committed before the expiry did. None can afterwards, from cluster version 4.
		if currentGeneration := s.ledger.GetKeyGeneration(code.patient); currentGeneration >= generation {
			return currentGeneration, s.checkOutdatedCode(code, currentGeneration, publicKey)
		}
		return 0, err
	}
	command := code.buildCommand(s.ledger.GetState().ClusterVersion, revocationCount, generation, publicKey)
	record, err := s.commitAsCaller(pki.AttachIdentity(ctx, pki.Identity{Role: pki.RoleRegistrar, Name: code.registrar}), command)
	return record.GetKeyGeneration(), err
}

func (c enrollmentCode) buildCommand(clusterVersion uint32, revocationCount int, generation uint32, publicKey []byte) *fedfencev1.Command {
	command := &fedfencev1.Command{Kind: &fedfencev1.Command_Enroll{Enroll: &fedfencev1.Enroll{PatientId: c.patient[:], PublicKey: publicKey}}}
	if generation > 1 {
		command = c.buildRotation(generation, publicKey)
	}
	if clusterVersion >= statemachine.QuotaClusterVersion {
		command.RegistrarRevocationCount = new(uint32(revocationCount))
	}
	if clusterVersion >= statemachine.ArchiveClusterVersion {
		command.CodeConditions = &fedfencev1.CodeConditions{ExpiryMs: c.getExpiryMs(), SecretGeneration: c.secretGeneration, ClosureCount: c.closureCount}
	}
	return command
}

// checkCodeExpiry rejects a code only once a committed entry shows its expiry, so that the rejection is final.
func (s enrollmentService) checkCodeExpiry(ctx context.Context, code enrollmentCode) error {
	hasEstimatedExpiry := s.estimateTimeMs() >= code.getExpiryMs()
	if hasEstimatedExpiry {
		if err := s.awaitCommittedTime(ctx, code.getExpiryMs()); err != nil {
			return err
		}
	}
	if rejection := statemachine.CheckCodeExpiry(code.getExpiryMs(), s.ledger.GetState().TimeMs); rejection != nil {
		return rpcerror.WrapRejection(rejection)
	}
	if hasEstimatedExpiry {
		return rpcerror.NewUnavailable("the code has expired by this replica's clock, but no majority has confirmed that time")
	}
	return nil
}
