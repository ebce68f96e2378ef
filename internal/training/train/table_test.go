package train

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const sampleText = "id,Age,BP high,BP low,diagnosis\np1,40,120.5,80,well\np2,60,140,,ill\np3,50,130,90,\n"

func writeFile(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "data.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func newSampleDefinition(t *testing.T) Definition {
	return Definition{
		Architecture: "mlp", HiddenSize: 4, SampleData: writeFile(t, sampleText), Label: "diagnosis",
		Fields: map[string][]string{"demographics": {"age"}, "vitals": {"bp_*"}, "outcome": {"Diagnosis"}},
	}
}

// buildModel returns the model and the Spec as a device parses them.
func buildModel(t testing.TB, definition Definition) (*tensor.Model, *Spec) {
	file, err := definition.BuildInitialModel("")
	require.NoError(t, err)
	model, err := tensor.ParseModel(file)
	require.NoError(t, err)
	spec, err := ParseSpec(model)
	require.NoError(t, err)
	return model, spec
}

func TestDefinitionMapsColumnsToFields(t *testing.T) {
	definition := newSampleDefinition(t)
	model, spec := buildModel(t, definition)
	require.Len(t, model.Parameters, 4*(3+1)+2*(4+1))
	require.Equal(t, []string{"demographics", "outcome", "vitals"}, spec.ListFields())
	require.Equal(t, []string{"ill", "well"}, spec.Classes)
	require.Equal(t, Column{Name: "Age", Field: "demographics", Mean: 48, Scale: 16}, spec.Features[0])

	table, err := spec.LoadFile(definition.SampleData)
	require.NoError(t, err)
	require.Equal(t, 1, table.MissingValueCount)
	require.Equal(t, 1, table.UnlabeledRowCount)
	require.Equal(t, FieldValues{"Age": {40, 60}}, table.ReadField("demographics"))
	require.Equal(t, FieldValues{"diagnosis": {1, 0}}, table.ReadField("outcome"))
	require.Len(t, table.ReadField("vitals"), 2)
	require.Empty(t, table.ReadField("id"))
}

func TestDefinitionInfersTask(t *testing.T) {
	for text, classes := range map[string][]string{
		"x,y\n1,0\n2,1\n3,1.0\n":         {"0", "1"},
		"x,y\n1,TRUE\n2,False\n3,true\n": {"false", "true"},
		"x,y\n1,0.5\n2,1\n":              nil,
		"x,y\n1,1\n1,2\n1,3\n1,4\n1,5\n1,6\n1,7\n1,8\n1,9\n1,10\n1,11\n": nil,
	} {
		_, spec := buildModel(t, Definition{Architecture: "linear", SampleData: writeFile(t, text), Label: "y"})
		require.Equal(t, classes, spec.Classes, text)
		require.Equal(t, []string{"x", "y"}, spec.ListFields())
	}
}

func TestSimilarClassesMustBeListed(t *testing.T) {
	definition := Definition{Architecture: "linear", SampleData: writeFile(t, "x,y\n1,AA\n2,AA\n3,Aa\n"), Label: "y"}
	_, err := definition.BuildSpec("")
	require.ErrorContains(t, err, `line 4: column "y": "Aa" resembles "AA" on line 2`)
	definition.Classes = []string{"aa", "Aa", "AA"}
	_, spec := buildModel(t, definition)
	require.Equal(t, `classification of "y" by 1 features, into 3 classes: ["AA" "Aa" "aa"]`, spec.DescribeTask())
	definition.Classes = []string{"aa", "AA"}
	_, err = definition.BuildSpec("")
	require.ErrorContains(t, err, `line 4: column "y": "Aa" is not one of the declared values`)
}

func TestLabelWithUnitsIsNotTakenForClasses(t *testing.T) {
	text := "x,y\n"
	for value := range maxInferredClassCount + 1 {
		text += fmt.Sprintf("1,%d kg\n", 50+value)
	}
	definition := Definition{Architecture: "linear", SampleData: writeFile(t, text), Label: "y"}
	_, err := definition.BuildSpec("")
	require.ErrorContains(t, err, `line 2: label column "y" has 11 distinct values such as "50 kg"`)
	definition.Task = taskClassification
	_, spec := buildModel(t, definition)
	require.Len(t, spec.Classes, 11)
}

// FuzzTrainOnSample checks that a file which defines a model also trains it.
func FuzzTrainOnSample(f *testing.F) {
	f.Add("x,z,y\n1,2.5,a\n2,,b\n")
	f.Add("Title\nx|y\na|0\nb|1\nc|0\na|1\n")
	f.Add("X;y\n1,5;0,5\n3e38;7\n-3e38;\n")
	f.Fuzz(func(t *testing.T, text string) {
		definition := Definition{Architecture: "linear", SampleData: writeFile(t, text), Label: "y"}
		if _, err := definition.BuildSpec(""); err != nil {
			return
		}
		model, spec := buildModel(t, definition)
		table, err := spec.LoadFile(definition.SampleData)
		require.NoError(t, err)
		examples := spec.NewEvaluator(table).examples
		for _, value := range slices.Concat(examples.Inputs, examples.Targets) {
			require.LessOrEqual(t, math.Abs(float64(value)), math.MaxFloat32)
		}
		_, score := spec.NewEvaluator(table).EvaluateParameters(model.Parameters).ComputeSummary()
		require.GreaterOrEqual(t, score, 0.0)
	})
}

func TestDefinitionErrors(t *testing.T) {
	for message, change := range map[string]func(*Definition){
		`architecture is "cnn"`:                     func(d *Definition) { d.Architecture = "cnn" },
		"has no hidden layer":                       func(d *Definition) { d.Architecture = "linear" },
		"learning_rate is -1":                       func(d *Definition) { d.LearningRate = -1 },
		"a preset defines the columns":              func(d *Definition) { d.Preset = PresetBeats },
		`no header names the column "result"`:       func(d *Definition) { d.Label = "result" },
		"does not list the label column":            func(d *Definition) { delete(d.Fields, "outcome") },
		`lists "pulse", which matches none`:         func(d *Definition) { d.Fields["vitals"] = []string{"pulse"} },
		`column "Age" is in both`:                   func(d *Definition) { d.Fields["vitals"] = []string{"a*"} },
		`line 2: column "id": "p1" is not a number`: func(d *Definition) { d.Fields["vitals"] = []string{"id"} },
		`line 2: column "diagnosis": "well" is not`: func(d *Definition) { d.Task = taskRegression },
		"no such file":                              func(d *Definition) { d.SampleData += ".absent" },
		"add a header row":                          func(d *Definition) { d.SampleData = writeFile(t, "p1,40,120,80,well\n") },
	} {
		definition := newSampleDefinition(t)
		change(&definition)
		_, err := definition.BuildInitialModel("")
		require.ErrorContains(t, err, message)
	}
}

func TestLayoutsGiveSameModelAndExamples(t *testing.T) {
	definition := newSampleDefinition(t)
	expectedModel, spec := buildModel(t, definition)
	expected, err := spec.LoadFile(definition.SampleData)
	require.NoError(t, err)
	const headerless = "p1,40,120.5,80,well\np2,60,140,NA,ill\n"
	for _, text := range []string{headerless, "DIAGNOSIS;bp_low;notes;bp_high;age\nwell;80;x;120,5;40\nill;;y;140;60\n"} {
		actual, err := spec.LoadFile(writeFile(t, text))
		require.NoError(t, err)
		require.Equal(t, spec.NewEvaluator(expected).examples, spec.NewEvaluator(actual).examples)
	}
	definition.SampleData, definition.Columns = writeFile(t, headerless), []string{"id", "Age", "BP high", "BP low", "diagnosis"}
	actualModel, _ := buildModel(t, definition)
	require.Equal(t, expectedModel, actualModel)
}

func TestLoadFileErrors(t *testing.T) {
	_, spec := buildModel(t, newSampleDefinition(t))
	const header = "age,bp_high,bp_low,diagnosis\n"
	for text, message := range map[string]string{
		"Export\nx,y\n":                  `line 1: no header names the column "Age"`,
		"age,bp_high,diagnosis\n":        `line 1: no column is named "BP low"`,
		"AGE," + header:                  `more than one column is named "Age"`,
		"40,120,80,well\n":               "the row has 4 cells where a file without a header has 5",
		header + "40,120,80,pending\n":   `line 2: column "diagnosis": "pending" is not one of the declared values`,
		header + "40,High,80,well\n":     `line 2: column "BP high": "High" is not a number`,
		header + "40,\"1,200\",8,well\n": `line 2: column "BP high": the separator in "1,200"`,
		"p1;40;1.200;8;well\n":           `line 1: column "BP high": the separator in "1.200"`,
		header + "40,120,80,\n":          "no row has a value in the label column",
	} {
		_, err := spec.LoadFile(writeFile(t, text))
		require.ErrorContains(t, err, message)
		require.ErrorContains(t, err, "data.csv")
	}
}

func TestSplitRecordsStaysWithinRecord(t *testing.T) {
	path := writeFile(t, "record,x,y\na,1,0\na,2,1\na,3,0\nb,4,1\nb,5,0\n")
	_, spec := buildModel(t, Definition{Architecture: "logistic", SampleData: path, Label: "y", Fields: map[string][]string{"all": {"x", "y"}}})
	table, err := spec.LoadFile(path)
	require.NoError(t, err)
	parts := table.SplitRecords(2)
	require.Len(t, parts, 2)
	require.Equal(t, []float32{1, 2}, parts[0].ReadField("all")["x"])
	require.Equal(t, []float32{4, 5}, parts[1].ReadField("all")["x"])
}

func TestParseSpecRejectsOtherModels(t *testing.T) {
	model, _ := buildModel(t, newSampleDefinition(t))
	_, err := ParseSpec(&tensor.Model{Tensors: model.Tensors})
	require.ErrorIs(t, err, ErrNoSpec)
	_, err = ParseSpec(&tensor.Model{Tensors: model.Tensors[1:], Metadata: model.Metadata})
	require.ErrorContains(t, err, "its metadata describes")
	_, err = ParseSpec(&tensor.Model{Metadata: map[string]string{specMetadataKey: `{"version": 4}`}})
	require.ErrorContains(t, err, "version is 4, expected 1 to 3")
}
