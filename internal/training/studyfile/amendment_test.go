package studyfile_test

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAmendmentCarriesTheConfiguration(t *testing.T) {
	builtIn := strings.Replace(validDefinition, "file: initial.safetensors", tableModel, 1)
	path, _ := writeStudy(t, builtIn)
	created, err := loadRequest(path)
	require.NoError(t, err)
	created.Config.CompensationBudget = 70_000
	type config = fedfencev1.RoundConfig
	for _, test := range []struct {
		original, replacement string
		change                func(*config)
	}{
		{"1_000", "900", func(c *config) { c.CohortSize = 900 }},
		{"label:", "learning_rate: 0.7, label:", func(c *config) { c.DeviceLearningRate = 0.7 }},
		{"model:", "device_learning_rate: 0.2\nmodel:", func(c *config) { c.DeviceLearningRate = 0.2 }},
		{"model:", "fedadam: {learning_rate: 0.5}\nmodel:", func(c *config) { c.FedAdam.LearningRate = 0.5 }},
		{"model:", "server_optimizer: fedavg\nmodel:", func(c *config) { c.FedAdam = nil }},
		{"model:", "compensation_budget: 50_000_000_000\nmodel:", func(c *config) { c.CompensationBudget = 5e10 }},
		// The default learning rate of a private study is proportional to the clip norm.
		{"clip_norm: 0.5", "clip_norm: 0.6", func(c *config) { c.ClipNorm, c.DeviceLearningRate = 0.6, 0.216 }},
	} {
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(builtIn, test.original, test.replacement, 1)), 0o600))
		file, err := studyfile.LoadFile(path)
		require.NoError(t, err)
		amendment, err := file.BuildAmendment(&fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}, created.GetInitialModel())
		require.NoError(t, err)
		expected := proto.CloneOf(created.GetConfig())
		test.change(expected)
		require.Equal(t, expected.String(), amendment.GetConfig().String())
	}
}

// amendTerms returns the terms that follow signed if the study file has the further key under terms.
func amendTerms(t *testing.T, signed *protocol.Terms, key string) *protocol.Terms {
	path, _ := writeStudy(t, strings.Replace(validDefinition, "schedule:", "  "+key+"\nschedule:", 1))
	created, err := loadRequest(path)
	require.NoError(t, err)
	file, err := studyfile.LoadFile(path)
	require.NoError(t, err)
	message, err := consent.EncodeTerms(1, signed)
	require.NoError(t, err)
	amendment, err := file.BuildAmendment(&fedfencev1.Study{Terms: message, Config: created.GetConfig()}, created.GetInitialModel())
	require.NoError(t, err)
	terms, err := protocol.ParseTerms(amendment.GetTerms().GetDocument())
	require.NoError(t, err)
	return terms
}

func TestMoreContributionsAtTheSameEpsilonKeepConsent(t *testing.T) {
	signed := loadTerms(t)
	for count := uint64(36); count <= 140; count++ {
		key := fmt.Sprintf("privacy: {epsilon: 4, max_contributions: %d}", count)
		next := amendTerms(t, signed, key)
		require.True(t, protocol.KeepsConsent(signed, next, false), key)
		require.Equal(t, count, next.Privacy.Budget/next.Privacy.Charge)
		require.Equal(t, next, amendTerms(t, next, key), "an unchanged file changes nothing")
		signed = next
	}
	for _, epsilon := range []float64{3.999, 4.001} {
		key := fmt.Sprintf("privacy: {epsilon: %v}", epsilon)
		require.Equal(t, loadTerms(t, "schedule:", "  "+key+"\nschedule:").Privacy, amendTerms(t, signed, key).Privacy)
	}
}

func TestAmendmentKeepsTheMeaningOfAnUnchangedCriterion(t *testing.T) {
	signed := loadTerms(t)
	signed.Criteria = []protocol.Criterion{{Column: "site", Operator: "!=", Value: "1", IsNumeric: true}}
	require.Equal(t, signed, amendTerms(t, signed, "eligibility: [site != 1]"))
	for _, criteria := range []string{"[site != 2]", "[site != 1, site != ∅]"} {
		require.False(t, amendTerms(t, signed, "eligibility: "+criteria).Criteria[0].IsNumeric, criteria)
	}
}

func TestAmendmentKeepsFormat1UntilACriterionChanges(t *testing.T) {
	signed := loadTerms(t)
	signed.Criteria = []protocol.Criterion{{Column: "dose", Operator: "=", Value: "2.5", IsNumeric: true}}
	require.Equal(t, signed, amendTerms(t, signed, "eligibility: [dose = 2.5]"))
	released := loadTerms(t)
	released.Criteria = []protocol.Criterion{
		{Column: "dx", Operator: "=", Value: `"345.10"`}, {Column: "hour", Operator: "=", Value: "6.0", IsNumeric: true},
		{Column: "site", Operator: "!=", Value: "1"}, protocol.NewCodeCriterion("site"),
	}
	require.Equal(t, released, amendTerms(t, released, "eligibility: [site != 1, hour = 6, dx = 345.10]"))
	for _, criteria := range []string{"[dose = 2.6]", "[dose = 2.5, dose != ∅]"} {
		exact := amendTerms(t, signed, "eligibility: "+criteria)
		require.Equal(t, "text", exact.Criteria[0].Declaration.Type, criteria)
		require.Equal(t, exact, amendTerms(t, exact, "eligibility: "+criteria))
	}
}

// amendStudy replaces the study file at path with definition, and returns its amendment of created.
func amendStudy(t *testing.T, path, definition string, created *fedfencev1.CreateStudyRequest) (*fedfencev1.AmendTermsRequest, error) {
	require.NoError(t, os.WriteFile(path, []byte(definition), 0o600))
	file, err := studyfile.LoadFile(path)
	require.NoError(t, err)
	return file.BuildAmendment(&fedfencev1.Study{Terms: created.GetTerms(), Config: created.GetConfig()}, created.GetInitialModel())
}

func TestAmendmentOfAnOwnModelKeepsOmittedKeys(t *testing.T) {
	for _, minCount := range []int{5, 500} {
		path, _ := writeStudy(t, validDefinition+fmt.Sprintf("min_contributors: %d\n", minCount)+
			"device_learning_rate: 0.2\nserver_optimizer: fedadam\nfedadam: {learning_rate: 0.5}\n")
		created := mustSucceed(loadRequest(path))
		amendment, err := amendStudy(t, path, strings.Replace(validDefinition, "1_000", "900", 1)+"server_optimizer: fedadam\n", created)
		require.NoError(t, err)
		expected := proto.CloneOf(created.GetConfig())
		expected.CohortSize = 900
		require.Equal(t, expected.String(), amendment.GetConfig().String())
		require.Equal(t, created.GetTerms().GetDocument(), amendment.GetTerms().GetDocument())
	}
}
