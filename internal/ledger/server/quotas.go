package server

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// quota is a token bucket for what one caller stores. Each replica counts in its own memory.
type quota struct {
	// The caller may use burst units at once, and then one per interval.
	burst    int64
	interval time.Duration
	// maxDebt, unless 0, caps the delay that one large batch causes afterwards.
	maxDebt time.Duration
	// overheadBytes is added for each command. It stands for index rows, Merkle nodes and rewritten state.
	overheadBytes int
}

var (
	patientWriteQuota = &quota{burst: 200, interval: 10 * time.Millisecond, maxDebt: 4 * time.Second}
	patientByteQuota  = &quota{burst: 4 << 20, interval: time.Second / 256, overheadBytes: 256}
	initialModelQuota = &quota{burst: 4 << 30, interval: time.Second / (16 << 10)}
	// commandQuotas has each client role whose calls add records.
	commandQuotas = map[pki.Role]*quota{
		pki.RoleRegistrar:  {burst: 1 << 30, interval: time.Second / (16 << 10), overheadBytes: 256},
		pki.RoleResearcher: {burst: 128 << 20, interval: time.Second / 1024, overheadBytes: 4 << 10},
		pki.RoleReviewer:   {burst: 128 << 20, interval: time.Second / 1024, overheadBytes: 4 << 10},
		pki.RoleOperator:   {burst: 32 << 20, interval: time.Second / 1024, overheadBytes: 4 << 10},
	}
)

func (q *quota) getBurstDuration() time.Duration { return time.Duration(q.burst) * q.interval }

// account is the holder of a credential, or one key generation of a patient.
type account struct {
	holder        string
	patient       protocol.PatientID
	keyGeneration uint32
	// isSecondary marks the writes that others than the patient can send.
	isSecondary bool
}

type charge struct {
	quota *quota
	account
	amount int
}

// diskHeadroomFactor allows for the copies of a command, and for earlier commands that are not yet flushed or compacted.
const diskHeadroomFactor = 64

var errQuota = newUnavailableError("the caller has used up its storage quota, which refills with time")

// admitCommands charges the commands of a caller with a credential, which are of one kind, before they are proposed.
// Its refusal is not final, because another replica may have admitted an earlier attempt.
func (s *server) admitCommands(ctx context.Context, commands ...*fedfencev1.Command) error {
	caller := getCaller(ctx)
	c := charge{quota: commandQuotas[caller.Role], account: account{holder: caller.Name}}
	if !isNode(caller.Role) {
		for _, command := range commands {
			c.amount += proto.Size(command) + c.quota.overheadBytes
		}
	}
	if !s.mayUseDiskReserve(commands[0]) {
		err := s.replica.CheckClusterDiskSpace(int64(c.amount) * diskHeadroomFactor)
		if isNode(caller.Role) {
			// An aggregator sends every command to the leader, whose own disk must not stop rounds.
			err = s.replica.CheckMajorityDiskSpace()
		}
		if err != nil {
			return err
		}
	}
	switch {
	// The registrar of a benchmark cluster enrolls a whole population within minutes.
	case isNode(caller.Role), caller.Role == pki.RoleRegistrar && s.ledger.GetState().IsBenchmark:
	case isRevocation(commands[0]):
		return s.awaitWriteTokens(ctx, []charge{c}, commands, s.awaitBarrier, s.proposeCommands)
	case !s.quotas.takeTokens([]charge{c}, time.Now()):
		return errQuota
	}
	return nil
}

// admitInitialModel precedes the staging of a model, which stays on the disks even if its study is not created.
func (s *server) admitInitialModel(ctx context.Context, sizeBytes int) error {
	const fileOverheadBytes = 64 << 10
	if !s.quotas.takeTokens([]charge{{initialModelQuota, account{holder: getCaller(ctx).Name}, sizeBytes + fileOverheadBytes}}, time.Now()) {
		return errQuota
	}
	return nil
}

func isRevocation(command *fedfencev1.Command) bool {
	return command.GetRevocation() != nil || command.GetRegistrarRevoke() != nil || command.GetRotateKey() != nil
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
