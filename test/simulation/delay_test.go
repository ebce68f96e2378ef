package simulation

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/coordinator"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
)

func (r *mirroredRound) requireCompleteVersion() {
	require.EqualValues(r.t, len(r.patients), r.getManifest(r.number).GetCardinality())
}

// delayMessages adds delay to each message between two aggregators, for duration.
func (e *exchange) delayMessages(delay, duration time.Duration) {
	e.linkDelays = make(map[[2]string]time.Duration)
	for _, from := range e.processes {
		for _, to := range e.processes {
			if from != to {
				e.linkDelays[[2]string{from.name, to.name}] = delay
			}
		}
	}
	e.ScheduleAction(duration, func() { clear(e.linkDelays) })
}

func (e *exchange) pauseReplicas(duration time.Duration) {
	for _, replica := range e.Replicas {
		replica.PauseProcess(duration)
	}
}

// Each aggregator has accepted a third of the updates, so no two links and no two processes are dispensable.
func TestDelayAtTheCloseLosesNoUpdate(t *testing.T) {
	pauseAggregators := func(e *exchange, coordinatorDuration, peerDuration time.Duration) {
		for _, p := range e.processes {
			p.pauseProcess(peerDuration)
		}
		e.findProcess(e.getStudy(1).GetCoordinator()).pauseProcess(coordinatorDuration)
	}
	for name, injectDelay := range map[string]func(*exchange){
		"two aggregators pause": func(e *exchange) { pauseAggregators(e, 0, 5*time.Second) },
		"links queue for 1.5 s": func(e *exchange) { e.delayMessages(750*time.Millisecond, 15*time.Second) },
		"links stall for 5 s":   func(e *exchange) { e.delayMessages(5*time.Second, 5*time.Second) },
		"sums stall for 12 s": func(e *exchange) {
			e.getSumFailureDelay = func(_ *process, call coordinator.CollectCall) time.Duration { return call.Timeout }
			e.ScheduleAction(12*time.Second, func() { e.getSumFailureDelay = nil })
		},
		"ledger pauses": func(e *exchange) { e.pauseReplicas(6 * time.Second) },
		"all pause, and the coordinator resumes first": func(e *exchange) {
			e.pauseReplicas(10 * time.Second)
			pauseAggregators(e, 10*time.Second, 14*time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newSpreadRound(t)
			r.runUntilBeforeClose(100 * time.Millisecond)
			injectDelay(r.exchange)
			r.requireCompleteVersion()
		})
	}
}

// newSpreadRound returns an open round of 8 s in which every patient has uploaded to a random aggregator.
func newSpreadRound(t *testing.T) *mirroredRound {
	e := newRunningExchange(t, options{seed: *firstSeed, patientCount: 30, cohortSize: 100, longRoundDuration: 8 * time.Second})
	return &mirroredRound{exchange: e, number: e.waitForUploads()}
}

func TestPauseOfAllServersDuringACollectionMovesNoStudy(t *testing.T) {
	for _, target := range []step{stepCollectSets, stepCollectSums} {
		t.Run(string(target), func(t *testing.T) {
			r := newSpreadRound(t)
			epoch := r.getStudy(1).GetEpoch()
			r.interceptStep(target, func(current *process) time.Duration {
				// The calls have started by then. The coordinator resumes first, and finds their timeouts expired.
				r.ScheduleAction(time.Microsecond, func() {
					r.pauseReplicas(3 * time.Second)
					for _, p := range r.processes {
						p.pauseProcess(3300 * time.Millisecond)
					}
					current.pauseProcess(3 * time.Second)
				})
				return 0
			})
			r.requireCompleteVersion()
			require.Equal(t, epoch, r.getStudy(1).GetEpoch())
		})
	}
}

// Neither the new leader nor the restarted aggregator knows the others, which hold every update.
func TestAggregatorThatRestartsDuringAnElectionAwaitsTheOthers(t *testing.T) {
	for _, durations := range [][2]time.Duration{{2 * time.Second, 500 * time.Millisecond}, {2 * time.Second, 4 * time.Second}, {23 * time.Second, 0}} {
		outageDuration, delay := durations[0], durations[1]
		t.Run(fmt.Sprint(outageDuration, "/", delay), func(t *testing.T) {
			r := newSpreadRound(t)
			r.runUntilBeforeClose(time.Second)
			restarted := r.findProcess(r.getStudy(1).GetCoordinator())
			for _, replica := range r.Replicas {
				replica.CrashProcess()
			}
			restarted.crashProcess()
			r.startAggregator(slices.Index(r.processes[:], restarted))
			r.RunFor(outageDuration)
			for _, replica := range r.Replicas {
				replica.StartProcess()
				for _, p := range r.processes {
					if p.name != restarted.name {
						r.Network.BlockLink(p.name, replica.Name)
					}
				}
			}
			r.waitUntil("the ledger is healthy", r.IsHealthy)
			r.RunFor(delay)
			r.Network.UnblockLinks()
			r.requireCompleteVersion()
		})
	}
}

// The mirror has the copies of a round that its view has not reached, and so cannot adopt them at first.
func TestMirrorWithALaggingViewIsAwaited(t *testing.T) {
	runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
		origin, lagging := r.processes[r.originIndex], r.processes[r.mirrorIndex]
		r.runUntilBeforeClose(time.Second)
		for _, replica := range r.Replicas {
			r.Network.BlockLink(lagging.name, replica.Name)
		}
		lagging.crashProcess()
		r.startAggregator(r.mirrorIndex)
		for _, p := range r.patients {
			update, _ := origin.aggregator.CloneUpdate(mirror.RoundKey{StudyID: 1, Number: r.number}, p.mandates[1])
			batch := &fedfencev1.MirrorBatch{ProcessId: 1, Copies: []*fedfencev1.UpdateHeader{update.Header}}
			_, err := r.processes[r.mirrorIndex].aggregator.GetReplicator().ReceiveBatch(origin.name, batch, bytes.NewReader(update.PayloadParts[0]))
			require.NoError(r.t, err)
		}
		origin.crashProcess()
		r.startAggregator(r.originIndex)
		r.RunFor(5 * time.Second)
		r.Network.UnblockLinks()
		r.requireCompleteVersion()
	})
}

// The uploads arrive while the aggregators detect the cut, after which no coordinator collects from the isolated one.
func TestAggregatorThatIsCutOffFromItsPeersAcknowledgesNoUpload(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		isolated := r.processes[r.thirdIndex]
		for _, p := range []*process{r.processes[r.originIndex], r.processes[r.mirrorIndex]} {
			r.Network.BlockLink(p.name, isolated.name)
			r.Network.BlockLink(isolated.name, p.name)
		}
		acknowledgedCount, upload := 0, r.updates[updateKey{1, r.number, r.patients[1].mandates[1]}][0]
		for range 160 {
			isolated.spawnTask(func(context.Context) {
				if isolated.aggregator.HandleUpload(upload.Append(nil)) == nil {
					acknowledgedCount++
				}
			})
			r.RunFor(50 * time.Millisecond)
		}
		require.Zero(t, acknowledgedCount)
		r.requireCompleteVersion()
	})
}

// P9. The bound is two rounds and 10 s.
func TestStudyPublishesWhileAnySiteIsPartitioned(t *testing.T) {
	for siteIndex, site := range threeSites {
		for offset := time.Duration(0); offset < roundDuration; offset += roundDuration / 10 {
			t.Run(fmt.Sprint(site, "/", offset), func(t *testing.T) {
				e := newRunningExchange(t, options{seed: uint64(offset), sites: threeSites, patientCount: 12})
				e.RunFor(roundDuration + offset)
				e.isolateNodes(e.Replicas[siteIndex].Name, e.processes[siteIndex].name)
				for endTime := e.GetElapsedTime() + 20*time.Second; e.GetElapsedTime() < endTime; {
					startTime := e.GetElapsedTime()
					e.waitForVersions(1)
					require.Less(t, e.GetElapsedTime()-startTime, 2*roundDuration+10*time.Second)
				}
				e.Network.UnblockLinks()
			})
		}
	}
}

// The other two reach only each other and one replica, so they are ready, and cannot stage a model.
func TestStudyStaysWithTheOnlyAggregatorThatReachesMostReplicas(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 12})
	coordinatorName, _ := e.getCoordinatorAndPeer()
	for _, p := range e.processes {
		if p.name == coordinatorName {
			continue
		}
		p.replicaIndex = 0
		for _, name := range []string{coordinatorName, e.Replicas[1].Name, e.Replicas[2].Name} {
			e.Network.BlockLink(p.name, name)
			e.Network.BlockLink(name, p.name)
		}
	}
	for endTime := e.GetElapsedTime() + 30*time.Second; e.GetElapsedTime() < endTime; {
		startTime := e.GetElapsedTime()
		e.waitForVersions(1)
		require.Less(t, e.GetElapsedTime()-startTime, 2*roundDuration+10*time.Second)
	}
	e.Network.UnblockLinks()
}

func TestRecurringStallsOfTheLedgerHideNoBrokenLink(t *testing.T) {
	for _, cutCount := range []int{1, aggregatorCount} {
		t.Run(fmt.Sprint("cuts=", cutCount), func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 30, longRoundDuration: 4 * time.Second})
			first := slices.Index(e.processes[:], e.findProcess(e.getStudy(1).GetCoordinator()))
			for index := first; index < first+cutCount; index++ {
				from, to := getAggregatorName(index%aggregatorCount), getAggregatorName((index+1)%aggregatorCount)
				e.Network.BlockLink(from, to)
				e.Network.BlockLink(to, from)
			}
			for delay := time.Duration(0); delay < time.Minute; delay += 2500 * time.Millisecond {
				e.ScheduleAction(delay, func() { e.pauseReplicas(800 * time.Millisecond) })
			}
			for endTime := e.GetElapsedTime() + 40*time.Second; e.GetElapsedTime() < endTime; {
				startTime := e.GetElapsedTime()
				e.waitForVersions(1)
				require.Less(t, e.GetElapsedTime()-startTime, 2*e.longRoundDuration+10*time.Second)
			}
			e.Network.UnblockLinks()
		})
	}
}
