package train

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// buildSampleSpec builds a linear model of the column y. keys are further YAML keys of its definition.
func buildSampleSpec(t *testing.T, text, keys string) (*Spec, error) {
	definition := Definition{Architecture: "linear", SampleData: writeFile(t, text), Label: "y"}
	require.NoError(t, yaml.Unmarshal([]byte(keys), &definition))
	if _, err := definition.BuildSpec(""); err != nil {
		return nil, err
	}
	_, spec := buildModel(t, definition)
	return spec, nil
}

// listMeans returns the exact mean of each input, as the model reads the sample.
func listMeans(t *testing.T, text, keys string) (means []float32) {
	spec, err := buildSampleSpec(t, text, keys)
	require.NoError(t, err)
	table, err := spec.LoadFile(writeFile(t, text))
	require.NoError(t, err)
	for _, feature := range spec.Features {
		var sum float32
		values := slices.DeleteFunc(slices.Clone(table.ReadField(feature.Field)[feature.Name]), isNaN)
		for _, value := range values {
			sum += feature.encodeValue(value)
		}
		means = append(means, sum/float32(len(values)))
	}
	return means
}

func TestModelHasOnlyRoundedStatisticsOfTheSample(t *testing.T) {
	describeSample := func(rows string) Column {
		spec, err := buildSampleSpec(t, "x,y\n"+rows, "task: regression")
		require.NoError(t, err)
		return Column{Mean: spec.Features[0].Mean, Scale: spec.Features[0].Scale}
	}
	require.Equal(t, Column{Mean: 128, Scale: 128}, describeSample("173.4,0\n"))
	require.Equal(t, Column{Mean: 176, Scale: 16}, describeSample("161.2,0\n179.7,1\n"))
	// Exact statistics of these two samples would reveal the last row.
	rows := strings.Repeat("161.2,0\n179.1,1\n", 100)
	require.Equal(t, Column{Mean: 170, Scale: 9}, describeSample(rows))
	require.Equal(t, describeSample(rows), describeSample(rows+"193.4,1\n"))
}

func TestPatternIsNotWidened(t *testing.T) {
	const text = "drug___1,drug_abuse_score,T1,time,a/b,a b,y\n1,2,3,4,5,6,0\n1,2,3,4,5,6,1\n"
	require.Equal(t, []float32{1}, listMeans(t, text, `fields: {all: ["drug___*", y]}`))
	require.Equal(t, []float32{1}, listMeans(t, text, `fields: {all: ["DRUG___*", y]}`))
	require.Equal(t, []float32{3}, listMeans(t, text, `fields: {all: ["T*", y]}`))
	require.Equal(t, []float32{3}, listMeans(t, text, `fields: {all: ["[A-Z]*", y]}`))
	require.Equal(t, []float32{5}, listMeans(t, text, `fields: {all: ["a/*", y]}`))
}

func TestDistinctColumnsAreNotMerged(t *testing.T) {
	const text = "drug_1,drug___1,Hb,HB,y\n1,2,3,4,0\n1,2,3,4,1\n"
	require.Equal(t, []float32{1, 2, 4, 3}, listMeans(t, text, ""))
	spec, err := buildSampleSpec(t, text, "fields: {all: [drug___1, Hb, HB, y]}")
	require.NoError(t, err)
	_, err = spec.LoadFile(writeFile(t, "drug_1,Hb,HB,y\n1,3,4,0\n"))
	require.ErrorContains(t, err, `no column is named "drug___1"`)
	_, err = spec.LoadFile(writeFile(t, "drug___1,Hb,y\n2,3,0\n"))
	require.ErrorContains(t, err, `no column is named "HB"`)
}

func TestAmbiguousNumbersNeedDecimalSeparator(t *testing.T) {
	const text = "steps,y\n\"12.000\",0\n\"800\",1\n"
	_, err := buildSampleSpec(t, text, "")
	require.ErrorContains(t, err, `line 2: column "steps": the separator in "12.000" may separate decimals or thousands`)
	require.Equal(t, []float32{6400}, listMeans(t, text, `decimal_separator: ","`))
	require.Equal(t, []float32{406}, listMeans(t, text, `decimal_separator: "."`))
}

func TestSampleResolvesOnlyPlausibleDecimalsOfDataFile(t *testing.T) {
	spec, err := buildSampleSpec(t, "gravity,steps,y\n1.01,9000,0\n1.03,800,1\n", "")
	require.NoError(t, err)
	table, err := spec.LoadFile(writeFile(t, "gravity,steps,y\n1.020,700,0\n"))
	require.NoError(t, err)
	require.Equal(t, FieldValues{"gravity": {1.02}}, table.ReadField("gravity"))
	_, err = spec.LoadFile(writeFile(t, "gravity,steps,y\n1,12.000,0\n"))
	require.ErrorContains(t, err, `the separator in "12.000"`)
}

func TestMissingCodesMustBeDeclared(t *testing.T) {
	const labels, features = "x,y\n1,0\n3,1\n8,UNK\n", "x,y\n10,0\n-999.0,1\n30,1\n"
	_, err := buildSampleSpec(t, labels, "")
	require.ErrorContains(t, err, `line 4: the label "UNK" may be a class or a missing value`)
	require.Equal(t, []float32{2}, listMeans(t, labels, "missing_values: {y: [UNK]}"))
	require.Equal(t, []float32{4}, listMeans(t, labels, "classes: [0, 1, UNK]"))

	_, err = buildSampleSpec(t, features, "")
	require.ErrorContains(t, err, `column "x": -999 is far from all other values`)
	require.Equal(t, []float32{20}, listMeans(t, features, "missing_values: [-999]"))
	require.Equal(t, []float32{-959.0 / 3}, listMeans(t, features, "missing_values: []"))

	spec, err := buildSampleSpec(t, "x,y\n10,0\n30,1\n", "")
	require.NoError(t, err)
	table, err := spec.LoadFile(writeFile(t, features))
	require.NoError(t, err)
	require.Equal(t, 1, table.MissingValueCount)
}

func TestMarkupDoesNotMakeAnotherClass(t *testing.T) {
	for _, label := range []string{"**low**", "<b>low</b>&nbsp;", "\x1b[32mlow\x1b[0m", "low\tmore"} {
		_, err := buildSampleSpec(t, "x,y\n1,low\n2,high\n3,"+label, "")
		require.ErrorContains(t, err, "line 4", label)
	}
}

func TestCategoricalFeaturesBecomeIndicators(t *testing.T) {
	const header = "fasting,sex,smoker,y\n"
	const text = header + "True,M,never,0\nFalse,F,former,1\nTRUE,M,never,0\nfalse,F,current,1\n"
	require.Equal(t, []float32{0.5, 0.5, 0.25, 0.25, 0.5}, listMeans(t, text, ""))
	spec, err := buildSampleSpec(t, text, "")
	require.NoError(t, err)
	table, err := spec.LoadFile(writeFile(t, header+"true,F,,1\n"))
	require.NoError(t, err)
	require.Equal(t, 1, table.MissingValueCount)
	require.Equal(t, []float32{1, -1, 0, 0, 0}, spec.NewEvaluator(table).examples.Inputs)
	_, err = spec.LoadFile(writeFile(t, header+"true,X,never,1\n"))
	require.ErrorContains(t, err, `line 2: column "sex": "X" is not one of the declared values ["F" "M"]`)

	_, err = buildSampleSpec(t, "doctor,y\nAn,0\nBinh,1\nChi,0\n", "")
	require.ErrorContains(t, err, `line 2: column "doctor": "An" is not a number`)
	require.Equal(t, []float32{0.5, 0.5, 0}, listMeans(t, "stage,y\nT1,0\nT2,1\n", "categories: {stage: [T1, T2, T3]}"))
}

func TestUnambiguousLayoutsAreRead(t *testing.T) {
	for name, text := range map[string]string{
		"title":     "Clinic export\n\nx,y\n1,0\n3,1\n",
		"bars":      "x|y\n1|0\n3|1\n",
		"free text": "notes,x,y\n\"Mild\" caf\xe9,1,0\n5'11\",3,1\n",
	} {
		t.Run(name, func(t *testing.T) { require.Equal(t, []float32{2}, listMeans(t, text, "fields: {all: [x, y]}")) })
	}
}
