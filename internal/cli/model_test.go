package cli

import (
	"encoding/csv"
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/spreadsheet"
	"github.com/vuong-health-commons/fedfence/internal/cli/study"
)

const (
	paperDirectory = "../../examples/paper/"
	paperTestPath  = paperDirectory + "new-patients.csv"
)

// simulatePaperStudy returns the path of the model, and its scores on paperTestPath.
func simulatePaperStudy(t *testing.T) (string, map[string]float64) {
	path := filepath.Join(t.TempDir(), "model.safetensors")
	output, err := executeRootCommand(t, "study", "simulate", paperDirectory+"study.yaml", "--data", paperDirectory+"patients.csv", "--test-data", paperTestPath, "-o", path, "--json")
	require.NoError(t, err)
	var trial study.TrialRecord
	require.NoError(t, json.Unmarshal([]byte(output), &trial))
	return path, trial.Scores
}

func writeTable(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "table.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func predictRows(t *testing.T, arguments ...string) [][]string {
	output, err := executeRootCommand(t, append([]string{"model", "predict"}, arguments...)...)
	require.NoError(t, err)
	rows, err := csv.NewReader(strings.NewReader(output)).ReadAll()
	require.NoError(t, err)
	return rows
}

func TestPredictionsHaveTheLossOfAnEvaluationInEveryBatch(t *testing.T) {
	t.Parallel()
	const copyCount = 50
	modelPath, scores := simulatePaperStudy(t)
	text, err := os.ReadFile(paperTestPath)
	require.NoError(t, err)
	header, body, _ := strings.Cut(string(text), "\n")
	rows := predictRows(t, modelPath, "--keep=readmitted", "--data", writeTable(t, header+"\n"+strings.Repeat(body, copyCount)))
	require.Equal(t, []string{"line", "readmitted", "prediction", "probability_no", "probability_yes"}, rows[0])
	require.Len(t, rows, 1+200*copyCount)
	var loss, accuracy float64
	for i, row := range rows[1:] {
		require.Equal(t, strconv.Itoa(i+2), row[0])
		probability, err := strconv.ParseFloat(row[slices.Index(rows[0], "probability_"+row[1])], 64)
		require.NoError(t, err)
		if loss -= math.Log(probability); row[1] == row[2] {
			accuracy++
		}
	}
	require.InDelta(t, scores["loss"], loss/(200*copyCount), 1e-6)
	require.InDelta(t, scores["accuracy"], accuracy/(200*copyCount), 1e-9)
}

func TestPredictionReadsCellsAsTheTermsDeclare(t *testing.T) {
	t.Parallel()
	modelPath, _ := simulatePaperStudy(t)
	rows := predictRows(t, modelPath, "--data", writeTable(t, "Export\n\nSmoker;age;stay_days\nNA;;\nrefused;111;99\nNA;110;\n"))
	require.Equal(t, []string{"4", "5"}, []string{rows[1][0], rows[2][0]})
	require.Equal(t, rows[1][1:], rows[2][1:], "only the terms make 111 implausible")
	require.NotEqual(t, rows[1][1:], rows[3][1:])
}

func TestKeptTextStaysTextInASpreadsheet(t *testing.T) {
	t.Parallel()
	modelPath, _ := simulatePaperStudy(t)
	outputPath := filepath.Join(t.TempDir(), "output.csv")
	dataPath := writeTable(t, "@id,age,stay_days,smoker\n=1+1,50,1,never\n-5,50,1,never\n\"a,\"\"é\"\"\",50,1,never\n")
	predictRows(t, modelPath, "--data", dataPath, "--keep=@id", "-o", outputPath)
	text, err := os.ReadFile(outputPath)
	require.NoError(t, err)
	require.Regexp(t, "^"+spreadsheet.ByteOrderMark+`line,'@id,.*\n2,'=1\+1,.*\n3,-5,.*\n4,"a,""é""",.*\n$`, string(text))
}

func TestModelCommandsNameTheCauseAndWriteNothing(t *testing.T) {
	t.Parallel()
	modelPath, _ := simulatePaperStudy(t)
	directory, dataPath := t.TempDir(), writeTable(t, "age,stay_days,smoker,line\n50,1,never,a\n50,1,pipe,b\n")
	output := "--output=" + filepath.Join(directory, "m.onnx")
	for expected, arguments := range map[string][]string{
		`line 3: column "smoker": "pipe" is not one`: {"model", "predict", modelPath, "--data", dataPath, output},
		`no column is named "smoker"`:                {"model", "predict", modelPath, "--data", writeTable(t, "age,stay_days\n1,2\n"), output},
		`no column is named "id"`:                    {"model", "predict", modelPath, "--data", dataPath, "--keep=id", output},
		"which the output has already":               {"model", "predict", modelPath, "--data", dataPath, "--keep=line", output},
		"would replace the input file":               {"model", "predict", modelPath, "--data", dataPath, "-o", dataPath, "--force"},
		"--version needs a study":                    {"model", "export", modelPath, "--version=1", output},
		"has tensors and no graph":                   {"model", "export", "../../examples/device/initial.safetensors", output},
		"has a graph and no columns":                 {"model", "export", "../../examples/arrhythmia/cnn.safetensors", output},
		"this command writes ONNX":                   {"model", "export", modelPath, "-o", filepath.Join(directory, "m.safetensors")},
		"'fedfence model export' writes ONNX":        {"model", "get", "heart", output},
		"this command writes safetensors":            {"study", "simulate", paperDirectory + "study.yaml", "--data", paperTestPath, output},
		"a card needs the terms":                     {"model", "card", modelPath, output},
	} {
		_, err := executeRootCommand(t, arguments...)
		require.ErrorContains(t, err, expected)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}
