package studyfile_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const clinicModel = "{architecture: logistic, sample_data: sample.csv, label: y, fields: {pulse: [viral_load, diagnosis], motion: [y]}"

// writeClinicStudy returns the path and the text of a private study whose sample has 199 typical rows, and lastRow.
func writeClinicStudy(t *testing.T, modelKeys, lastRow string) (path, definition string) {
	definition = strings.Replace(validDefinition, "file: initial.safetensors", clinicModel+modelKeys+"}", 1)
	path, _ = writeStudy(t, definition)
	sample := "viral_load,diagnosis,y\n" + strings.Repeat("20,asthma,mild\n40,diabetes,severe\n", 99) + "30,asthma,mild\n" + lastRow + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "sample.csv"), []byte(sample), 0o600))
	return path, definition
}

func TestPrivateStudyRefusesASampleThatDisclosesOneRow(t *testing.T) {
	for lastRow, expected := range map[string]string{
		"30,huntington,mild": `only one row has "huntington"`, "30,asthma,fatal": `only one row has "fatal"`, "740000,asthma,mild": "single rows of sample_data determine its scale",
	} {
		path, _ := writeClinicStudy(t, "", lastRow)
		_, err := loadRequest(path)
		require.ErrorContains(t, err, expected)
	}
}

func TestDominantSampleRowDoesNotChangeTheInitialModel(t *testing.T) {
	for modelKeys, viralLoads := range map[string][2]string{
		"": {"30", "400"}, ", ranges: {viral_load: [0, 500]}": {"30", "400"}, ", ranges: {viral_load: [0, 1e6]}": {"30", "740000"},
	} {
		otherPath, _ := writeClinicStudy(t, modelKeys, viralLoads[0]+",asthma,mild")
		path, definition := writeClinicStudy(t, modelKeys, viralLoads[1]+",asthma,mild")
		created := mustSucceed(loadRequest(path))
		require.Equal(t, mustSucceed(loadRequest(otherPath)).GetInitialModel(), created.GetInitialModel())
		amendment, err := amendStudy(t, path, definition, created)
		require.NoError(t, err)
		require.Equal(t, created.GetTerms().GetDocument(), amendment.GetTerms().GetDocument())
	}
}

// Without privacy, the model has the statistics of all rows, as in a private study of an earlier release.
func TestAmendmentAcceptsTheSampleOfAnEarlierRelease(t *testing.T) {
	path, definition := writeClinicStudy(t, ", batch_size: 8", "740000,huntington,mild")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(definition, "schedule:", "  privacy: none\nschedule:", 1)), 0o600))
	expected := mustSucceed(train.DecodeSpec(mustSucceed(tensor.ReadMetadata(mustSucceed(loadRequest(path)).GetInitialModel()))))
	amended := train.Definition{
		Architecture: "logistic", SampleData: "sample.csv", Label: "y", AmendedSpec: expected,
		Fields: map[string][]string{"pulse": {"viral_load", "diagnosis"}, "motion": {"y"}},
	}
	require.Equal(t, expected.Features, mustSucceed(amended.AddPrivateDefaults().BuildSpec(filepath.Dir(path))).Features)
}
