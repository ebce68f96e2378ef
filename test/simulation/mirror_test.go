package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/mirror"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/round"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The safety check of each test also requires the model to hold exactly one update of each contributor, and none that is revoked.

// recoveryTime is the time after a failure in which its updates have two holders again.
const recoveryTime = 3 * time.Second

// mirroredRound is an open round of 20 s in which one aggregator has selected and accepted every patient.
type mirroredRound struct {
	*exchange
	number uint64
	// The fields below are indexes of aggregators.
	originIndex, mirrorIndex, thirdIndex int
}

// runWithEachOrigin runs test three times, so that the coordinator is the origin, the mirror and the third aggregator.
func runWithEachOrigin(t *testing.T, test func(*testing.T, *mirroredRound)) {
	for index := range aggregatorCount {
		t.Run(fmt.Sprint("origin=", index), func(t *testing.T) {
			t.Parallel()
			e := newExchange(t, options{seed: *firstSeed, patientCount: 12, cohortSize: 100, longRoundDuration: 20 * time.Second})
			e.chooseAggregator = func() int { return index }
			e.waitForVersions(1)
			r := &mirroredRound{e, e.waitForUploads(), index, (index + 1) % aggregatorCount, (index + 2) % aggregatorCount}
			e.RunFor(time.Second)
			require.Equal(t, []int{0, 12, 0}, []int{r.countCopies(r.originIndex), r.countCopies(r.mirrorIndex), r.countCopies(r.thirdIndex)})
			test(t, r)
		})
	}
}

func (r *mirroredRound) countCopies(index int) int {
	copies, _ := r.processes[index].aggregator.GetReplicator().ListHoldings(mirror.RoundKey{StudyID: 1, Number: r.number}, nil)
	return int(copies.GetCardinality())
}

func (r *mirroredRound) runUntilBeforeClose(margin time.Duration) {
	r.RunFor(time.Duration(r.getStudy(1).GetLastRound().GetCloseTimeMs()-r.GetTrueTimeMs())*time.Millisecond - margin)
}

// requireNoLoss requires a version on time, with every patient but the last revokedCount.
func (r *mirroredRound) requireNoLoss(revokedCount int) {
	var expected []uint32
	for _, p := range r.patients[:len(r.patients)-revokedCount] {
		expected = append(expected, p.mandates[1])
	}
	require.ElementsMatch(r.t, expected, r.getManifest(r.number).ToArray())
	ended := r.waitForRoundEnd(r.number)
	counts := ended.GetCounts()
	require.Equal(r.t, []uint32{12, 12, uint32(revokedCount), 0, 0},
		[]uint32{counts.GetSelected(), counts.GetAccepted(), counts.GetExcluded(), counts.GetLost(), counts.GetAcceptedAlone()})
	require.Empty(r.t, counts.GetLostShares())
	require.Less(r.t, ended.GetEndTimeMs()-ended.GetCloseTimeMs(), int64(2000))
}

func TestMirrorReplacesItsFailedOrigin(t *testing.T) {
	faults := map[string]func(*mirroredRound, *process){
		"crash":     func(_ *mirroredRound, p *process) { p.crashProcess() },
		"restart":   func(r *mirroredRound, p *process) { p.crashProcess(); r.startAggregator(r.originIndex) },
		"pause":     func(_ *mirroredRound, p *process) { p.pauseProcess(30 * time.Second) },
		"partition": func(r *mirroredRound, p *process) { r.isolateNodes(p.name) },
	}
	for name, injectFault := range faults {
		for _, margin := range []time.Duration{10 * time.Second, 500 * time.Millisecond, 0} {
			t.Run(fmt.Sprint(name, " with a margin of ", margin), func(t *testing.T) {
				runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
					if margin == 0 {
						r.interceptStep(stepCollectSums, func(*process) time.Duration { injectFault(r, r.processes[r.originIndex]); return 0 })
					} else {
						r.runUntilBeforeClose(margin)
						injectFault(r, r.processes[r.originIndex])
					}
					r.requireNoLoss(0)
				})
			})
		}
	}
}

func TestOriginReplacesItsFailedMirror(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		r.processes[r.mirrorIndex].crashProcess()
		r.RunFor(recoveryTime)
		require.Equal(t, 12, r.countCopies(r.thirdIndex))
		r.processes[r.originIndex].crashProcess()
		r.requireNoLoss(0)
	})
}

func TestEveryAggregatorFailsInTurnWithinOneRound(t *testing.T) {
	for _, downtime := range []time.Duration{0, 2 * time.Second} {
		runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
			for _, index := range []int{r.originIndex, r.mirrorIndex, r.thirdIndex} {
				r.processes[index].crashProcess()
				r.RunFor(downtime)
				r.startAggregator(index)
				r.RunFor(recoveryTime)
			}
			r.requireNoLoss(0)
		})
	}
}

func TestOriginThatResumesAfterAdoptionDuplicatesNoUpdate(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		r.processes[r.originIndex].pauseProcess(recoveryTime + time.Second)
		r.RunFor(recoveryTime)
		require.Equal(t, []int{0, 12}, []int{r.countCopies(r.mirrorIndex), r.countCopies(r.thirdIndex)}, "the mirror has adopted the updates, and mirrored them again")
		r.patients[11].revokeMandate(1)
		r.requireNoLoss(1)
	})
}

func TestCopyEndsWithItsMandateAndWithItsRound(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		r.patients[11].revokeMandate(1)
		r.RunFor(time.Second)
		require.Equal(t, 11, r.countCopies(r.mirrorIndex))
		r.requireNoLoss(1)
		r.RunFor(time.Second)
		require.Zero(t, r.countCopies(r.mirrorIndex))
	})
}

func TestRevocationsDuringAdoptionAreExcluded(t *testing.T) {
	runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
		r.processes[r.originIndex].crashProcess()
		for _, p := range r.patients[3:] {
			p.revokeMandate(1)
			r.RunFor(mirror.StepInterval)
		}
		r.requireNoLoss(9)
	})
}

// The mirror's view lacks the revocation when the coordinator asks it to adopt.
func TestAdopterWithAStaleViewPublishesNoRevokedCopy(t *testing.T) {
	runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
		r.interceptStep(stepCollectSets, func(coordinator *process) time.Duration {
			r.processes[r.originIndex].crashProcess()
			if adopter := r.processes[r.mirrorIndex]; coordinator == r.processes[r.thirdIndex] {
				for _, replica := range r.Replicas {
					r.Network.BlockLink(adopter.name, replica.Name)
				}
			}
			r.patients[11].revokeMandate(1)
			return commitTime
		})
		r.requireNoLoss(1)
	})
}

func TestSimultaneousFailuresOfOriginAndMirrorAreCounted(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		r.processes[r.originIndex].crashProcess()
		r.processes[r.mirrorIndex].crashProcess()
		r.patients[11].revokeMandate(1)
		counts := r.waitForRoundEnd(r.number).GetCounts()
		require.Equal(t, []uint32{12, 12, 1, 11}, []uint32{counts.GetSelected(), counts.GetAccepted(), counts.GetExcluded(), counts.GetLost()})
		r.waitUntil("the metric has the loss", func() bool { return r.processes[r.thirdIndex].coordinator.CountLostUpdates() == 11 })
	})
}

func TestSharesThatNobodyCanCountAreNamed(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		for _, p := range r.processes {
			p.crashProcess()
		}
		r.startAggregator(r.thirdIndex)
		require.ElementsMatch(t, []string{getAggregatorName(r.originIndex), getAggregatorName(r.mirrorIndex)}, r.waitForRoundEnd(r.number).GetCounts().GetLostShares())
	})
}

func TestShareWithoutASourceIsAwaitedWhileTheRoundCanBeOnTime(t *testing.T) {
	runWithEachOrigin(t, func(_ *testing.T, r *mirroredRound) {
		r.runUntilBeforeClose(5 * time.Second)
		r.processes[r.originIndex].pauseProcess(5400 * time.Millisecond)
		r.processes[r.mirrorIndex].crashProcess()
		r.requireNoLoss(0)
	})
}

// After an outage of the ledger, the first aggregator to return finds the others silent in the same way.
func TestRoundThatIsAlreadyLateStillAwaitsItsShares(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		r.runUntilBeforeClose(time.Second)
		r.processes[r.thirdIndex].pauseProcess(5 * time.Second)
		r.processes[r.originIndex].pauseProcess(6500 * time.Millisecond)
		r.processes[r.mirrorIndex].pauseProcess(6500 * time.Millisecond)
		require.EqualValues(t, 12, r.getManifest(r.number).GetCardinality())
	})
}

func TestAggregatorAcceptsAloneOnlyAfterAQuorumReadShowsNoOther(t *testing.T) {
	runWithEachOrigin(t, func(t *testing.T, r *mirroredRound) {
		p := r.processes[r.thirdIndex]
		getUpload := func(index int) *protocol.Upload {
			return r.updates[updateKey{1, r.number, r.patients[index].mandates[1]}][0]
		}
		r.blockedCalls[[2]string{p.name, getAggregatorName(r.originIndex)}] = true
		r.blockedCalls[[2]string{p.name, getAggregatorName(r.mirrorIndex)}] = true
		require.Same(t, round.ErrOutcomeUnknown, p.runUpload(getUpload(1)), "the others are ready")

		r.processes[r.originIndex].crashProcess()
		r.processes[r.mirrorIndex].crashProcess()
		r.RunFor(recoveryTime)
		require.Nil(t, p.runUpload(getUpload(2)))
		r.isolateNodes(p.name)
		require.Same(t, round.ErrOutcomeUnknown, p.runUpload(getUpload(3)), "the view is fresh, but older than the upload")
		r.Network.UnblockLinks()

		clear(r.blockedCalls)
		r.startAggregator(r.originIndex)
		r.waitUntil("a new mirror has the updates", func() bool { return r.countCopies(r.originIndex) == 3 })
		require.EqualValues(t, 1, r.waitForRoundEnd(r.number).GetCounts().GetAcceptedAlone())
		require.EqualValues(t, 1, p.aggregator.CountAcceptedAlone())
	})
}

// Unlike in the scenarios above, uploads are in transit when these faults begin.
func TestRandomFaultsOfOneAggregatorAtATimeLoseNoAcknowledgedUpdate(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			e := newRunningExchange(t, options{seed: seed, patientCount: 20})
			for range 4 {
				e.RunFor(recoveryTime + e.DrawDuration(roundDuration))
				index, duration := e.Random.IntN(aggregatorCount), e.DrawDuration(3*time.Second)
				p := e.processes[index]
				[]func(){p.crashProcess, func() { p.pauseProcess(duration) }, func() { e.isolateNodes(p.name) }}[e.Random.IntN(3)]()
				e.RunFor(duration)
				e.Network.UnblockLinks()
				e.startAggregator(index)
			}
			for number := range e.getRoundNumber() {
				if ended := e.waitForRoundEnd(number + 1); ended.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
					acknowledged := roaring.New()
					for _, a := range slices.DeleteFunc(slices.Clone(e.admissions), func(a admission) bool { return a.upload.Round != ended.GetNumber() }) {
						acknowledged.Add(a.upload.Mandate)
					}
					require.Empty(t, roaring.AndNot(acknowledged, e.getManifest(ended.GetNumber())).ToArray(), "round %d", ended.GetNumber())
					require.Zero(t, ended.GetCounts().GetLost())
					require.Empty(t, ended.GetCounts().GetLostShares(), "round %d", ended.GetNumber())
				}
			}
		})
	}
}
