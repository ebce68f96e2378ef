package studyfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const validDefinition = `name: sleep
title: Sleep stages
terms:
  purpose: sleep_research
  fields: [pulse, motion]
  compensation: 010
  currency: EUR
  description: |
    Trains on your nights.
schedule:
  round_duration: 1m30s
cohort_size: 1_000
clip_norm: 0.5
model:
  file: initial.safetensors
`

func loadRequest(path string) (*fedfencev1.CreateStudyRequest, error) {
	file, err := studyfile.LoadFile(path)
	if err != nil {
		return nil, err
	}
	return file.BuildCreateRequest()
}

func writeModel(t testing.TB, path string, metadata map[string]string, values ...float32) []byte {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weight", Shape: []uint64{uint64(len(values))}}}, values, metadata)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, model, 0o600))
	return model
}

// writeStudy writes definition beside a model file and a sample table, and returns its path and the model.
func writeStudy(t testing.TB, definition string) (string, []byte) {
	directory := t.TempDir()
	model := writeModel(t, filepath.Join(directory, "initial.safetensors"), nil, 1, 2)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "sample.csv"), []byte("pulse_min,pulse_max,zip,stage\n50,70,1,deep\n60,95,2,light\n"), 0o600))
	path := filepath.Join(directory, "study.yaml")
	require.NoError(t, os.WriteFile(path, []byte(definition), 0o600))
	return path, model
}

func TestLoadSortsFieldsAndFillsDefaults(t *testing.T) {
	for _, definition := range []string{validDefinition, "\ufeff" + strings.ReplaceAll(validDefinition, "\n", "\r\n")} {
		path, model := writeStudy(t, definition)
		request, err := loadRequest(path)
		require.NoError(t, err)
		terms, err := consent.EncodeTerms(1, &protocol.Terms{
			Purpose: "sleep_research", Fields: []protocol.Field{{Name: "motion", Columns: []string{"motion"}}, {Name: "pulse", Columns: []string{"pulse"}}},
			Compensation: 10, Currency: "EUR", MinContributorCount: 115, Privacy: protocol.Privacy{Budget: protocol.DefaultPrivacyBudget, Charge: protocol.DefaultPrivacyCharge},
			Texts: []protocol.Text{{Language: "und", Title: "Sleep stages", Description: "Trains on your nights."}},
		})
		require.NoError(t, err)
		expected := &fedfencev1.CreateStudyRequest{
			Name: "sleep", InitialModel: model, Terms: terms,
			Config: &fedfencev1.RoundConfig{
				DurationMs: 90_000, CohortSize: 1000, MinContributorCount: 115, ClipNorm: 0.5, MaxWeight: 1, VersionLimit: 34, ReportsClipping: true, ReservesQueryCost: true,
			},
		}
		require.True(t, proto.Equal(expected, request), "request: %v", request)
	}
}

func TestBuiltInModelSuppliesTheFields(t *testing.T) {
	path, _ := writeStudy(t, strings.NewReplacer("  fields: [pulse, motion]\n", "", "file: initial.safetensors", "{architecture: logistic, preset: ecg_beats}").Replace(validDefinition))
	request, err := loadRequest(path)
	require.NoError(t, err)
	require.Equal(t, []string{"beat_labels", "ecg_waveform", "rr_intervals"}, request.GetTerms().GetScope().GetFields())
	_, err = tensor.ParseModel(request.GetInitialModel())
	require.NoError(t, err)
}

func TestPrivateStudyKeepsAContributionForItsEvaluation(t *testing.T) {
	definition := strings.Replace(validDefinition, "file: initial.safetensors", "{architecture: logistic, preset: ecg_beats, holdout: 0.2}", 1)
	definition = strings.Replace(definition, "  fields: [pulse, motion]\n", "", 1)
	for _, test := range []struct {
		original, replacement string
		expected              uint64
	}{
		{"EUR", "EUR", 34},
		{"EUR", "EUR\n  privacy: {epsilon: 4, max_contributions: 10}", 9},
		{"EUR", "EUR\n  privacy: {epsilon: 4, max_contributions: 1}", 1},
		{"EUR", "EUR\n  privacy: none", 0},
		{"1m30s", "1m30s\n  version_limit: 500", 500},
		{"1m30s", "1m30s\n  version_limit: 0", 0},
		{", holdout: 0.2", "", 34},
	} {
		path, _ := writeStudy(t, strings.Replace(definition, test.original, test.replacement, 1))
		request, err := loadRequest(path)
		require.NoError(t, err)
		require.Equal(t, test.expected, request.GetConfig().GetVersionLimit(), test.replacement)
	}
}

func TestFedAdamKeepsAnExplicitZero(t *testing.T) {
	path, _ := writeStudy(t, validDefinition+"server_optimizer: FedAdam\nfedadam: {beta1: 0.9, beta2: 0, tau: 1e-4}\n")
	request, err := loadRequest(path)
	require.NoError(t, err)
	expected := tensor.NewFedAdam()
	expected.Beta1, expected.Beta2, expected.Tau = 0.9, 0, 1e-4
	require.True(t, proto.Equal(expected, request.GetConfig().GetFedAdam()), "config: %v", request.GetConfig())
}

func TestExamplesLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../examples/*/study.yaml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		request, err := loadRequest(path)
		require.NoError(t, err)
		require.NoError(t, studyfile.CheckUtility(request.GetTerms(), request.GetConfig(), request.GetInitialModel()), path)
	}
}

func TestLoadNamesTheDefect(t *testing.T) {
	for _, test := range []struct{ original, replacement, expected string }{
		{validDefinition, "", "file is empty"},
		{validDefinition, "- a list", "line 1: expected keys with values"},
		{"clip_norm", "clipnorm", `line 13: unknown key "clipnorm"`},
		{"  file:", "  files:", `line 15: unknown key "files"`},
		{"title: Sleep stages", "name: again", `"name" already defined`},
		{"title: Sleep stages\n", "", "required keys are missing, empty or 0: title"},
		{"010", "1.50", `line 6: value is "1.50", expected a whole number`},
		{"1_000", "-5", `line 12: value is "-5"`},
		{"1_000", "5", "min_contributors is 20"},
		{"1m30s", "90", `line 11: value is "90", expected a duration`},
		{"clip_norm: 0.5\n", "", "clip_norm is missing"},
		{"0.5", ".nan", "clip_norm is NaN"},
		{"0.5", "large", "line 13: expected a number"},
		{"0.5", "0.5\nmax_weight: 70000", "max_weight is 70000"},
		{"0.5", "0.5\nserver_optimizer: adam", `server optimizer is "adam", expected fedavg or fedadam`},
		{"0.5", "0.5\nfedadam: {tau: 1}", "requires server_optimizer: fedadam"},
		{"0.5", "0.5\nserver_optimizer: fedadam\nfedadam: {eta: 1}", `line 15: unknown key "eta"`},
		{"0.5", "0.5\nserver_optimizer: fedadam\nfedadam: {learning_rate: .nan}", "learning_rate is NaN"},
		{"0.5", "0.5\nserver_optimizer: fedadam\nfedadam: {beta2: 1}", "beta2 is 1"},
		{"0.5", "0.5\nserver_optimizer: fedadam\nfedadam: {tau: 0}", "tau is 0"},
		{"[pulse, motion]", "pulse", "line 5: expected a list"},
		{"[pulse, motion]", "[]", "terms: scope has 0 fields"},
		{"[pulse, motion]", `{pulse: ["*"]}`, `fields.pulse has the pattern "*"`},
		{"0.5", "0.5\nmax_weight: 2", "every update of a private study has weight 1"},
		{"schedule:", "  privacy: false\nschedule:", `terms.privacy is "false", expected none`},
		{"schedule:", "  privacy: {epsilom: 1}\nschedule:", `line 10: unknown key "epsilom"`},
		{"schedule:", "  privacy: {epsilon: 0}\nschedule:", "epsilon is 0"},
		{"schedule:", "  privacy: {max_contributions: 0}\nschedule:", "max_contributions is 0"},
		{"sleep_research", "DUO:0000007", "requires a purpose_label"},
		{"schedule:", strings.Replace(translatedTerms, "motion: Cử động, ", "", 1), "translations.vi: required keys are missing, empty or 0: field_labels.motion"},
		{"schedule:", strings.Replace(translatedTerms, "  language: en\n", "", 1), "translations require the key language"},
		{"schedule:", "  field_labels: {puls: Pulse}\nschedule:", `field "puls" has a label`},
		{"model:\n  file: initial.safetensors\n", "", "model: required keys are missing"},
		{"EUR", "euro", `terms: currency "euro"`},
		{"initial.safetensors", "absent.safetensors", "no such file"},
		{"initial.safetensors", "study.yaml", "not a valid safetensors file"},
		{"initial.safetensors", "initial.safetensors\n  architecture: mlp", "file excludes"},
		{"initial.safetensors", "initial.safetensors\n---\nname: second", "more than one YAML document"},
		{"file: initial.safetensors", "{architecture: mlp, preset: ecg_beats}", `fields lack "beat_labels"`},
	} {
		path, _ := writeStudy(t, strings.Replace(validDefinition, test.original, test.replacement, 1))
		_, err := loadRequest(path)
		require.ErrorContains(t, err, path)
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(validDefinition)
	f.Fuzz(func(t *testing.T, definition string) {
		if strings.ContainsAny(definition, `/\!`) {
			t.Skip("definition could name a file outside the test's directory")
		}
		path, _ := writeStudy(t, definition)
		if request, err := loadRequest(path); err == nil {
			require.GreaterOrEqual(t, request.GetConfig().GetCohortSize(), request.GetConfig().GetMinContributorCount())
			require.Positive(t, request.GetConfig().GetDurationMs())
		}
	})
}

func TestNullAndLeadingZerosAreNotReadAsOtherValues(t *testing.T) {
	loadModel := func(keys string) (string, error) {
		definition := strings.NewReplacer("  fields: [pulse, motion]\n", "", "file: initial.safetensors", "{architecture: logistic, label: stage, "+keys+"}").Replace(validDefinition)
		path, _ := writeStudy(t, definition)
		request, err := loadRequest(path)
		return strings.ReplaceAll(string(request.GetInitialModel()), `\`, ""), err
	}
	model, err := loadModel("classes: [Null, Present], categories: {NULL: [0600, null, 010]}")
	require.NoError(t, err)
	require.Contains(t, model, `"classes":["Null","Present"]`)
	require.Contains(t, model, `"categories":{"NULL":["010","0600","null"]}`)
	for _, keys := range []string{"ranges: {wake_time: [0600, 1100]}", "ranges: {x: [0, 1]}, epochs: 010"} {
		_, err = loadModel("classes: [a, b], " + keys)
		require.ErrorContains(t, err, "line 14: expected a number, without a leading zero")
	}
	for _, key := range []string{"epochs", "batch_size", "hidden_size", "seed"} {
		_, err = loadModel("classes: [a, b], ranges: {x: [0, 1]}, " + key + ": 2.9")
		require.ErrorContains(t, err, "line 14: expected a whole number")
	}
	_, err = loadModel("classes: [1.5, 2.5], ranges: {x: [0.5, 1.5]}, learning_rate: 0.25, epochs: 2.0")
	require.NoError(t, err)
}
