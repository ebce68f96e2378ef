package acceptance

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// runQueryRound requests a sum, lets the members answer it, and returns the ended round as an auditor reads it.
func (e *exchange) runQueryRound(members []*patient) (round *fedfencev1.Round) {
	e.requestSum()
	ctx, cancel := context.WithCancel(e.Context)
	var group errgroup.Group
	for _, member := range members {
		group.Go(func() error {
			device := e.Public.NewDevice(member.key)
			selection, err := device.CheckIn(ctx, e.study.GetId(), member.mandate)
			if err != nil {
				return err
			}
			upload := selection.NewUpload(1, []byte{1, 0})
			if err := device.SignUpload(upload); err != nil {
				return err
			}
			return selection.Upload(ctx, upload)
		})
	}
	e.WaitUntil("the round ends", func() bool {
		study, err := e.Auditor.GetStudy(e.Context, e.study.GetId())
		round = study.GetLastRound()
		return err == nil && study.GetPendingQuery() == nil
	})
	cancel()
	if err := group.Wait(); err != nil {
		e.T.Logf("a device missed round %d: %v", round.GetNumber(), err)
	}
	return round
}

func TestSecretThresholdSurvivesANewCoordinatorAndARotation(t *testing.T) {
	t.Parallel()
	const minCount = 20
	e := startPrivateExchange(t, 100, protocol.Criterion{Column: "ecg", Operator: "=", Value: "0"})
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	terms.MinContributorCount = minCount
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "threshold", Terms: encoded, InitialModel: e.downloadModel(0), Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 2000, CohortSize: 100, ClipNorm: 1},
	})
	var members []*patient
	for range 3 * minCount {
		members = append(members, e.addMember(protocol.Ed25519))
	}
	round := e.runQueryRound(members[:minCount-1])
	var seed []byte
	require.NoError(t, e.Auditor.ExportRecords(e.Context, round.GetOpenPosition()-1, func(record *fedfencev1.Record) error {
		if record.GetPosition() == round.GetOpenPosition() {
			seed = record.GetCommand().GetRequestId()
		}
		return nil
	}))
	requireThreshold := func() {
		for missingCount := range uint64(2) {
			e.WaitUntil("all devices answer within a round", func() bool {
				threshold := privacy.DrawThreshold(seed, round.GetNumber()+1, minCount)
				round = e.runQueryRound(members[:threshold-missingCount])
				count := uint64(round.GetCounts().GetAccepted())
				require.Equal(t, count >= threshold, round.GetState() == fedfencev1.RoundState_ROUND_STATE_PUBLISHED, "%d of %d contributors", count, threshold)
				return count == threshold-missingCount
			})
		}
	}
	requireThreshold()
	clustertest.RequireOutput(t, e.Directory, "node", "rotate-secret", "aggregator", "--yes")
	require.NoError(t, e.KillNode("aggregator-0"))
	require.NoError(t, e.WipeNode("aggregator-0"))
	require.NoError(t, e.RestartNode("aggregator-0"))
	require.NoError(t, e.WaitUntilReady(e.Context, "aggregator-0"))
	requireThreshold()

	rounds, err := e.Researcher.ListRounds(e.Context, e.study.GetId(), 1)
	require.NoError(t, err)
	require.GreaterOrEqual(t, len(rounds), 5)
	for _, round := range rounds {
		require.Contains(t, []string{"", consent.ReasonTooFewContributors}, round.GetAbortReason())
	}
	require.Empty(t, e.waitForDiagnostic("too_few_devices").GetStudy().GetThresholdSeed())

	e.runQueryRound(nil)
	rounds, err = e.Researcher.ListRounds(e.Context, e.study.GetId(), 1)
	require.NoError(t, err)
	slices.Reverse(rounds)
	abortedCount := slices.IndexFunc(rounds, func(round *fedfencev1.Round) bool { return round.GetAbortReason() == "" })
	require.Contains(t, fmt.Sprint(e.waitForDiagnostic("too_few_devices").GetDiagnostics()), fmt.Sprintf("Rounds aborted in a row: %d.", abortedCount))
}

func TestStudyCreateNamesTheCohortThatASecretThresholdNeeds(t *testing.T) {
	t.Parallel()
	directory := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}).Directory
	writeStudy := func(minimum string) string {
		return writeTextFile(t, strings.Replace(fmt.Sprintf(heartStudy, "{epsilon: 100}"), "min_contributors: 5", minimum, 1))
	}
	clustertest.RequireFailure(t, "cohort_size is 100, expected at least 102", directory, "study", "create", writeStudy("min_contributors: 51"))
	require.Regexp(t, `from 20 to about 40\..* a cohort of 58 eligible`, clustertest.RequireOutput(t, directory, "study", "create", writeStudy("min_contributors: 20")))
}
