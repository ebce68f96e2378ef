package acceptance

import (
	"context"
	"flag"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
)

var isLong = flag.Bool("long-fairness", false, "run TestNoDeviceGetsMoreThanThreeTurnsAhead for 35 turns, against every honest device")

// collectSelections runs a device until ctx ends, and returns the rounds that selected it. An honest device keeps
// its appointments, and a lying one claims a short window. The others poll ten times per window, without their appointment's proof.
func (e *exchange) collectSelections(ctx context.Context, p *patient, behavior string, window time.Duration) map[uint64]bool {
	rounds, device := make(map[uint64]bool), e.Public.NewDevice(p.key)
	handleResult := func(result client.CheckInResult) {
		if result.Err != nil || rounds[result.Selection.Round] {
			return
		}
		if rounds[result.Selection.Round] = true; behavior == "regranting" {
			if receipt, err := p.Grant(ctx, e.newGrantRequest(p)); err == nil {
				p.mandate = receipt.GetGranted().GetIndex()
			}
		}
	}
	for config := (client.SessionConfig{Schedule: e.newDueSchedule(0)}); ctx.Err() == nil; {
		switch config.Handler = (&appointmentKeeper{client.Membership{Study: e.study.GetId(), Mandate: p.mandate}, handleResult}); behavior {
		case "lying":
			config.Deadline = time.Now().Add(window)
		case "polling", "regranting":
			config.Schedule = e.newDueSchedule(window / 10)
		}
		session := device.NewSession(config)
		if next, _ := session.GetNextTime(time.Now()); timeutil.Sleep(ctx, time.Until(next)) == nil {
			session.RunDueCalls(ctx)
		}
		session.Close()
	}
	return rounds
}

func TestNoDeviceGetsMoreThanThreeTurnsAhead(t *testing.T) {
	testprogram.SkipUnlessLong(t)
	const patientCount, cohortSize = 70, 20
	behaviors := []string{"polling", "regranting", "lying", "honest", "honest", "honest", "honest"}
	// The bound is a lead of two turns, and one that an honest patient may be behind the level. On a busy machine
	// an honest device can miss a round, so the short test compares with the lower quartile.
	turnCount, duration, window, honestRank := 6, 4*time.Second, 4*time.Second, 10
	if *isLong {
		turnCount, duration, window, honestRank = 35, 2*time.Second, time.Second, 0
	}
	e, roundCount := startExchange(t, localcluster.Options{LedgerCount: 1}), uint64(turnCount*patientCount/cohortSize)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute+time.Duration(roundCount)*duration)
	e.Context = ctx
	defer cancel()
	var devices sync.WaitGroup
	selections := make([]map[uint64]bool, patientCount)
	for i, p := range e.startContendedStudy(patientCount, cohortSize, duration) {
		devices.Go(func() { selections[i] = e.collectSelections(ctx, p, behaviors[i%len(behaviors)], window) })
	}
	e.WaitUntil("the rounds have passed", func() bool {
		study, _ := e.Researcher.GetStudy(e.Context, e.study.GetId())
		return study.GetLastRound().GetNumber() > roundCount
	})
	cancel()
	devices.Wait()
	counts, highest := make([]int, patientCount), make(map[string]int)
	for round := range roundCount + 1 {
		var honestCounts []int
		for i := range counts {
			if selections[i][round] {
				counts[i]++
			}
			if behavior := behaviors[i%len(behaviors)]; behavior == "honest" {
				honestCounts = append(honestCounts, counts[i])
			} else {
				highest[behavior] = max(highest[behavior], counts[i])
			}
		}
		slices.Sort(honestCounts)
		for behavior, count := range highest {
			assert.LessOrEqual(t, count, honestCounts[honestRank]+3, "%s in round %d", behavior, round)
		}
	}
	t.Log("turns:", counts)
	for behavior, count := range highest {
		require.Greater(t, count, turnCount/2, behavior)
	}
}
