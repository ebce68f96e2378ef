package schedule

import "slices"

// assumedDriftMs is Timing.DriftMs before the first measurement. Its part decreases with each further one.
const assumedDriftMs = 80

// Predictor predicts when a study's next rounds open. It errs on the early side: an early
// device is told to wait, but a late one is lost to its round. The zero Predictor is ready for use.
type Predictor struct {
	latest RoundTimes
	// pausedRound is the latest round after which the study opened none for a time.
	pausedRound uint32
	// openDelaysMs holds the latest times from a round's close to the next one's open.
	openDelaysMs []int64
}

// RoundTimes describes a study's latest round. It is zero before the first.
type RoundTimes struct {
	Number          uint32
	OpenMs, CloseMs int64
	// IsOpen is set until the round is published or aborted.
	IsOpen bool
}

// RecordPause excludes the time until the next round's open from the predictions.
func (p *Predictor) RecordPause() { p.pausedRound = p.latest.Number }

// PredictTiming returns the timing of a study that opens no round before startMs. It is valid until its NextOpenMs at most.
func (p *Predictor) PredictTiming(round RoundTimes, startMs, durationMs, nowMs int64) Timing {
	// A round that should have opened is expected after its duration divided by overdueDivisor, or maxOverdueMs.
	const maxDelayCount, overdueDivisor, maxOverdueMs = 16, 20, 250
	if p.latest.Number > p.pausedRound && round.Number == p.latest.Number+1 {
		p.openDelaysMs = append(p.openDelaysMs[max(len(p.openDelaysMs)+1-maxDelayCount, 0):], max(round.OpenMs-p.latest.CloseMs, 0))
	}
	p.latest = round
	timing := Timing{Round: round.Number, OpenMs: round.OpenMs, NextOpenMs: startMs, DurationMs: durationMs, PeriodMs: durationMs, DriftMs: assumedDriftMs}
	delaysMs := slices.Sorted(slices.Values(p.openDelaysMs))
	// A single delay may be that of an outage.
	if len(delaysMs) > 1 {
		timing.PeriodMs += min(delaysMs[0], durationMs)
		timing.DriftMs = delaysMs[len(delaysMs)*3/4] - delaysMs[0] + 2*assumedDriftMs/int64(len(delaysMs))
		timing.UsualPeriodMs = durationMs + min(delaysMs[(len(delaysMs)-1)/2], durationMs)
	}
	if round.IsOpen {
		timing.NextOpenMs = max(startMs, round.CloseMs+timing.PeriodMs-durationMs)
	}
	if timing.NextOpenMs <= nowMs {
		timing.NextOpenMs = nowMs + min(durationMs/overdueDivisor+1, maxOverdueMs)
	}
	return timing
}
