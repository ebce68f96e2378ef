package acceptance

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/audit"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const recruitCount = 200

// recruitmentSettings are a researcher's choices. Every study allows one contribution, which
// gives the count its least noise, and exhausts the budget of exactly the eligible patients.
type recruitmentSettings struct {
	config *fedfencev1.RoundConfig
	// knownCount is the number of other contributors in each round, which the researcher knows.
	knownCount  int
	usesQueries bool
}

// In each study 200 patients sign one at a time, with a round in between. The researcher is told the truth
// after each guess. The best possible accuracy is 55%, and 200 guesses would exceed 60% by chance in one
// run of 14. So the limit of 60% applies to all 800 guesses, and that of one study is 5 deviations above 55%.
func TestResearcherCannotGuessWhichRecruitsAreEligible(t *testing.T) {
	t.Parallel()
	studies := map[string]recruitmentSettings{
		"count at a rounding boundary": {config: &fedfencev1.RoundConfig{CohortSize: 100}, knownCount: 14},
		"recruit fills the cohort":     {config: &fedfencev1.RoundConfig{CohortSize: 3}, knownCount: 2},
		"adaptive clip norm":           {config: &fedfencev1.RoundConfig{CohortSize: 100, ReportsClipping: true, TargetClippedShare: 0.5}, knownCount: 2},
		"queries":                      {config: &fedfencev1.RoundConfig{CohortSize: 100}, knownCount: 2, usesQueries: true},
	}
	var group sync.WaitGroup
	var totalCorrectCount atomic.Int64
	for name, settings := range studies {
		// The subtests mostly wait for rounds, so -parallel must not limit them.
		group.Go(func() {
			t.Run(name, func(t *testing.T) {
				observations := startRecruitment(t, settings).recruitPatients()
				correctCount, best := countCorrectGuesses(observations), fitDecisionStump(observations)
				t.Logf("%d of %d guesses are correct, from %d features", correctCount, recruitCount, len(observations[recruitCount-1].features))
				totalCorrectCount.Add(int64(correctCount))
				assert.LessOrEqual(t, best.correctCount, recruitCount*73/100, "patients that %s classifies correctly", best.feature)
				assert.Empty(t, listConclusiveFeatures(observations))
			})
		})
	}
	group.Wait()
	require.LessOrEqual(t, int(totalCorrectCount.Load()), len(studies)*recruitCount*60/100)
}

type recruitment struct {
	*exchange
	recruitmentSettings
	terms *protocol.Terms
}

func startRecruitment(t *testing.T, settings recruitmentSettings) *recruitment {
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.TestTimeout) // A loaded machine repeats many rounds.
	t.Cleanup(cancel)
	e.Context = ctx
	terms, err := client.ParseStudyTerms(e.study)
	require.NoError(t, err)
	terms.Criteria = []protocol.Criterion{{Column: "ecg", Operator: "=", Value: "0"}}
	terms.Privacy = protocol.Privacy{Budget: protocol.DefaultPrivacyCharge + 1, Charge: protocol.DefaultPrivacyCharge}
	encoded, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	settings.config.DurationMs, settings.config.ClipNorm = 300, 1
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
		Name: "private", Terms: encoded, InitialModel: e.downloadModel(0), Config: settings.config, Paused: settings.usesQueries,
	})
	r := &recruitment{e, settings, terms}
	if settings.usesQueries {
		go r.requestQueries()
	}
	return r
}

func (r *recruitment) requestQueries() {
	for ; r.Context.Err() == nil; time.Sleep(clustertest.PollInterval) {
		if study, err := r.Researcher.GetStudy(r.Context, r.study.GetId()); err == nil && study.GetPendingQuery() == nil {
			// The next iteration retries after an error.
			_, _ = r.Researcher.RequestQuery(r.Context, study.GetId(), &fedfencev1.Query{Kind: "sum/1", Definition: []byte("{}"), ValueCount: 1})
		}
	}
}

// recruitPatients returns one observation for each recruit. Half of them are eligible.
func (r *recruitment) recruitPatients() (observations []observation) {
	members := r.startNextRound()
	var previous featureSet
	for _, rank := range rand.Perm(recruitCount) {
		isEligible := rank < recruitCount/2
		if !isEligible {
			members = members[:r.knownCount] // A device without eligible records does not check in.
		}
		var group errgroup.Group
		for _, member := range members {
			group.Go(func() error { return r.uploadUpdate(member) })
		}
		require.NoError(r.T, group.Wait())
		recruitIndex := uint32((len(observations)+1)*(r.knownCount+1) - 1)
		members = r.startNextRound()
		current := r.observeStudy(recruitIndex)
		observations, previous = append(observations, observation{current.addDifferences(previous), isEligible}), current
	}
	// The secret exists only if the eligible recruits contributed. A loaded machine may abort a few rounds.
	versions, err := r.Auditor.ListVersions(r.Context, r.study.GetId(), 1)
	require.NoError(r.T, err)
	includedCount := 0
	for _, listed := range versions {
		manifest, err := client.ParseManifest(r.waitForVersion(listed.GetNumber()))
		require.NoError(r.T, err)
		for _, index := range manifest.ToArray() {
			if int(index)%(r.knownCount+1) == r.knownCount {
				includedCount++
			}
		}
	}
	require.InDelta(r.T, recruitCount/2, includedCount, 10)
	return observations
}

// startNextRound adds the known contributors and then the recruit, and returns them once a later round has opened.
func (r *recruitment) startNextRound() []*patient {
	members := make([]*patient, r.knownCount)
	var group sync.WaitGroup
	for i := range members {
		group.Go(func() { members[i] = r.addMember(protocol.Ed25519) })
	}
	recruit := r.enrollPatient(protocol.Ed25519)
	group.Wait()
	require.False(r.T, r.T.Failed())
	receipt, err := recruit.Grant(r.Context, r.newGrantRequest(recruit))
	require.NoError(r.T, err)
	recruit.mandate = receipt.GetGranted().GetIndex()
	r.WaitUntil("a round opens after the grants", func() bool {
		study, _ := r.Auditor.GetStudy(r.Context, r.study.GetId())
		return study.GetLastRound().GetOpenPosition() > receipt.GetPosition()
	})
	return append(members, recruit)
}

// uploadUpdate retries until a round accepts an update whose clipping indicator is set.
func (r *recruitment) uploadUpdate(member *patient) error {
	ctx, hasSentUpload := r.Context, false
	for device := r.Public.NewDevice(member.key); ; time.Sleep(clustertest.PollInterval) {
		selection, err := device.CheckIn(ctx, r.study.GetId(), member.mandate, client.MaxAttempts(1))
		if err == nil {
			upload := selection.NewUpload(1, binary.LittleEndian.AppendUint16(make([]byte, 2*selection.CountClippedValues()-2), 8191))
			if err = device.SignUpload(upload); err == nil {
				err, hasSentUpload = selection.Upload(ctx, upload), true
			}
		} else if hasSentUpload && strings.Contains(err.Error(), string(protocol.CodeNotCovered)) {
			return nil // An upload whose reply timed out has spent the budget.
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// observeStudy returns every value, size, error and latency that the researcher gets, except the model's values.
func (r *recruitment) observeStudy(recruitIndex uint32) featureSet {
	ctx, id, researcher, features, startTime := r.Context, r.study.GetId(), r.Researcher, featureSet{}, time.Now()
	recordCall := func(name string) func(any, error) {
		return func(response any, err error) {
			features[name+".latency"] = time.Since(startTime).Seconds()
			encoded, encodingErr := json.Marshal(response)
			require.NoError(r.T, encodingErr)
			features.addValue(name, string(encoded))
			features.addValue(name+".error", fmt.Sprint(err))
			startTime = time.Now()
		}
	}
	version, err := researcher.GetVersion(ctx, id, client.HeadVersion)
	require.NoError(r.T, err)
	recordCall("GetVersion")(version, nil)
	rounds, err := researcher.ListRoundPage(ctx, &fedfencev1.ListRoundsRequest{StudyId: id, FirstNumber: version.GetRound(), Limit: 1})
	require.NoError(r.T, err)
	recordCall("ListRounds")(rounds, nil)
	features["publication delay"] = float64(version.GetPublishTimeMs() - rounds[0].GetCloseTimeMs())
	features["positions in the round"] = float64(version.GetPinnedPosition() - version.GetOpenPosition())
	require.ErrorIs(r.T, researcher.WatchRounds(ctx, version.GetPinnedPosition()-1, func(round *fedfencev1.Round) error {
		recordCall("WatchRounds")(round, nil)
		return assert.AnError
	}), assert.AnError)
	recordCall("ListVersions")(researcher.ListVersions(ctx, id, version.GetNumber()))
	recordCall("GetRoundProgress")(researcher.GetRoundProgress(ctx, id))
	recordCall("GetStudy")(researcher.GetStudy(ctx, id))
	recordCall("ListStudies")(r.Public.ListStudies(ctx))
	recordCall("ListTerms")(researcher.ListTerms(ctx, id))
	recordCall("GetClusterInfo")(researcher.GetClusterInfo(ctx))
	recordCall("GetClusterStatus")(researcher.GetClusterStatus(ctx))
	recordCall("GetCheckpoint")(researcher.GetCheckpoint(ctx, version.GetOpenPosition()))

	model, err := tensor.ParseModel(r.downloadModel(version.GetNumber()))
	require.NoError(r.T, err)
	recordCall("GetModel")(model.Metadata, nil)
	text, err := researcher.GetVersionReceipt(ctx, id, version.GetNumber())
	require.NoError(r.T, err)
	verifier, err := audit.NewVerifier(r.Description)
	require.NoError(r.T, err)
	receipt, err := verifier.OpenReceipt([]byte(text))
	require.NoError(r.T, err)
	recordCall("GetVersionReceipt")([]any{len(text), receipt.Record}, nil)

	terms, config := r.terms.Clone(), proto.CloneOf(r.study.GetConfig())
	terms.Privacy.Budget--
	encoded, err := client.EncodeTerms(2, terms)
	require.NoError(r.T, err)
	recordCall("lower privacy budget")(researcher.AmendTerms(ctx, &fedfencev1.AmendTermsRequest{StudyId: id, Terms: encoded, DryRun: true}))
	config.CompensationBudget = uint64(recruitIndex) * scope.Compensation
	recordCall("lower compensation budget")(researcher.AmendTerms(ctx, &fedfencev1.AmendTermsRequest{StudyId: id, Config: config, DryRun: true}))
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(r.T, err)
	recordCall("CheckIn with another key")(researcher.NewDevice(key).CheckIn(ctx, id, recruitIndex, client.MaxAttempts(1)))
	return features
}
