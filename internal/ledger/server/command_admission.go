package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/rpcerror"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// diskHeadroomFactor allows for the copies of a command, and for earlier commands that are not yet flushed or compacted.
const diskHeadroomFactor = 64

var errQuota = rpcerror.NewUnavailable("the caller has used up its storage quota, which refills with time")

// admitCommands charges the commands of a caller with a credential, which are of one kind, before they are proposed.
// Its refusal is not final, because another replica may have admitted an earlier attempt.
func (s *server) admitCommands(ctx context.Context, commands ...*fedfencev1.Command) error {
	caller := getCaller(ctx)
	c := limits.Charge{Quota: limits.CommandQuotas[caller.Role], Account: limits.Account{Holder: caller.Name}}
	if !limits.IsNode(caller.Role) {
		for _, command := range commands {
			c.Amount += proto.Size(command) + c.Quota.OverheadBytes
		}
	}
	if !s.mayUseDiskReserve(commands[0]) {
		err := s.replica.CheckClusterDiskSpace(int64(c.Amount) * diskHeadroomFactor)
		if limits.IsNode(caller.Role) {
			// An aggregator sends every command to the leader, whose own disk must not stop rounds.
			err = s.replica.CheckMajorityDiskSpace()
		}
		if err != nil {
			return err
		}
	}
	switch {
	// The registrar of a benchmark cluster enrolls a whole population within minutes.
	case limits.IsNode(caller.Role), caller.Role == pki.RoleRegistrar && s.ledger.GetState().IsBenchmark:
	case isRevocation(commands[0]):
		return s.awaitWriteTokens(ctx, []limits.Charge{c}, commands, s.awaitBarrier, s.proposeCommands)
	case !s.quotas.TakeTokens([]limits.Charge{c}, time.Now()):
		return errQuota
	}
	return nil
}

// admitInitialModel precedes the staging of a model, which stays on the disks even if its study is not created.
func (s *server) admitInitialModel(ctx context.Context, sizeBytes int) error {
	const fileOverheadBytes = 64 << 10
	if !s.quotas.TakeTokens([]limits.Charge{{Quota: limits.InitialModelQuota, Account: limits.Account{Holder: getCaller(ctx).Name}, Amount: sizeBytes + fileOverheadBytes}}, time.Now()) {
		return errQuota
	}
	return nil
}

func isRevocation(command *fedfencev1.Command) bool {
	return command.GetRevocation() != nil || command.GetDeviceRemoval() != nil || command.GetRegistrarRevoke() != nil || command.GetRotateKey() != nil
}

// mayUseDiskReserve admits consent writes, and the commands that end a round, a study's use of data, or someone's access.
func (s *server) mayUseDiskReserve(command *fedfencev1.Command) bool {
	switch kind := command.Kind.(type) {
	case *fedfencev1.Command_AcquireEpoch, *fedfencev1.Command_Publish, *fedfencev1.Command_AbortRound,
		*fedfencev1.Command_RevokeCredential, *fedfencev1.Command_RotateSecret:
		return true
	case *fedfencev1.Command_OpenRound:
		// One aborted round tells the study's owner the cause.
		study, _ := s.ledger.GetStudy(kind.OpenRound.GetStudyId())
		return study.GetLastRound().GetState() != fedfencev1.RoundState_ROUND_STATE_ABORTED
	case *fedfencev1.Command_Review:
		study, err := s.ledger.GetStudy(kind.Review.GetStudyId())
		return kind.Review.GetDecision() == fedfencev1.ReviewDecision_REVIEW_DECISION_SUSPEND && err == nil && consent.CheckAcceptsGrants(study) == nil
	}
	return isRevocation(command)
}
