package replica

import (
	"context"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
)

const (
	scrubBytesPerSecond = 2 << 20
	// scrubInterval precedes each pass over the log and the ledger.
	scrubInterval = time.Minute
)

// VerifyFiles reads the Raft log and the ledger's database. Damage is no error: IsDataDamaged
// reports it, and the replica stops for its quarantine once the other voters are a majority.
func (r *Replica) VerifyFiles(ctx context.Context) error {
	return r.verifyFiles(func(int) error { return ctx.Err() })
}

// IsDataDamaged reports whether VerifyFiles, the scrub or a snapshot has found damage.
func (r *Replica) IsDataDamaged() bool { return r.latentDamage.Load() != nil }

func (r *Replica) verifyFiles(afterFile func(sizeBytes int) error) error {
	damage, err := r.storage.FindDamage(afterFile)
	r.reportDamage(damage)
	return err
}

// reportDamage ignores nil.
func (r *Replica) reportDamage(damage error) {
	if damage != nil && r.latentDamage.CompareAndSwap(nil, &damage) {
		r.config.Logger.Error("a stored file is damaged: the replica will rejoin empty once the other voters are a majority", "error", damage)
		r.stepCore(r.core.ReportDamage)
	}
}

func (r *Replica) scrubFiles() {
	for timeutil.Sleep(r.lifetime, scrubInterval) == nil {
		err := r.verifyFiles(func(sizeBytes int) error {
			return timeutil.Sleep(r.lifetime, time.Duration(sizeBytes)*time.Second/scrubBytesPerSecond)
		})
		if err != nil && r.lifetime.Err() == nil {
			r.config.Logger.Warn("the scrub of the log and the ledger is incomplete and will be repeated", "error", err)
		}
	}
}

// checkLatentDamage returns a fatal error once the cluster can continue without this replica's damaged data.
func (r *Replica) checkLatentDamage() error {
	damage := r.latentDamage.Load()
	if damage == nil {
		return nil
	}
	var canDiscard bool
	if r.stepCore(func() { canDiscard = r.core.CanDiscardData() }); !canDiscard {
		return nil
	}
	return r.storage.RecordDamage(*damage)
}
