package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
)

const (
	// stormInterval is that of 200 revocations a second.
	stormInterval = 5 * time.Millisecond
	// transferBytes is the size that a sum and a model have on a link: that of the largest model in workloads/three_sites.json.
	transferBytes = 200_000
	// A link has 100 Mbit/s, and a narrow one a tenth of that.
	byteTime, narrowByteTime = 80 * time.Nanosecond, 800 * time.Nanosecond
	// minRetransmissionDelay is the least delay, beyond a round trip, of a lost segment.
	minRetransmissionDelay = 20 * time.Millisecond
)

var threeSites = []string{"hanoi", "saigon", "danang"}

// wideAreaNetwork connects the sites. Each has the replica and the aggregator of its index.
type wideAreaNetwork struct {
	*exchange
	// getRoundTrip includes the jitter.
	getRoundTrip    func(first, second string) time.Duration
	lossProbability float64
	// narrowLink is a pair of sites, or zero.
	narrowLink [2]string
	// idleTimes has, by sending and receiving site, when the link will have sent its queue.
	idleTimes map[[2]string]time.Duration
	// arrivalTimes has, by sending and receiving node, the arrival of the last message.
	arrivalTimes map[[2]string]time.Duration
}

// getSite returns "" in an exchange without sites.
func (e *exchange) getSite(nodeName string) string {
	if len(e.sites) == 0 {
		return ""
	}
	return e.sites[nodeName[len(nodeName)-1]-'0']
}

// queueBytes returns when a link will have sent sizeBytes more. Its queue is first in, first out, so a model delays Raft.
func (n *wideAreaNetwork) queueBytes(link [2]string, sizeBytes int) time.Duration {
	timePerByte := byteTime
	if slices.Contains(n.narrowLink[:], link[0]) && slices.Contains(n.narrowLink[:], link[1]) {
		timePerByte = narrowByteTime
	}
	n.idleTimes[link] = max(n.idleTimes[link], n.GetElapsedTime()) + time.Duration(sizeBytes)*timePerByte
	return n.idleTimes[link] - n.GetElapsedTime()
}

// getDelay has a jitter of a tenth of the round trip. Servers use TCP, so a loss delays a message and those behind it.
func (n *wideAreaNetwork) getDelay(from, to string, sizeBytes int) time.Duration {
	link := [2]string{n.getSite(from), n.getSite(to)}
	if link[0] == link[1] {
		return 0
	}
	roundTrip := n.getRoundTrip(link[0], link[1])
	delay := n.queueBytes(link, sizeBytes) + roundTrip*9/20 + n.DrawDuration(roundTrip/20+1)
	if n.Random.Float64() < n.lossProbability {
		delay += roundTrip + minRetransmissionDelay
	}
	connection := [2]string{from, to}
	n.arrivalTimes[connection] = max(n.arrivalTimes[connection]+time.Microsecond, n.GetElapsedTime()+delay)
	return n.arrivalTimes[connection] - n.GetElapsedTime()
}

// connectSites restarts the replicas on the new links, because a round trip that grows in operation counts as congestion.
func (n *wideAreaNetwork) connectSites() {
	n.idleTimes, n.Network.GetLinkDelay = make(map[[2]string]time.Duration), n.getDelay
	n.arrivalTimes, n.Network.MaxDelay = make(map[[2]string]time.Duration), time.Microsecond
	n.onStep = func(p *process, _ uint32, s step) time.Duration {
		for _, site := range n.sites {
			if link, ok := map[step][2]string{stepCollectSums: {site, n.getSite(p.name)}, stepStageModel: {n.getSite(p.name), site}}[s]; ok && link[0] != link[1] {
				n.queueBytes(link, transferBytes)
			}
		}
		return 0
	}
	for _, replica := range n.Replicas {
		replica.CrashProcess()
	}
	for _, replica := range n.Replicas {
		replica.StartProcess()
	}
	n.waitUntil("the ledger is healthy", n.IsHealthy)
	n.Replicas[0].SetLeaderPreference(n.sites[0])
	n.waitUntil("the leader and the coordinator are in the preferred site", func() bool {
		return n.FindLeader() == n.Replicas[0] && n.getStudy(1).GetCoordinator() == n.processes[0].name
	})
}

// runStormRound revokes 200 contributors a second, from 2 s before the next round's close until its end. Each then signs again.
func (e *exchange) runStormRound() (round *fedfencev1.Round, maxRevocationTime time.Duration) {
	number := e.getRoundNumber() + 1
	e.waitUntil("the round is about to close", func() bool {
		return e.getRoundNumber() == number && e.GetTrueTimeMs() > e.getStudy(1).GetLastRound().GetCloseTimeMs()-2000
	})
	contributors, pendingCount := e.listContributors(number), 0
	var revokeNext func()
	revokeNext = func() {
		if round != nil {
			return
		}
		require.NotEmpty(e.t, contributors, "every contributor has revoked, and the round has not ended")
		p, sendTime := contributors[0], e.GetElapsedTime()
		contributors = contributors[1:]
		pendingCount++
		p.sendRevocation(1, func(record *fedfencev1.Record) {
			pendingCount--
			maxRevocationTime, p.previousPositions[1] = max(maxRevocationTime, e.GetElapsedTime()-sendTime), record.GetPosition()
			p.grantMandate(1, scope, longLifetime)
		})
		e.ScheduleAction(stormInterval, revokeNext)
	}
	revokeNext()
	round = e.waitForRoundEnd(number)
	e.waitUntil("every revocation is acknowledged", func() bool { return pendingCount == 0 })
	return round, maxRevocationTime
}

// P9. With "equal" links every majority needs a long one, as after the loss of a near site.
func TestEveryRoundIsPublishedInAStormAtAnySupportedRoundTrip(t *testing.T) {
	testprogram.SkipIfShort(t)
	for seed, roundTripMs := range []int{0, 20, 50, 100, 200, 350, 500} {
		for _, topology := range []string{"equal", "one distant", "narrow"} {
			t.Run(fmt.Sprintf("%s/%dms", topology, roundTripMs), func(t *testing.T) {
				if !slices.Contains([]string{"narrow/20", "one distant/200", "equal/500"}, fmt.Sprintf("%s/%d", topology, roundTripMs)) {
					testprogram.SkipUnlessLong(t)
				}
				t.Parallel()
				// In the smaller cohort, aggregators compete for the last quota.
				cohortSize := map[string]int{"narrow": 1400}[topology]
				e := newExchange(t, options{seed: uint64(seed), sites: threeSites, patientCount: 2000, cohortSize: cohortSize, followsAppointments: true, longRoundDuration: 10 * time.Second})
				n := &wideAreaNetwork{exchange: e, lossProbability: 0.001, getRoundTrip: func(first, second string) time.Duration {
					if topology == "one distant" && first != "danang" && second != "danang" {
						return time.Duration(min(roundTripMs, 30)) * time.Millisecond
					}
					return time.Duration(roundTripMs) * time.Millisecond
				}}
				if topology == "narrow" {
					n.narrowLink = [2]string{"hanoi", "saigon"}
				}
				n.connectSites()
				for range 3 {
					round, maxRevocationTime := e.runStormRound()
					requirePublished(t, round)
					t.Logf("published after %d ms and %d attempts, %d of %d selected, %d excluded, longest revocation %v",
						round.GetEndTimeMs()-round.GetCloseTimeMs(), round.GetCounts().GetPublishAttempts(),
						round.GetCounts().GetSelected(), round.GetPlan().GetCoveredCount(), round.GetCounts().GetExcluded(), maxRevocationTime)
					require.GreaterOrEqual(t, round.GetCounts().GetExcluded(), uint32(200))
					require.GreaterOrEqual(t, round.GetCounts().GetSelected(), min(uint32(e.cohortSize), round.GetPlan().GetCoveredCount())*99/100)
				}
				e.Network.GetLinkDelay = nil
			})
		}
	}
}

// listContributors is listUploaders for thousands of patients.
func (e *exchange) listContributors(round uint64) []*patient {
	isAdmitted := make(map[uint32]bool)
	for _, a := range e.admissions {
		isAdmitted[a.upload.Mandate] = isAdmitted[a.upload.Mandate] || a.upload.Round == round
	}
	return slices.DeleteFunc(slices.Clone(e.patients), func(p *patient) bool { return !isAdmitted[p.mandates[1]] })
}
