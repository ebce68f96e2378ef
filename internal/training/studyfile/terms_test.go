package studyfile_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	translatedTerms = `  language: en
  purpose_label: Sleep research
  field_labels: {pulse: Pulse}
  translations:
    vi:
      title: Giấc ngủ
      description: Huấn luyện.
      purpose_label: Nghiên cứu
      field_labels: {motion: Cử động, pulse: Mạch}
schedule:`
	tableModel = `{architecture: logistic, sample_data: sample.csv, label: stage, fields: {pulse: ["pulse_*"], motion: [stage]}}`
)

func loadTerms(t *testing.T, replacements ...string) *protocol.Terms {
	path, _ := writeStudy(t, strings.NewReplacer(replacements...).Replace(validDefinition))
	request, err := loadRequest(path)
	require.NoError(t, err)
	terms, err := protocol.ParseTerms(request.GetTerms().GetDocument())
	require.NoError(t, err)
	return terms
}

func TestTermsListExactColumns(t *testing.T) {
	require.Equal(t, []protocol.Field{{Name: "motion", Columns: []string{"stage"}}, {Name: "pulse", Columns: []string{"pulse_max", "pulse_min"}}},
		loadTerms(t, "file: initial.safetensors", tableModel).Fields)
	require.Equal(t, []protocol.Field{{Name: "motion", Columns: []string{"motion"}}, {Name: "pulse", Columns: []string{"Pulse (max)", "rest"}}},
		loadTerms(t, "[pulse, motion]", "{pulse: [rest, Pulse (max)], motion: }").Fields)
}

func TestPrivacyIsTheDefaultUnlessNoneIsWrittenOut(t *testing.T) {
	defaults := protocol.Privacy{Budget: protocol.DefaultPrivacyBudget, Charge: protocol.DefaultPrivacyCharge}
	loadPrivacy := func(value string) protocol.Privacy {
		return loadTerms(t, "schedule:", "  privacy: "+value+"\nschedule:").Privacy
	}
	for _, value := range []string{"", "null", "{}", "{epsilon: 4}", "{max_contributions: 35}"} {
		require.Equal(t, defaults, loadPrivacy(value), value)
	}
	require.Zero(t, loadPrivacy("none"))
	custom := loadPrivacy("{epsilon: 1.5, max_contributions: 10}")
	require.Equal(t, 10*custom.Charge, custom.Budget)
	require.InDelta(t, 1.5, privacy.ComputeEpsilon(custom.Budget), 1e-5)
}

func TestPrivateBuiltInModelGetsSettingsThatSuitNoise(t *testing.T) {
	loadConfig := func(clipNormLine string) *fedfencev1.RoundConfig {
		path, _ := writeStudy(t, strings.NewReplacer("file: initial.safetensors", tableModel, "clip_norm: 0.5", clipNormLine).Replace(validDefinition))
		request, err := loadRequest(path)
		require.NoError(t, err)
		return request.GetConfig()
	}
	defaults := loadConfig("")
	require.EqualValues(t, train.PrivateClipNorm, defaults.GetClipNorm())
	require.NotNil(t, defaults.GetFedAdam())
	require.NotEqual(t, tensor.NewFedAdam().GetTau(), defaults.GetFedAdam().GetTau())
	defaults.FedAdam.LearningRate = 0.5
	require.True(t, proto.Equal(defaults, loadConfig("fedadam: {learning_rate: 0.5}")))
	require.Nil(t, loadConfig("server_optimizer: fedavg").GetFedAdam())
}

func TestTranslationsAreInTheTermsWithComposedAccents(t *testing.T) {
	require.Equal(t, []protocol.Text{
		{Language: "en", Title: "Sleep stages", Description: "Trains on your nights.", PurposeLabel: "Sleep research", FieldLabels: map[string]string{"pulse": "Pulse"}},
		{Language: "vi", Title: "Giấc ngủ", Description: "Huấn luyện.", PurposeLabel: "Nghiên cứu", FieldLabels: map[string]string{"motion": "Cử động", "pulse": "Mạch"}},
	}, loadTerms(t, "schedule:", norm.NFD.String(translatedTerms)).Texts)
}

func TestAmendmentAppliesOrRefusesEveryChange(t *testing.T) {
	builtIn := strings.Replace(validDefinition, "file: initial.safetensors", tableModel, 1) + "server_optimizer: fedadam\n"
	for _, test := range []struct{ definition, original, replacement, expectedKey, expectedError string }{
		{validDefinition, "Sleep stages", "Sleep", "texts.und.title", ""},
		{validDefinition, "clip_norm", "min_contributors: 30\nclip_norm", "min_contributor_count", ""},
		{builtIn, "schedule:", "  privacy: {max_contributions: 70}\nschedule:", "privacy.charge", ""},
		{builtIn, "010", "11", "compensation", ""},
		{builtIn, "model:\n  " + tableModel, "min_contributors: 30", "min_contributor_count", ""},
		{builtIn, `"pulse_*"`, "pulse_min", "", "model cannot be amended, but its columns"},
		{builtIn, "label:", "epochs: 2, label:", "", "model cannot be amended"},
		{builtIn, "[pulse, motion]", "{pulse: [pulse_min], motion: [stage]}", "", `model reads column "pulse_max"`},
		{validDefinition, "initial.safetensors", "other.safetensors", "", "its tensors differ"},
		{validDefinition, "initial.safetensors", "frozen.safetensors", "", "its metadata differs"},
		{validDefinition, "model:", "paused: true\nmodel:", "", "paused is true"},
		{validDefinition, "schedule:", "  privacy: none\nschedule:", "", "a private study stays private"},
	} {
		path, _ := writeStudy(t, test.definition)
		request, err := loadRequest(path)
		require.NoError(t, err)
		initial, err := tensor.PrepareStudy(request.GetInitialModel(), request.GetConfig())
		require.NoError(t, err)
		writeModel(t, filepath.Join(filepath.Dir(path), "other.safetensors"), nil, 1, 3)
		writeModel(t, filepath.Join(filepath.Dir(path), "frozen.safetensors"), map[string]string{"frozen": "weight"}, 1, 2)
		require.NoError(t, os.WriteFile(path, []byte(strings.Replace(test.definition, test.original, test.replacement, 1)), 0o600))
		file, err := studyfile.LoadFile(path)
		require.NoError(t, err)

		amended, err := file.BuildAmendment(&fedfencev1.Study{Terms: request.GetTerms(), Config: request.GetConfig()}, initial.File)
		if test.expectedError != "" {
			require.ErrorContains(t, err, test.expectedError)
			continue
		}
		previous, previousErr := protocol.ParseTerms(request.GetTerms().GetDocument())
		next, nextErr := protocol.ParseTerms(amended.GetTerms().GetDocument())
		require.NoError(t, errors.Join(err, previousErr, nextErr))
		differences := protocol.ListDifferences(previous, next)
		require.Len(t, differences, 1)
		require.Equal(t, test.expectedKey, differences[0].Key)
	}
}

// Release 1f132b5 stored the exact statistics of the sample.
func TestAmendmentAcceptsAStudyWithExactStatistics(t *testing.T) {
	path, _ := writeStudy(t, strings.Replace(validDefinition, "file: initial.safetensors", tableModel, 1))
	request, requestErr := loadRequest(path)
	file, fileErr := studyfile.LoadFile(path)
	metadata, metadataErr := tensor.ReadMetadata(request.GetInitialModel())
	spec, err := train.DecodeSpec(metadata)
	require.NoError(t, errors.Join(requestErr, fileErr, metadataErr, err))
	amendShiftedStudy := func(shift float32) error {
		spec.Features[0].Mean += shift * spec.Features[0].Scale
		spec.Features[0].Scale *= 0.9
		initial, err := spec.BuildModel(0)
		require.NoError(t, err)
		_, err = file.BuildAmendment(&fedfencev1.Study{Terms: request.GetTerms(), Config: request.GetConfig()}, initial)
		return err
	}
	require.NoError(t, amendShiftedStudy(0.4))
	require.ErrorContains(t, amendShiftedStudy(2), "their statistics")
}

func TestColumnLabelsAndCodesAreInTheTerms(t *testing.T) {
	terms := loadTerms(t, "schedule:", "  eligibility: [age >= 40, dx = 345.10]\n  column_labels: {age: Age in years, dx: Diagnosis}\nschedule:")
	require.Equal(t, "Trains on your nights.\n\nage: Age in years\ndx: Diagnosis", terms.Texts[0].Description)
	require.Equal(t, "dx = 345.10", terms.Criteria[1].String())

	spec, err := train.Definition{Architecture: "linear", Label: "y > 0", Ranges: map[string][]float64{"age": {0, 100}}}.BuildSpec("")
	require.NoError(t, err)
	table, err := spec.LoadRecords([]string{"age", "dx", "y"}, [][]string{{"50", "345.1", "0"}, {"60", "345.10", "1"}}, terms.Criteria)
	require.NoError(t, err)
	require.Equal(t, []float32{60}, table.ReadField("age")["age"])
}

func TestColumnLabelsDoNotReplaceATranslatedDescription(t *testing.T) {
	const keys = `  eligibility: [age >= 40]
  language: en
  translations:
    vi: {title: Ngủ, purpose_label: Nghiên cứu, field_labels: {motion: Cử động, pulse: Mạch}, column_labels: {age: Tuổi}}
schedule:`
	path, _ := writeStudy(t, strings.Replace(validDefinition, "schedule:", keys, 1))
	_, err := loadRequest(path)
	require.ErrorContains(t, err, "translations.vi: required keys are missing, empty or 0: description")
}

func TestTermsCompareANumericColumnOfTheModelByValue(t *testing.T) {
	for text, expected := range map[string]bool{"pulse_min = 6": true, "pulse_min != 6": false, "zip = 6": false, "zip != 6": false, "zip != 7": true} {
		criteria := loadTerms(t, "file: initial.safetensors", tableModel, "schedule:", "  eligibility: ["+text+"]\nschedule:").Criteria
		require.Equal(t, expected, criteria[0].MatchesCell("06"), text)
	}
}

func TestValueThatTheSampleContradictsIsRefused(t *testing.T) {
	for _, c := range []struct {
		label, criterion string
		isRefused        bool
	}{
		{"outcome = Died", "", true}, {"outcome", "pregnant != yes", true}, {"outcome", "pregnant != 1", true}, {"outcome", "site != true", true},
		{"outcome = Dead", "pregnant != Yes, pregnant != UNK, site != 9, absent != x, city != Vinh", false},
	} {
		model := "architecture: logistic\n  sample_data: sample.csv\n  fields: {pulse: [x], motion: [outcome]}\n  label: " + c.label
		path, _ := writeStudy(t, strings.NewReplacer("file: initial.safetensors", model, "schedule:", "  eligibility: ["+c.criterion+"]\nschedule:").Replace(validDefinition))
		const sample = "x,pregnant,site,city,outcome\n1,No,1,Hue,Alive\n2,Yes,2,Hanoi,Dead\n3,No,1,Dalat,Dead\n"
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "sample.csv"), []byte(sample), 0o600))
		if _, err := loadRequest(path); c.isRefused {
			require.ErrorContains(t, err, "none of the sample's values", c)
		} else {
			require.NoError(t, err, c)
		}
	}
}
