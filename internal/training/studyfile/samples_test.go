package studyfile_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSamplesDeclareTheirColumnsAndTheOrderOfASegment(t *testing.T) {
	path, _ := writeStudy(t, strings.NewReplacer("fields: [pulse, motion]", `samples: {columns: {ecg: {code: ecg, aggregate: segment, window: 90 days, length: 256, rate: 128},
    y: {code: ecg_classification, aggregate: latest, window: 1d}, steps: {code: steps, aggregate: sum, window: 1d}}}`,
		"file: initial.safetensors", `{layers: [{type: dense, size: 2}], label: y, classes: [a, b], inputs: [ecg_*, steps], ranges: {ecg_*: [-500, 500], steps: [0, 4000]}}`).Replace(validDefinition))
	study, err := loadTypedStudy(t, path)
	require.NoError(t, err)
	require.Equal(t, protocol.SampleSource{Column: "ecg", Code: "11524-6", Aggregate: "segment", WindowDays: 90, Length: 256, RateHz: 128}, study.terms.Samples.Sources[0])
	require.Equal(t, "ecg_2", study.spec.Features[2].Name)
	require.Equal(t, []string{"ecg", "steps", "y"}, study.terms.GetScope().Fields)
	steps, _ := cells.FindColumn(study.terms.Columns, "steps")
	require.Equal(t, "{steps}", steps.Unit)
	require.Empty(t, steps.MissingCodes)
}

func TestMeaninglessSamplesAreRefusedByName(t *testing.T) {
	for source, message := range map[string]string{
		"code: steps, aggregate: mean, window: 7d":             "sum and daily_sum are for totals",
		"code: weight, unit: cm, aggregate: mean, window: 7d":  `"kg" cannot be converted to "cm"`,
		"code: wieght, aggregate: mean, window: 7d":            "columns.x: code is",
		"code: weight, aggregate: mean, window: 7":             "such as 30d",
		"code: weight, aggregate: mean":                        "window has 0 days",
		"code: weight, window: 7d":                             "aggregate",
		"code: 777-3, aggregate: mean, window: 7d":             "expected a UCUM code",
		"code: weight, aggregate: mean, window: 7d, median: 1": `unknown key "median"`,
	} {
		_, err := createTypedStudy(t, "samples: {columns: {y: {code: weight, aggregate: max, window: 1d}, x: {"+source+"}}}", rangesModel, "")
		require.ErrorContains(t, err, message, source)
	}
	_, err := createTypedStudy(t, "samples: {columns: {x: {code: weight, aggregate: max, window: 1d}}}", rangesModel, "")
	require.ErrorContains(t, err, `"y" has no code`)
}

func TestCriterionOnADateSelectsTheRowsOfAFile(t *testing.T) {
	study, err := createTypedStudy(t, "eligibility: [visit >= 2024-03-01, visit != 2024-03-05]", rangesModel, "")
	require.NoError(t, err)
	table, err := study.loadTable(writeData(t, "x,y,visit\n1,1,2024-02-29\n2,0,2024-03-01T08:00:00+07:00\n3,1,2024-03-05 10:00\n4,1,\n"))
	require.NoError(t, err)
	require.Equal(t, []float32{2}, table.ReadField("x")["x"])
	_, err = study.loadTable(writeData(t, "x,y,visit\n1,1,2024-03-02\n2,0,03/04/2024\n"))
	require.Regexp(t, "line 3.*not a date", err.Error())
}
