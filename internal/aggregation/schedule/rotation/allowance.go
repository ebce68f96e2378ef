package rotation

import "cmp"

// The allowance is the time between a round's close and the next round's due time, in which the round is published.
const (
	// MinAllowanceMs is that of a study's first round. Growth from it only makes appointments early, and an early device keeps its round.
	MinAllowanceMs = 300
	maxAllowanceMs = 900
	// allowanceDivisor bounds the allowance of a short round to a part of its duration.
	allowanceDivisor = 10
	allowanceStepMs  = 100
)

func (p Plan) getAllowanceMs() int64 { return int64(cmp.Or(p.AllowanceMs, maxAllowanceMs)) }

// ChooseNextAllowance returns Plan.AllowanceMs of the round after r, which has this number and ended publicationMs after its close.
//
// Each change makes the existing appointments inaccurate. The allowance therefore grows only if two rounds in a row
// have exceeded it, so not after a single fault. It shrinks rarely and by one step, because a late device misses its round.
func (r Round) ChooseNextAllowance(number uint64, publicationMs int64) uint32 {
	const shrinkingRoundCount = 16
	allowanceMs := r.getAllowanceMs()
	switch {
	case publicationMs > allowanceMs && r.OpenMs-r.DueMs > allowanceStepMs:
		allowanceMs = min((publicationMs/allowanceStepMs+1)*allowanceStepMs, maxAllowanceMs)
	case 2*publicationMs < allowanceMs && number%shrinkingRoundCount == 0:
		allowanceMs = max(allowanceMs-allowanceStepMs, MinAllowanceMs)
	}
	return uint32(allowanceMs)
}
