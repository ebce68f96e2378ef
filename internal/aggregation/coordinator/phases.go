package coordinator

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"time"
)

// slowPublicationMs is the delay after a round's close from which the phases of its publication are logged at the info level.
const slowPublicationMs = 500

// phaseTimer records the durations of consecutive phases. A nil timer records nothing.
type phaseTimer struct {
	readClock   func() time.Time
	lastEndTime time.Time
	entries     []string
}

// endPhase attributes the time since the previous call to the named phase.
func (t *phaseTimer) endPhase(name string) {
	if t == nil {
		return
	}
	now := t.readClock()
	t.entries, t.lastEndTime = append(t.entries, fmt.Sprintf("%s:%d", name, now.Sub(t.lastEndTime).Milliseconds())), now
}

// startPhaseTimer begins with the phase from the round's close until now, which includes all earlier steps.
func (p *publication) startPhaseTimer() {
	readClock := p.config.Environment.ReadClock
	p.collection.phases = &phaseTimer{readClock: readClock, lastEndTime: readClock().Add(-time.Duration(p.getDelayMs()) * time.Millisecond)}
	p.collection.phases.endPhase("start")
}

func (p *publication) logPhases(ctx context.Context) {
	level, delayMs := slog.LevelDebug, p.getDelayMs()
	if delayMs >= slowPublicationMs {
		level = slog.LevelInfo
	}
	p.config.Logger.Log(ctx, level, "round ended", "study_id", p.studyID, "round", p.round.GetNumber(), "delay_ms", delayMs,
		"attempt_count", p.attemptCount, "phases_ms", strings.Join(p.collection.phases.entries, ","))
}
