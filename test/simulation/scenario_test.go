package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Each scenario asserts its own outcome. newExchange adds the safety checks to all of them.

// commitTime is a delay in which a write that nothing holds is committed.
const commitTime = 50 * time.Millisecond

// newRunningExchange returns an exchange in which each study has just published a version.
func newRunningExchange(t *testing.T, o options) *exchange {
	t.Parallel()
	e := newExchange(t, o)
	e.waitForVersions(2)
	return e
}

// interceptStep runs the simulation until action has run before the next call of the given step.
func (e *exchange) interceptStep(target step, action func(*process) time.Duration) {
	earlier, isDone := e.onStep, false
	e.onStep = func(p *process, studyID uint32, s step) time.Duration {
		if s == target && !isDone {
			isDone = true
			return action(p)
		} else if earlier != nil {
			return earlier(p, studyID, s)
		}
		return 0
	}
	e.waitUntil(fmt.Sprintf("step %q", target), func() bool { return isDone })
}

// waitForRoundEnd returns the given round of study 1 once it has ended.
func (e *exchange) waitForRoundEnd(number uint64) *fedfencev1.Round {
	var rounds []*fedfencev1.Round
	e.waitUntil(fmt.Sprintf("round %d ends", number), func() bool {
		if leader := e.FindLeader(); leader != nil {
			rounds, _ = leader.GetLedger().ListRounds(1, number, 1)
		}
		return len(rounds) == 1 && rounds[0].GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN
	})
	return rounds[0]
}

func (e *exchange) getRoundNumber() uint64 { return e.getStudy(1).GetLastRound().GetNumber() }

// listUploaders returns the patients whose update was accepted in the current round of study 1.
func (e *exchange) listUploaders() []*patient {
	return slices.DeleteFunc(slices.Clone(e.patients), func(p *patient) bool {
		return !slices.ContainsFunc(e.admissions, func(a admission) bool {
			return a.upload.Round == e.getRoundNumber() && a.upload.Mandate == p.mandates[1]
		})
	})
}

// waitForUploads runs the simulation into a round of study 1 in which every patient has uploaded.
func (e *exchange) waitForUploads() uint64 {
	e.waitUntil("every patient has uploaded", func() bool {
		return len(e.listUploaders()) == len(e.patients) && e.GetTrueTimeMs()+100 < e.getStudy(1).GetLastRound().GetCloseTimeMs()
	})
	return e.getRoundNumber()
}

func requirePublished(t *testing.T, round *fedfencev1.Round) {
	t.Helper()
	require.Equal(t, fedfencev1.RoundState_ROUND_STATE_PUBLISHED, round.GetState(), round.GetAbortReason())
}

func TestCoordinatorFailsAtEachStep(t *testing.T) {
	faults := map[string]func(*process){"killed": (*process).crashProcess, "paused": func(p *process) { p.pauseProcess(4 * time.Second) }}
	for _, target := range []step{stepAcquireEpoch, stepOpenRound, stepFetchModel, stepCollectSets, stepCollectSums, stepStageModel, stepPublish, stepHold, stepAbortRound} {
		for name, fault := range faults {
			t.Run(fmt.Sprint(name, " before ", target), func(t *testing.T) {
				e := newRunningExchange(t, options{patientCount: 12})
				epoch := e.getStudy(1).GetEpoch()
				switch target {
				case stepAcquireEpoch:
					e.findProcess(e.getStudy(1).GetCoordinator()).crashProcess()
				case stepHold:
					e.interceptStep(stepPublish, func(*process) time.Duration { e.listUploaders()[0].revokeMandate(1); return commitTime })
				case stepAbortRound:
					e.setPatientsOffline(true)
				}
				e.interceptStep(target, func(p *process) time.Duration { fault(p); return 0 })
				e.setPatientsOffline(false)
				e.waitForVersions(6)
				require.Greater(t, e.getStudy(1).GetEpoch(), epoch)
			})
		}
	}
}

func (e *exchange) setPatientsOffline(isOffline bool) {
	for _, p := range e.patients {
		p.isOffline = isOffline
	}
}

// The old coordinator wakes after its successor has acquired the epoch, while the round is still open.
func TestOnlyTheCurrentEpochPublishes(t *testing.T) {
	e := newRunningExchange(t, options{})
	var old *process
	e.interceptStep(stepPublish, func(p *process) time.Duration { old = p; p.pauseProcess(progressTimeout); return 0 })
	number := e.getRoundNumber()
	e.interceptStep(stepPublish, func(*process) time.Duration { return progressTimeout/2 + time.Second })
	// The successor is now delayed, and only the old coordinator can act first.
	old.pausedUntil = 0
	for _, resumed := range slices.Clone(old.tasks) {
		resumed.resume()
	}
	e.waitUntil("the old Publish is rejected", func() bool { return e.rejectionCounts[fedfencev1.RejectionReason_REJECTION_REASON_STALE_EPOCH] > 0 })
	requirePublished(t, e.waitForRoundEnd(number))
}

func TestPublishWithUnknownOutcomeIsNotRepeated(t *testing.T) {
	e := newRunningExchange(t, options{})
	e.losesPublishReplies = true
	attemptCount, head := 0, e.getStudy(1).GetHeadVersion()
	e.onStep = func(_ *process, _ uint32, s step) time.Duration {
		if s == stepPublish {
			attemptCount++
		}
		return 0
	}
	e.waitForVersions(3)
	require.EqualValues(t, e.getStudy(1).GetHeadVersion()-head, attemptCount)
}

func TestAggregatorRestartsBetweenCollectionAndCorrection(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 16})
	e.interceptStep(stepPublish, func(*process) time.Duration { e.listUploaders()[0].revokeMandate(1); return commitTime })
	number := e.getRoundNumber()
	e.interceptStep(stepHold, func(p *process) time.Duration {
		index := (slices.Index(e.processes[:], p) + 1) % aggregatorCount
		e.processes[index].crashProcess()
		e.startAggregator(index)
		return 200 * time.Millisecond
	})
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	require.Greater(t, round.GetCounts().GetPublishAttempts(), uint32(1))
}

// A contributor revokes during every attempt, so only the hold lets one through.
func TestHoldEndsStarvationAndDelaysOnlyTheAcknowledgement(t *testing.T) {
	e := newRunningExchange(t, options{})
	number := e.waitForUploads()
	revokers := slices.Clone(e.patients)
	e.onStep = func(_ *process, _ uint32, s step) time.Duration {
		if s != stepPublish || e.getRoundNumber() != number {
			return 0
		}
		revokers[0].revokeMandate(1)
		revokers = revokers[1:]
		return commitTime
	}
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	require.EqualValues(t, 2, round.GetCounts().GetPublishAttempts())
	require.EqualValues(t, 1, round.GetCounts().GetExcluded())
	require.Zero(t, round.GetCounts().GetExpired())
	e.RunFor(commitTime)
	held := e.acknowledgements[len(e.acknowledgements)-1].record
	require.NotNil(t, held.GetCommand().GetRevocation())
	require.Greater(t, held.GetPosition(), round.GetEndPosition())
}

func TestAggregatorIsCutOffForMinutes(t *testing.T) {
	for name, listCompanions := range map[string]func(*exchange) []string{
		"alone":           func(*exchange) []string { return nil },
		"with the leader": func(e *exchange) []string { return []string{e.FindLeader().Name} },
		"with a minority replica": func(e *exchange) []string {
			return []string{e.Replicas[(slices.Index(e.Replicas, e.FindLeader())+1)%3].Name}
		},
	} {
		t.Run(name, func(t *testing.T) {
			e := newRunningExchange(t, options{patientCount: 12})
			isolated := e.findProcess(e.getStudy(1).GetCoordinator())
			e.isolateNodes(append(listCompanions(e), isolated.name)...)
			e.patients[1].revokeMandate(1)
			head := e.getStudy(1).GetHeadVersion()
			e.RunFor(3 * time.Minute)
			require.Greater(t, e.getStudy(1).GetHeadVersion(), head+150)
			_, refusal := isolated.aggregator.CheckAdmission()
			require.NotNil(t, refusal)
			require.Equal(t, protocol.CodeStaleView, refusal.Code)
			e.Network.UnblockLinks()
			e.waitForVersions(2)
			_, refusal = isolated.aggregator.CheckAdmission()
			require.Nil(t, refusal)
		})
	}
}

func TestCoordinatorThatReachesNoPeerResigns(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 12})
	name := e.getStudy(1).GetCoordinator()
	for _, p := range e.processes {
		if p.name != name {
			e.Network.BlockLink(name, p.name)
		}
	}
	e.waitUntil("another aggregator coordinates", func() bool { return e.getStudy(1).GetCoordinator() != name })
	e.waitForVersions(3)
}

func TestRoundIsAbortedWhenTooFewContributorsRemain(t *testing.T) {
	for _, remainingCount := range []int{0, minContributorCount - 1} {
		t.Run(fmt.Sprint(remainingCount, " remain"), func(t *testing.T) {
			e := newRunningExchange(t, options{})
			number := e.waitForUploads()
			for _, p := range e.patients[remainingCount:] {
				p.revokeMandate(1)
			}
			require.Equal(t, fmt.Sprintf("%d contributors, below the minimum of 2", remainingCount), e.waitForRoundEnd(number).GetAbortReason())
			for _, p := range e.patients {
				p.grantMandate(1, scope, longLifetime)
			}
			e.waitForVersions(1)
		})
	}
}

func TestAmendedTermsApplyFromTheNextRound(t *testing.T) {
	e := newRunningExchange(t, options{})
	number := e.waitForUploads()
	wider := protocol.Scope{Purpose: scope.Purpose, Fields: []string{"ecg", "sleep"}, Currency: scope.Currency}
	terms := e.newTerms(2, wider)
	e.requireCommit(&fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: 1, Terms: terms}}})
	e.approveTerms(1, terms)
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	require.EqualValues(t, 1, round.GetTerms().GetVersion())
	require.Zero(t, e.waitForRoundEnd(number+1).GetCounts().GetSelected())
	for _, p := range e.patients {
		p.grantMandate(1, wider, longLifetime)
	}
	e.waitForVersions(1)
}

func TestMandateExpiresWithoutLedgerTraffic(t *testing.T) {
	e := newRunningExchange(t, options{})
	// The mandate covers the next round for its first 90%.
	number := e.getRoundNumber() + 1
	untilClose := time.Duration(e.getStudy(1).GetLastRound().GetCloseTimeMs()-e.GetTrueTimeMs()) * time.Millisecond
	for _, p := range e.patients[:4] {
		p.grantMandate(1, scope, untilClose+roundDuration*9/10+expiryMarginMs*time.Millisecond)
	}
	round := e.waitForRoundEnd(number)
	requirePublished(t, round)
	records, err := e.FindLeader().GetLedger().ListRecords(round.GetEndPosition()-2, round.GetEndPosition()-1, 1)
	require.NoError(t, err)
	require.Less(t, records[0].GetTimeMs(), round.GetCloseTimeMs()-(roundDuration*9/10).Milliseconds(), "a record advanced ledger time during the round")
	require.Positive(t, round.GetCounts().GetExcluded())
	require.Equal(t, round.GetCounts().GetExcluded(), round.GetCounts().GetExpired())
}

func TestBrokenStudyDelaysNoOther(t *testing.T) {
	e := newRunningExchange(t, options{studyCount: 40, patientCount: 6})
	e.brokenStudy = 1
	number, start := e.getRoundNumber()+1, e.GetElapsedTime()
	e.waitForVersions(5)
	require.Less(t, e.GetElapsedTime()-start, 7*roundDuration)
	require.Equal(t, "publication deadline missed", e.waitForRoundEnd(number-1).GetAbortReason())
}

func TestCohortFillsWhenQuotaLiesAtAnIdleAggregator(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 200, cohortSize: 100})
	number := e.getRoundNumber() + 1
	// Aggregator 0 gets only the first check-in of the round, and with it the largest block.
	e.chooseAggregator = func() int {
		if e.processes[0].view.GetStudy(1).GetLastRound().GetNumber() == number && !slices.ContainsFunc(e.patients, func(p *patient) bool { return p.selectedRounds[1] == number }) {
			return 0
		}
		return 1
	}
	require.InDelta(t, 100, e.waitForRoundEnd(number).GetCounts().GetSelected(), 1)
}

func TestWrongLeaderClockNeitherExtendsNorExpiresMandates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, offset := range []time.Duration{-year, -time.Second, time.Second, year} {
		t.Run(offset.String(), func(t *testing.T) {
			e := newRunningExchange(t, options{})
			e.FindLeader().ClockOffset = offset
			expiry := e.GetElapsedTime() + 3*time.Second
			e.patients[1].grantMandate(1, scope, 3*time.Second)
			e.waitForVersions(6)
			require.InDelta(t, e.GetTrueTimeMs(), e.FindLeader().GetLedger().GetState().TimeMs, expiryMarginMs)
			require.False(t, slices.ContainsFunc(e.admissions, func(a admission) bool { return a.upload.Mandate == e.patients[1].mandates[1] && a.at >= expiry }))
		})
	}
}

func TestAssignmentsSurviveRestartOfAllServers(t *testing.T) {
	e := newRunningExchange(t, options{patientCount: 40})
	number := e.getRoundNumber() + 1
	e.waitUntil("devices hold assignments", func() bool {
		return len(slices.DeleteFunc(slices.Clone(e.patients), func(p *patient) bool { return p.selectedRounds[1] != number })) >= 10
	})
	e.setPatientsOffline(true)
	for _, replica := range e.Replicas {
		replica.CrashProcess()
		replica.StartProcess()
	}
	for index, p := range e.processes {
		p.crashProcess()
		e.startAggregator(index)
	}
	// No device checks in again, so every contributor used a ticket from before the restart.
	requirePublished(t, e.waitForRoundEnd(number))
}

// The last mandates may have ended because their patients are eligible, and have spent their budgets.
func TestSnapshotKeepsTheNumberOfGrants(t *testing.T) {
	e := newRunningExchange(t, options{})
	e.patients[e.patientCount-1].revokeMandate(1)
	e.RunFor(time.Second)
	e.processes[0].crashProcess()
	e.startAggregator(0)
	e.waitForVersions(2)
	require.Equal(t, e.patientCount, e.processes[0].view.CountGrants(1))
}
