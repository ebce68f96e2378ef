package workload

import (
	"context"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// confirmRevocation fetches the latest receipt again, as a patient does who waits for the witness.
func (r *run) confirmRevocation(ctx context.Context, _ *rand.Rand) {
	if last := r.lastProof.Load(); last != nil {
		trace.AppendEvent(r.trace, &r.trace.Proofs, r.refetchProof(ctx, *last))
	}
}

func (r *run) refetchProof(ctx context.Context, event trace.Proof) trace.Proof {
	event.Call = r.recordCall(func(observe client.CallOption) error {
		response, err := r.auditor.GetPatientReceipt(ctx, event.Patient, event.Position, observe)
		event.File = response.GetReceipt()
		return err
	})
	return event
}

// waitForCosignatures records the receipt of the last revocation once the witness has confirmed it, or after the timeout.
func (r *run) waitForCosignatures(ctx context.Context) {
	last := r.lastProof.Load()
	if r.cluster.Witness == nil || last == nil {
		return
	}
	var event trace.Proof
	for start := time.Now(); time.Since(start) < recoveryTimeout && sleepUnlessCanceled(ctx, 100*time.Millisecond); {
		event = r.refetchProof(ctx, *last)
		if _, checkpoint, _ := strings.Cut(event.File, "\n\n"); r.cluster.Witness.CheckCosignatures(checkpoint).IsCosigned {
			break
		}
	}
	event.IsFinal = true
	trace.AppendEvent(r.trace, &r.trace.Proofs, event)
}
