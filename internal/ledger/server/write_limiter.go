package server

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/httpserver"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const limiterRetryInterval = 50 * time.Millisecond

var errWriteRate = rpcerror.NewUnavailable("the caller's other writes exceeded the rate limit until this one was canceled")

// getSignerAccount keeps a replaced key and a device from using the quota of the patient's current key.
func getSignerAccount(payload protocol.Payload) limits.Account {
	revocation, isRevocation := payload.(*protocol.Revocation)
	return limits.Account{Patient: payload.GetHeader().Patient, KeyGeneration: payload.GetHeader().KeyGeneration, IsSecondary: isRevocation && revocation.IsByDevice()}
}

// computeCharges lets neither retries nor a third party's replays, of accepted or of rejected writes, use up a patient's quota.
func (s *server) computeCharges(accounts []limits.Account, commands []*fedfencev1.Command) ([]limits.Charge, error) {
	charges := make([]limits.Charge, 0, 2*len(accounts))
	for i, a := range accounts {
		byteCount := proto.Size(commands[i]) + limits.PatientByteQuota.OverheadBytes
		// Most writes are the first of their patient in a long time, and need no lookup.
		if s.quotas.IsInUse(limits.PatientByteQuota, a) || slices.ContainsFunc(accounts[:i], func(other limits.Account) bool { return other.Patient == a.Patient }) {
			isRecorded, recordErr := s.ledger.IsRecorded(commands[i])
			isRejected, rejectionErr := s.ledger.IsWriteRejected(commands[i])
			if err := errors.Join(recordErr, rejectionErr); err != nil {
				return nil, err
			}
			if a.IsSecondary = a.IsSecondary || isRecorded || isRejected; isRecorded {
				byteCount = 0
			}
		}
		charges = append(charges, limits.Charge{Quota: limits.PatientWriteQuota, Account: a, Amount: 1}, limits.Charge{Quota: limits.PatientByteQuota, Account: a, Amount: byteCount})
	}
	return charges, nil
}

type proposeFunc func(context.Context, ...*fedfencev1.Command) ([]*fedfencev1.Result, error)

// awaitWriteTokens delays authenticated writes while one of their patients floods
// the ledger, except revocations that end a mandate. If commands has both kinds, it
// proposes those revocations at once. Proposing them again returns their records.
func (s *server) awaitWriteTokens(ctx context.Context, charges []limits.Charge, commands []*fedfencev1.Command, awaitBarrier func(context.Context) error, propose proposeFunc) error {
	for attempt := 0; !s.quotas.TakeTokens(charges, time.Now()); attempt++ {
		if attempt == 0 {
			s.metrics.delayedWrites.Inc()
			// Stale state could hide the mandate that a revocation ends.
			if err := awaitBarrier(ctx); err != nil {
				return err
			}
		}
		exempt, err := s.selectExemptRevocations(commands)
		if err != nil || len(exempt) == len(commands) {
			return err
		}
		if len(exempt) > 0 {
			if _, err := propose(ctx, exempt...); err != nil {
				return err
			}
		}
		// A flood of delayed writes must not keep other patients' connections out.
		httpserver.GetCall(ctx).BeginWait()
		err = timeutil.Sleep(ctx, limiterRetryInterval)
		if httpserver.GetCall(ctx).EndWait(); err != nil {
			return errWriteRate
		}
	}
	return nil
}

// selectExemptRevocations returns, for each active mandate that commands revoke, the first revocation that ends it.
func (s *server) selectExemptRevocations(commands []*fedfencev1.Command) (exempt []*fedfencev1.Command, err error) {
	ended := make(map[[2]uint32]bool)
	for _, command := range commands {
		if !isRevocation(command) {
			continue
		}
		mandates := s.ledger.FindEndedMandates(command)
		if len(mandates) == 0 {
			continue
		}
		if isRecorded, err := s.ledger.IsRecorded(command); err != nil {
			return nil, err
		} else if isRecorded {
			continue
		}
		previousCount := len(ended)
		for _, mandate := range mandates {
			ended[[2]uint32{mandate.GetStudyId(), mandate.GetIndex()}] = true
		}
		if len(ended) > previousCount {
			exempt = append(exempt, command)
		}
	}
	return exempt, nil
}
