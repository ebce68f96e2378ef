package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

// detectionTime is that in which aggregators notice a broken link, and end the round that it has affected.
const detectionTime = 10 * time.Second

// requireUnaffectedRounds requires that rounds publish on time, with every accepted update, for longer than a resignation lasts.
func (e *exchange) requireUnaffectedRounds() {
	const roundCount = 25
	e.RunFor(detectionTime)
	first := e.getRoundNumber()
	e.waitForRoundEnd(first)
	startTime := e.GetElapsedTime()
	for number := first + 1; number <= first+roundCount; number++ {
		round, mandates := e.waitForRoundEnd(number), make(map[uint32]bool)
		requirePublished(e.t, round)
		for _, a := range e.admissions {
			if a.upload.Round == number {
				mandates[a.upload.Mandate] = true
			}
		}
		require.Len(e.t, mandates, int(round.GetCounts().GetAccepted()), "round %d", number)
	}
	require.Less(e.t, e.GetElapsedTime()-startTime, roundCount*roundDuration*5/4)
}

// Each bit of mask cuts one direction between two aggregators.
func TestRoundsPublishWithAnyLinksBetweenAggregatorsCut(t *testing.T) {
	testprogram.SkipIfShort(t)
	for mask := 1; mask < 1<<(2*aggregatorCount); mask++ {
		t.Run(fmt.Sprintf("%06b", mask), func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 30})
			for bit := range 2 * aggregatorCount {
				if from := bit / 2; mask>>bit&1 == 1 {
					e.blockedCalls[[2]string{getAggregatorName(from), getAggregatorName((from + 1 + bit%2) % aggregatorCount)}] = true
				}
			}
			e.requireUnaffectedRounds()
		})
	}
}

func TestCoordinatorThatReachesOneReplicaResigns(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 30})
	p := e.findProcess(e.getStudy(1).GetCoordinator())
	for _, replica := range e.Replicas[1:] {
		e.Network.BlockLink(p.name, replica.Name)
	}
	e.requireUnaffectedRounds()
	require.True(t, p.coordinator.NewPresence().GetDeclinesCoordination())
	e.Network.UnblockLinks()
	e.waitUntil("the aggregator is a candidate again", func() bool { return !p.coordinator.NewPresence().GetDeclinesCoordination() })
}

func TestCoordinatorThatCannotStageGivesUpOnlyThatStudy(t *testing.T) {
	e := newRunningExchange(t, options{studyCount: 8, patientCount: 12})
	p := e.findProcess(e.getStudy(1).GetCoordinator())
	p.unstagedStudy = 1
	requirePublished(t, e.waitForRoundEnd(e.getRoundNumber()))
	e.requireUnaffectedRounds()
	require.True(t, slices.ContainsFunc(p.view.ListStudyIDs(), func(id uint32) bool { return e.getStudy(id).GetCoordinator() == p.name }))
}

func TestLeaderKeepsTheAddressOfARunningAggregator(t *testing.T) {
	e := newRunningExchange(t, options{})
	claimName := func() (listedAddress string) {
		request := &fedfencev1.HeartbeatRequest{Presence: &fedfencev1.AggregatorPresence{Name: e.processes[0].name, PeerAddress: "other"}}
		var reply *peerv1.Response
		e.FindLeader().SubmitRequest(&peerv1.Request{Kind: &peerv1.Request_Heartbeat{Heartbeat: request}}, func(response *peerv1.Response) { reply = response })
		e.waitUntil("the heartbeat is answered", func() bool { return reply != nil })
		return reply.GetHeartbeat().GetAggregators()[0].GetPeerAddress()
	}
	require.Empty(t, claimName())
	e.processes[0].crashProcess()
	e.RunFor(2 * time.Second)
	require.Equal(t, "other", claimName())
}
