package coordinator

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const linkCohortSize, linkMinContributorCount = 100, 20

// linkEnvironment is one aggregator whose selected devices share a link equally, so their transfers end at the same time.
type linkEnvironment struct {
	*stormEnvironment
	driver *Driver
	random *rand.Rand
	study  *fedfencev1.Study
	// linkCapacity is the number of transfers that the link carries in a round.
	linkCapacity                        int
	dropoutFraction, slowDeviceFraction float64
	// trainingTenthCount is the training time, in tenths of a round.
	trainingTenthCount int
	clockOffset        time.Duration
}

func newLinkEnvironment(t *testing.T, linkCapacity int) *linkEnvironment {
	parent, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(t, err)
	e := &linkEnvironment{stormEnvironment: &stormEnvironment{t: t, parent: parent}, random: rand.New(rand.NewPCG(1, 1)), linkCapacity: linkCapacity}
	e.driver, e.study = e.newDriver(), &fedfencev1.Study{
		Id: 1, Coordinator: "only", ParameterCount: 1, LastRound: new(fedfencev1.Round),
		Config: &fedfencev1.RoundConfig{DurationMs: 10_000, CohortSize: linkCohortSize, MinContributorCount: linkMinContributorCount, ClipNorm: 1},
	}
	e.driver.config.Environment = e
	return e
}

func (e *linkEnvironment) ReadClock() time.Time {
	return e.stormEnvironment.ReadClock().Add(e.clockOffset)
}

func (e *linkEnvironment) CollectShares(context.Context, []CollectCall) []*fedfencev1.CollectResponse {
	selectedCount, accepted, unfinished := int(e.driver.quotas[1].cohortSize), roaring.New(), roaring.New()
	for mandate := range selectedCount {
		if selectedCount >= e.linkCapacity || e.random.Float64() < e.slowDeviceFraction {
			unfinished.AddInt(mandate)
		} else if e.random.Float64() >= e.dropoutFraction {
			accepted.AddInt(mandate)
		}
	}
	arrivalCounts := make([]uint32, 10)
	arrivalCounts[min(e.trainingTenthCount+10*selectedCount/e.linkCapacity, 9)] = uint32(accepted.GetCardinality())
	return []*fedfencev1.CollectResponse{{
		Selected: consent.MarshalBitmap(roaring.FlipInt(roaring.New(), 0, selectedCount)), Accepted: consent.MarshalBitmap(accepted),
		Contributors: consent.MarshalBitmap(accepted), TotalWeight: accepted.GetCardinality(), PackedSum: tensor.Sum{0}.PackValues(),
		UnfinishedTransfers: consent.MarshalBitmap(unfinished), ArrivalCounts: arrivalCounts,
	}}
}

func (e *linkEnvironment) runRounds(roundCount int) (cohortSizes []int, publishedCount int) {
	for range roundCount {
		e.driver.startQuota(e.study, e.study.LastRound.Number+1)
		e.study.LastRound.Number++
		cohortSizes = append(cohortSizes, int(e.driver.quotas[1].cohortSize))
		require.NoError(e.t, e.driver.finishRound(e.t.Context(), e.study))
		if e.published != nil {
			publishedCount++
		}
	}
	return cohortSizes, publishedCount
}

func TestCohortShrinksToASaturatedLinkAndRecovers(t *testing.T) {
	for _, test := range []struct {
		linkCapacity    int
		dropoutFraction float64
	}{{90, 0}, {50, 0}, {50, 0.3}, {33, 0}} {
		e := newLinkEnvironment(t, test.linkCapacity)
		e.dropoutFraction = test.dropoutFraction
		e.runRounds(4)
		cohortSizes, publishedCount := e.runRounds(200)
		require.GreaterOrEqual(t, publishedCount, 170, "%+v", test)
		require.GreaterOrEqual(t, slices.Sorted(slices.Values(cohortSizes))[100], test.linkCapacity*3/4, "%+v", test)
		require.NotZero(t, e.driver.GetReducedCohortSize(e.study))
		require.Zero(t, e.driver.GetReducedCohortSize(&fedfencev1.Study{Id: 2, Coordinator: "only", Config: e.study.GetConfig()}))

		e.linkCapacity = 4 * linkCohortSize
		cohortSizes, _ = e.runRounds(2)
		require.Equal(t, linkCohortSize, cohortSizes[1], "%+v", test)
	}
}

func TestDropoutsAndSlowDevicesOfAPublishingStudyShrinkNoCohort(t *testing.T) {
	for _, fractions := range [][2]float64{{1, 0}, {0.8, 0}, {0, 0.6}, {0.3, 0.3}} {
		e := newLinkEnvironment(t, 4*linkCohortSize)
		e.dropoutFraction, e.slowDeviceFraction = fractions[0], fractions[1]
		cohortSizes, _ := e.runRounds(100)
		require.Equal(t, linkCohortSize, slices.Min(cohortSizes), "dropout and slow fractions %v", fractions)
	}
}

// A full cohort reaches the minimum in 54% of the rounds.
func TestLimitThatDoesNotHelpIsRemovedAndRarelyRetried(t *testing.T) {
	e := newLinkEnvironment(t, 4*linkCohortSize)
	e.slowDeviceFraction = 0.8
	cohortSizes, _ := e.runRounds(1000)
	require.Less(t, len(slices.DeleteFunc(cohortSizes, func(size int) bool { return size == linkCohortSize })), 20)
}

func TestQueryDoesNotChangeTheLimitOfTrainingRounds(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: linkCohortSize, MinContributorCount: linkMinContributorCount}
	query := roundOutcome{selectedCount: 30, acceptedCount: 30, medianArrivalFraction: 0.1, isQuery: true}
	require.EqualValues(t, 30, cohortLimit{size: 30}.applyOutcome(config, query).applyOutcome(config, query).getCohortSize(config))
	require.Zero(t, cohortLimit{}.applyOutcome(config, roundOutcome{selectedCount: 100, unfinishedCount: 100, isQuery: true}).size)
}

func TestQueryHasFullCohortDespiteTrainingLimit(t *testing.T) {
	e := newLinkEnvironment(t, 10)
	e.runRounds(2)
	e.driver.startQuota(e.study, 3)
	require.EqualValues(t, 25, e.driver.quotas[1].cohortSize)
	e.study.LastRound = &fedfencev1.Round{Number: 3, Query: new(fedfencev1.Query)}
	require.EqualValues(t, linkCohortSize, e.driver.getOpenQuotaLocked(e.study).countRemaining())
	require.Zero(t, e.driver.GetReducedCohortSize(e.study))
	e.study.Epoch++
	require.EqualValues(t, linkCohortSize, e.driver.getOpenQuotaLocked(e.study).countRemaining(), "inherited quota")
}

func TestCohortWithLongTrainingIsFullInSecondRoundAfterOutage(t *testing.T) {
	for outageRoundCount := 1; outageRoundCount <= 12; outageRoundCount++ {
		e := newLinkEnvironment(t, 1)
		e.trainingTenthCount = 7
		for range 3 {
			e.linkCapacity = 1
			e.runRounds(outageRoundCount)
			e.linkCapacity = 100 * linkCohortSize
			cohortSizes, _ := e.runRounds(4)
			require.Equal(t, linkCohortSize, slices.Min(cohortSizes[1:]), "outage of %d rounds", outageRoundCount)
		}
	}
}

func TestCohortLimitExpiresDuringPause(t *testing.T) {
	e := newLinkEnvironment(t, 10)
	cohortSizes, _ := e.runRounds(2)
	require.Equal(t, []int{100, 50}, cohortSizes)
	e.clockOffset = 31 * time.Second
	cohortSizes, _ = e.runRounds(1)
	require.Equal(t, []int{100}, cohortSizes)
}

func TestFewUnfinishedTransfersStartNoLimit(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: linkCohortSize, MinContributorCount: 3}
	require.Zero(t, cohortLimit{}.applyOutcome(config, roundOutcome{selectedCount: 6, unfinishedCount: 3}).size)
	require.NotZero(t, cohortLimit{}.applyOutcome(config, roundOutcome{selectedCount: 6, unfinishedCount: 6}).size)
}

func TestOverloadedProbeKeepsALimitThatYieldsMoreUpdates(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: linkCohortSize, MinContributorCount: linkMinContributorCount}
	probe := cohortLimit{size: 40}.applyOutcome(config, roundOutcome{selectedCount: 40, acceptedCount: 40, medianArrivalFraction: 0.8})
	require.True(t, probe.isProbing)
	for acceptedCount, expectedSize := range map[uint32]uint32{20: 40, 39: 40, 45: linkCohortSize} {
		outcome := roundOutcome{selectedCount: linkCohortSize, acceptedCount: acceptedCount, unfinishedCount: linkCohortSize - acceptedCount, medianArrivalFraction: 1}
		require.Equal(t, expectedSize, probe.applyOutcome(config, outcome).getCohortSize(config), "acceptedCount %d", acceptedCount)
	}
}

func TestQueriesDoNotRenewTheCohortLimit(t *testing.T) {
	e := newLinkEnvironment(t, 10)
	e.runRounds(2)
	e.study.LastRound.Query = new(fedfencev1.Query)
	for range 3 {
		e.clockOffset += 11 * time.Second
		e.driver.startQuota(e.study, e.study.LastRound.Number+1)
		e.study.LastRound.Number++
		require.NoError(t, e.driver.finishRound(t.Context(), e.study))
	}
	e.study.LastRound.Query = nil
	cohortSizes, _ := e.runRounds(1)
	require.Equal(t, []int{linkCohortSize}, cohortSizes)
}

// The few updates of an overloaded round can be those of its first devices, which arrive before the link is full.
func TestProbeWithFewEarlyUpdatesKeepsTheLimit(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: linkCohortSize, MinContributorCount: 10}
	probe := cohortLimit{size: 40}.applyOutcome(config, roundOutcome{selectedCount: 40, acceptedCount: 40, medianArrivalFraction: 0.8})
	outcome := roundOutcome{selectedCount: linkCohortSize, acceptedCount: 12, unfinishedCount: 88, medianArrivalFraction: 0.6}
	require.EqualValues(t, 40, probe.applyOutcome(config, outcome).getCohortSize(config))
	outcome.unfinishedCount = 0
	require.EqualValues(t, linkCohortSize, probe.applyOutcome(config, outcome).getCohortSize(config), "dropouts")
}

func TestEarlierMedianOfFewerUpdatesStartsNoProbe(t *testing.T) {
	config := &fedfencev1.RoundConfig{CohortSize: linkCohortSize, MinContributorCount: 10}
	limit := cohortLimit{size: 43}.applyOutcome(config, roundOutcome{selectedCount: 43, acceptedCount: 41, unfinishedCount: 2, medianArrivalFraction: 0.9})
	limit = limit.applyOutcome(config, roundOutcome{selectedCount: linkCohortSize, acceptedCount: 8, unfinishedCount: 92, medianArrivalFraction: 1})
	limit = limit.applyOutcome(config, roundOutcome{selectedCount: 43, acceptedCount: 36, unfinishedCount: 7, medianArrivalFraction: 0.8})
	require.False(t, limit.isProbing)
	require.True(t, limit.applyOutcome(config, roundOutcome{selectedCount: 44, acceptedCount: 44, medianArrivalFraction: 0.8}).isProbing)
}

func TestRepeatedOutagesDoNotPostponeTheProbe(t *testing.T) {
	e := newLinkEnvironment(t, 1)
	e.trainingTenthCount = 8
	var cohortSizes []int
	// The outages of rounds 3 and 5 fail the first probe, and reduce the limit.
	for round := 1; round <= 4+probeRoundInterval+1; round++ {
		if e.linkCapacity = 100 * linkCohortSize; round == 1 || round == 3 || round%7 == 5 {
			e.linkCapacity = 1
		}
		sizes, _ := e.runRounds(1)
		cohortSizes = append(cohortSizes, sizes...)
	}
	require.Less(t, cohortSizes[3], linkCohortSize)
	require.Equal(t, linkCohortSize, cohortSizes[len(cohortSizes)-1], "cohortSizes %v", cohortSizes)
}
