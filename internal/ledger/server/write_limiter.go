package server

import (
	"cmp"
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

// errRevocationBlocked means that a wait of the whole batch would reorder a revocation, or withhold its receipt for another patient's quota.
var errRevocationBlocked = errors.New("the batch has a revocation that must not wait for its other writes")

// writeQuotaExceeded is the outcome of a write that cannot wait for its quota, because of the other writes of its batch.
var writeQuotaExceeded = &fedfencev1.Rejection{
	Reason: reasonQuotaExceeded, IsRetryable: true, Message: "the patient's writes exceed their quota, and the rest of the batch cannot wait: send this write again",
}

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

// admitWrites returns the commands to propose, in order. It waits until all are within their quotas, if mayWait and
// that harms no revocation. Otherwise it omits the writes of each patient beyond a quota, except revocations that end a mandate.
func (s *server) admitWrites(ctx context.Context, accounts []limits.Account, commands []*fedfencev1.Command, mayWait bool) ([]*fedfencev1.Command, error) {
	charges, err := s.computeCharges(accounts, commands)
	if err != nil {
		return nil, err
	}
	if mayWait {
		if err := s.awaitWriteTokens(ctx, charges, commands, s.awaitBarrier, s.proposeCommands); !errors.Is(err, errRevocationBlocked) {
			return commands, err
		}
	}
	// A patient's writes are admitted together, so that no grant commits without the revocation that follows it.
	patientCharges, refusedPatients := make(map[protocol.PatientID][]limits.Charge), make(map[protocol.PatientID]bool)
	for _, charge := range charges {
		patientCharges[charge.Patient] = append(patientCharges[charge.Patient], charge)
	}
	for patient, charges := range patientCharges {
		if !s.quotas.TakeTokens(charges, time.Now()) {
			refusedPatients[patient] = true
		}
	}
	if len(refusedPatients) == 0 {
		return commands, nil
	}
	if err := s.awaitBarrier(ctx); err != nil {
		return nil, err
	}
	exempt, err := s.selectExemptRevocations(commands)
	var admitted []*fedfencev1.Command
	for i, command := range commands {
		if !refusedPatients[accounts[i].Patient] || slices.Contains(exempt, command) {
			admitted = append(admitted, command)
		}
	}
	return admitted, err
}

// awaitWriteTokens delays authenticated writes while one of their patients floods
// the ledger, except revocations that end a mandate. If commands has both kinds, it proposes
// those revocations at once, or returns errRevocationBlocked. Proposing them again returns their records.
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
			if err := s.checkEarlyRevocations(charges, commands, exempt); err != nil {
				return err
			}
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

// checkEarlyRevocations returns errRevocationBlocked unless all charges are one patient's, and exempt overtakes no unrecorded command.
func (s *server) checkEarlyRevocations(charges []limits.Charge, commands, exempt []*fedfencev1.Command) error {
	if slices.ContainsFunc(charges, func(charge limits.Charge) bool { return charge.Patient != charges[0].Patient }) {
		return errRevocationBlocked
	}
	for _, command := range commands[:slices.Index(commands, exempt[len(exempt)-1])] {
		if isRecorded, err := s.ledger.IsRecorded(command); err != nil || !isRecorded && !slices.Contains(exempt, command) {
			return cmp.Or(err, errRevocationBlocked)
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
