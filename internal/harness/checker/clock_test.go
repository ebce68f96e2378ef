package checker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestClockStepNeitherCausesNorHidesAViolation(t *testing.T) {
	const stepMs = revokeMs + 500
	// A revocation follows the publication in the ledger, and is acknowledged at ledger time acknowledgedMs.
	listViolations := func(size time.Duration, acknowledgedMs int64, isRecorded bool) []Violation {
		f := newFixture(t, newCorrectBehavior())
		getLastEvent[*history.Audit](f).Response.Position++
		f.commitWrite(publishMs, &protocol.Revocation{Header: newHeader(revokedMandate)})
		getLastEvent[*history.ConsentWrite](f).Request = newRequest("ledger-0", acknowledgedMs-1)
		start := history.ConvertLedgerTime(stepMs)
		for _, event := range listEvents[history.Operation](f) {
			if request := event.GetRequest(); request.Scheduled > start {
				request.ShiftTimes(-size, -size)
			}
		}
		if isRecorded {
			f.addAcknowledgement(&history.ClockStep{Interval: history.Interval{Start: start, End: start.Add(time.Second)}, Size: size})
		}
		return f.checkEvents().Violations
	}
	require.NotEmpty(t, listViolations(3*time.Second, closeMs, false))
	for _, size := range []time.Duration{3 * time.Second, -3 * time.Second} {
		require.Empty(t, listViolations(size, closeMs, true))
		violations := listViolations(size, closeMs-1, true)
		require.Len(t, violations, 1)
		require.Contains(t, violations[0].Description, "acknowledged 1ms before the round closed")
	}
}
