package train

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestIdentifierNeverBecomesAFeatureByDefault(t *testing.T) {
	spec, err := buildSampleSpec(t, "id,PatientID,subject#,Record No,uric acid,patient_age,y\n1,7,1,3,5,40,0\n2,8,1,4,6,50,1\n", "")
	require.NoError(t, err)
	require.Equal(t, []string{"patient_age", "uric acid"}, listNames(spec.Features))
	text := "ma_bn,x,y\n"
	for row := range 30 {
		text += fmt.Sprintf("%d,%d,%d\n", 500+row, row%7, row%2)
	}
	_, err = buildSampleSpec(t, text, "")
	require.ErrorContains(t, err, `"ma_bn" has another integer in each row`)
}

func TestLabelMayBeAThreshold(t *testing.T) {
	path := writeFile(t, "x;num;stage;BMI > 30\n1;0;a;1\n2;0,1;b;1\n3;2,5;a;0\n4;?;b;0\n")
	for label, expected := range map[string][]float32{
		"num > 0": {0, 1, 1}, "num>0.1": {0, 0, 1}, "stage = b": {0, 1, 0, 1}, "BMI > 30": {1, 1, 0, 0},
	} {
		spec, err := Definition{Architecture: "linear", SampleData: path, Label: label}.BuildSpec("")
		require.NoError(t, err)
		table, err := spec.LoadFile(path)
		require.NoError(t, err)
		require.Equal(t, expected, table.ReadField(spec.Label.Field)[spec.Label.Name], label)
		require.NotContains(t, listNames(spec.Features), spec.Label.Name)
	}
}

func TestSubjectsHoldTheirEligibleRows(t *testing.T) {
	spec, err := Definition{Architecture: "linear", Label: "y", Ranges: map[string][]float64{"x": {0, 6}, "y": {0, 12}}}.BuildSpec("")
	require.NoError(t, err)
	require.Equal(t, Column{Name: "y", Field: "y", Mean: 6, Scale: 2}, spec.Label)
	path := writeFile(t, "Subject#;age;x;y\nb;40,5;1;0\na;39;no number;0\nc;60;3;0\nb;41;4;0\nc;NA;5;0\n")
	criterion := protocol.Criterion{Column: "age", Operator: ">", Value: "40"}
	_, subjects, err := spec.LoadSubjects(path, "subject#", criterion)
	require.NoError(t, err)
	var values [][]float32
	for _, subject := range subjects {
		values = append(values, subject.ReadField("x")["x"])
	}
	require.Equal(t, [][]float32{{1, 4}, nil, {3}}, values)
	_, _, err = spec.LoadSubjects(path, "x")
	require.ErrorContains(t, err, "is a feature")
	criterion.Value = "60"
	_, err = spec.LoadFile(path, criterion)
	require.ErrorContains(t, err, `no row meets the eligibility criteria ["age > 60"]`)
}

func TestDeviceSplitsItsRowsAndReadsOnlyTheColumnsOfTheTerms(t *testing.T) {
	spec, err := Definition{Architecture: "logistic", Preset: PresetBeats, HoldoutShare: 0.2, BatchSize: 100}.BuildSpec("")
	require.NoError(t, err)
	file, err := spec.BuildModel(0)
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	task := &Task{Parameters: model.Parameters, Metadata: model.Metadata, Columns: spec.ListFieldColumns()}
	device := Device{Seed: 1}
	device.ReadTable = func(*Spec, *Task) (*Table, error) { return GenerateBeats(1, 0, 1, 100), nil }
	update, err := device.trainModel(t.Context(), task)
	require.NoError(t, err)
	scores, err := device.evaluateModel(t.Context(), task)
	require.NoError(t, err)
	require.Equal(t, []int{80, 20}, []int{int(update.Weight), scores.RecordCount})

	task.LearningRate = 2 * float64(spec.LearningRate)
	doubled, err := device.trainModel(t.Context(), task)
	require.NoError(t, err)
	require.InEpsilon(t, 2*update.Delta[0], doubled.Delta[0], 1e-4)

	task.Columns["rr_intervals"], device.ReadTable = []string{"rr_next"}, nil
	_, err = device.readRecords(t.Context(), task, []string{"rr_next"})
	require.ErrorContains(t, err, `model reads column "rr_previous"`)
}

func TestRowsStayHeldOutWhenNewerOnesPrecedeThem(t *testing.T) {
	listHeldOut := func(rowCount int, salt string) []float32 {
		table := newTable([]Column{{Name: "day"}})
		for line := range rowCount {
			table.appendRow([]float32{float32(rowCount - line)}, line)
		}
		return table.selectHoldout(0.2, []byte(salt), true).values[0]
	}
	heldOut := listHeldOut(1000, "patient")
	require.InDelta(t, 200, len(heldOut), 40)
	require.Subset(t, listHeldOut(1001, "patient"), heldOut)
	require.NotEqual(t, heldOut, listHeldOut(1000, "other patient"))
}
