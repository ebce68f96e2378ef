package studyfile_test

import (
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	rangesModel = "label: y > 0, ranges: {x: [0, 100]}"
	sampleModel = "label: y, sample_data: sample.csv, fields: {all: [x, y]}"
)

type typedStudy struct {
	terms *protocol.Terms
	spec  *train.Spec
}

// createTypedStudy takes lines under terms, the keys of a logistic model, and its sample.
func createTypedStudy(t *testing.T, termsKeys, modelKeys, sample string) (study typedStudy, err error) {
	path, _ := writeStudy(t, strings.NewReplacer(
		"fields: [pulse, motion]", strings.ReplaceAll(termsKeys, "\n", "\n  "), "file: initial.safetensors", "{architecture: logistic, "+modelKeys+"}").Replace(validDefinition))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "sample.csv"), []byte(sample), 0o600))
	return loadTypedStudy(t, path)
}

func loadTypedStudy(t *testing.T, path string) (study typedStudy, err error) {
	request, err := loadRequest(path)
	if err != nil {
		return study, err
	}
	study.terms, err = protocol.ParseTerms(request.GetTerms().GetDocument())
	require.NoError(t, err)
	metadata, err := tensor.ReadMetadata(request.GetInitialModel())
	require.NoError(t, err)
	study.spec, err = train.DecodeSpec(metadata)
	return study, err
}

func writeData(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "data.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s typedStudy) loadTable(path string) (*train.Table, error) {
	return s.spec.WithDeclarations(s.terms.Columns).LoadSignedFile(path, s.spec.ListFieldColumns(), s.terms.Criteria...)
}

func TestEligibilityAndRoundsSelectOnlyValidCells(t *testing.T) {
	for _, c := range []struct{ keys, selected, others string }{
		{"eligibility: [c < 200]", "150|199.5|199,5", "-999|-99.9|NA|refused|200"},
		{"eligibility: [c >= 18]", "18|99", "999|9999|17"},
		{"eligibility: [c >= 500]", "999", "9999"},
		{"eligibility: [c < 200]\ncolumns: {c: {range: [50, 600], missing_values: [88]}}", "50|89", "-1|0|88|88.0"},
		{"eligibility: [c != yes]", "no|No", "yes|Y|Yes|true|1|maybe"},
		{"eligibility: [c != current]", "never", "current|Current|'current'|cur\u200brent|-"},
		{"eligibility: [c != current]\ncolumns: {c: {values: [never, current]}}", "never", "current|Current|currnet|daily"},
		{"eligibility: [c != AA]\ncolumns: {c: {values: [AA, Aa, aa]}}", "Aa|aa", "AA|AG"},
		{"eligibility: [c = 6]\ncolumns: {c: {type: number}}", "6|06|6.0", "60"},
		{"eligibility: [c = 1882]", "1882", "01882"},
		{"eligibility: [c = 345.10, c != ∅]", "345.10", "345.1"},
		{"eligibility: [c != 1882]\ncolumns: {c: {values: ['01882', 1882]}}", "01882", "1882"},
		{"eligibility: [c = UNK]", "UNK", "NA|yes"},
	} {
		study, err := createTypedStudy(t, c.keys, rangesModel, "")
		require.NoError(t, err, c.keys)
		for cell := range strings.SplitSeq(c.selected+"|"+c.others, "|") {
			path, expected := writeData(t, "x;c;y\n1;"+cell+";1\n"), slices.Contains(strings.Split(c.selected, "|"), cell)
			isEligible, err := csvfile.HasEligibleRow(path, study.terms)
			require.NoError(t, err)
			_, err = study.loadTable(path)
			require.Equal(t, [2]bool{expected, expected}, [2]bool{isEligible, err == nil}, "%s: %q: %v", c.keys, cell, err)
		}
	}
}

func TestEligibilityReadsNoColumnInAnotherLetterCaseIfTheSampleHasBoth(t *testing.T) {
	for header, isRefused := range map[string]bool{"T,t": true, "T,other": false} {
		study, err := createTypedStudy(t, "eligibility: [T > 38]", sampleModel, header+",x,y\n36,50,1,0\n39,51,2,1\n")
		require.NoError(t, err)
		isEligible, err := csvfile.HasEligibleRow(writeData(t, "t,x,y\n50,1,0\n"), study.terms)
		require.Equal(t, [2]bool{!isRefused, isRefused}, [2]bool{isEligible, err != nil}, header)
	}
}

func TestAmbiguousNumberMakesNoDeviceEligible(t *testing.T) {
	path := writeData(t, "x;steps;y\n0.5;12,400;1\n1;99;1\n")
	for separator, expected := range map[string]bool{"": false, ".": true, ",": false} {
		study, err := createTypedStudy(t, "eligibility: [steps >= 100]", rangesModel+", decimal_separator: '"+separator+"'", "")
		require.NoError(t, err)
		isEligible, err := csvfile.HasEligibleRow(path, study.terms)
		require.Equal(t, [2]bool{expected, separator == ""}, [2]bool{isEligible, err != nil}, separator)
	}
}

func TestDeclarationsAreInferredAndOverridden(t *testing.T) {
	sample := "x,lab,bp_1,bp_2,smoker,doctor,y\n" + strings.Repeat("45,5.125,120,80,never,An,ill\n70,300.5,140,90,current,An,well\n", 10) + "50,7,130,85,NA,Binh,ill\n"
	study, err := createTypedStudy(t, "eligibility: [smoker != current, doctor != Chi]\ncolumns: {'bp_*': {unit: 'mm[Hg]', range: [30, 300]}, bp_2: {range: [20, 200]}}",
		"label: y, sample_data: sample.csv, fields: {all: [x, lab, 'bp_*', y]}", sample)
	require.NoError(t, err)
	actual := map[string]string{}
	for _, column := range study.terms.Columns {
		actual[column.Name] = protocol.FormatDeclaration(column)
	}
	require.Equal(t, map[string]string{
		"x": "number from 0 to 500", "lab": `number from 0 to 5000; missing: 999, 999.9, 999.99; decimal separator "."`,
		"bp_1": `number in "mm[Hg]" from 30 to 300`, "bp_2": `number in "mm[Hg]" from 20 to 200`,
		"smoker": "category of current, never", "doctor": "text", "y": "category of ill, well",
	}, actual)
}

func TestInvalidDeclarationsAreRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"columns: {z: {unit: kg}}":                                        `"z" matches no column`,
		"columns: {x: {range: [5, 1]}}":                                   "expected [minimum, maximum]",
		"columns: {x: {type: text}}":                                      "the model reads a number",
		"columns: {x: {units: kg}}":                                       `unknown key "units"`,
		"columns: {x: {decimal_separator: ;}}":                            "decimal_separator",
		"eligibility: [c = a]\ncolumns: {c: {type: integer}}":             "expected number, category, text or date",
		"eligibility: [c != currnet]\ncolumns: {c: {values: [current]}}":  "names no valid value",
		"eligibility: [c > 1]\ncolumns: {c: {type: text}}":                "orders a column without numbers",
		"eligibility: [x = -999]\ncolumns: {x: {missing_values: [-999]}}": "names no valid value",
	} {
		_, err := createTypedStudy(t, keys, rangesModel, "")
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestAmendmentChangesOnlyTheStatedPartOfADeclaration(t *testing.T) {
	const criteria = "eligibility: [age >= 18]\n  "
	signed := amendTerms(t, loadTerms(t), criteria+"columns: {pulse: {range: [20, 300], unit: /min}}")
	require.Equal(t, signed, amendTerms(t, signed, criteria))
	for keys, keepsConsent := range map[string]bool{"pulse: {range: [30, 250]}": true, "pulse: {range: []}": false, "age: {range: [0, 120]}": false} {
		next := amendTerms(t, signed, criteria+"columns: {"+keys+"}")
		require.Len(t, protocol.ListDifferences(signed, next), 1, keys)
		require.Equal(t, keepsConsent, protocol.KeepsConsent(signed, next, false), keys)
	}
}

func TestFormat1IsUsedOnlyIfItLosesNothingThatTheFileStates(t *testing.T) {
	for keys, isConverted := range map[string]bool{"eligibility: [age >= 18]": true, "eligibility: [dx = 345.10]": false, "columns: {pulse: {unit: /min}}": false} {
		path, _ := writeStudy(t, strings.Replace(validDefinition, "schedule:", "  "+keys+"\nschedule:", 1))
		file, err := studyfile.LoadFile(path)
		require.NoError(t, err)
		request, err := file.BuildCreateRequest()
		require.NoError(t, err)
		require.True(t, protocol.HasTypedColumns(request.GetTerms().GetDocument()))
		converted, err := file.ConvertToFormat1(request.GetTerms())
		require.Equal(t, isConverted, err == nil, keys)
		require.False(t, protocol.HasTypedColumns(converted.GetDocument()))
	}
}

func TestMeaningOfARowDependsOnNoOtherRow(t *testing.T) {
	study, err := createTypedStudy(t, "eligibility: [c < 2000]", "label: y > 0, ranges: {row: [0, 9], x: [0, 900]}", "")
	require.NoError(t, err)
	// readRows returns the value of x by row number, or nil after an error other than that of an empty table.
	readRows := func(rows ...string) map[float32]string {
		table, err := study.loadTable(writeData(t, "row;x;c;y\n"+strings.Join(rows, "\n")))
		values := map[float32]string{}
		if err != nil && strings.Contains(err.Error(), "no row") {
			return values
		} else if err != nil {
			return nil
		}
		for i, row := range table.ReadField("row")["row"] {
			values[row] = strconv.FormatFloat(float64(table.ReadField("x")["x"][i]), 'g', -1, 32)
		}
		return values
	}
	random, pool := rand.New(rand.NewPCG(1, 1)), strings.Fields("7 700 -120 -99 999 0.5 0,5 1.250 12,400 1.234,5 NA")
	drawCell := func() string { return pool[random.IntN(len(pool))] }
	readCount := 0
	for range 300 {
		rows, expected, hasError := []string{}, map[float32]string{}, false
		for i := range 3 {
			rows = append(rows, strconv.Itoa(i)+";"+drawCell()+";"+drawCell()+";1")
			values := readRows(rows[i])
			hasError = hasError || values == nil
			maps.Copy(expected, values)
		}
		if hasError {
			expected = nil
		}
		readCount += len(expected)
		require.Equal(t, expected, readRows(rows...), rows)
	}
	require.Greater(t, readCount, 200)
}
