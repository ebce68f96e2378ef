package studyfile_test

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/training/train"
)

const cnnStudyPath = "../../../examples/arrhythmia/cnn.yaml"

func TestExampleCNNHasTheLayersOfItsPyTorchExport(t *testing.T) {
	t.Parallel()
	keys, _, _ := strings.Cut(string(mustSucceed(os.ReadFile(cnnStudyPath))), "  layers:")
	path, _ := writeStudy(t, keys+"  file: "+mustSucceed(filepath.Abs(strings.Replace(cnnStudyPath, ".yaml", ".safetensors", 1))))
	exportedModel, exported, _ := parseRequest(mustSucceed(loadRequest(path)))
	describedModel, described, _ := parseRequest(mustSucceed(loadRequest(cnnStudyPath)))
	require.Equal(t, describedModel.Tensors, exportedModel.Tensors)
	beats := train.GenerateBeats(1, 0, 2, 20)
	require.Equal(t, described.NewEvaluator(beats).EvaluateParameters(exportedModel.Parameters), exported.NewEvaluator(beats).EvaluateParameters(exportedModel.Parameters))
}

// This test runs for minutes. The directory has the beat tables of the MIT-BIH Arrhythmia Database, in the columns of the preset.
func TestExampleCNNFindsVentricularBeatsInRealRecordings(t *testing.T) {
	directory := os.Getenv("FEDFENCE_MITBIH_DIRECTORY")
	if directory == "" {
		t.Skip("set FEDFENCE_MITBIH_DIRECTORY to a directory with mitbih-train.csv.gz and mitbih-test.csv.gz")
	}
	example := string(mustSucceed(os.ReadFile(cnnStudyPath)))
	scores := make([]float64, 5)
	var fits sync.WaitGroup
	for seed := range scores {
		path, _ := writeStudy(t, regexp.MustCompile(`(?m)^model:`).ReplaceAllString(example, "model:\n  seed: "+strconv.Itoa(seed)))
		request := mustSucceed(loadRequest(path))
		_, spec, _ := parseRequest(request)
		fits.Go(func() {
			var devices []map[string]train.FieldValues
			for _, table := range mustSucceed(spec.LoadFile(filepath.Join(directory, "mitbih-train.csv.gz"))).SplitRecords(32) {
				devices = append(devices, map[string]train.FieldValues{})
				for _, field := range spec.ListFields() {
					devices[len(devices)-1][field] = table.ReadField(field)
				}
			}
			evaluator := spec.NewEvaluator(mustSucceed(spec.LoadFile(filepath.Join(directory, "mitbih-test.csv.gz"))))
			scores[seed] = evaluator.EvaluateParameters(fitDevices(devices, request, byte(seed)).Parameters).F1ByClass["V"]
		})
	}
	fits.Wait()
	t.Logf("F1 of class V, by seed: %.3f", scores)
	require.GreaterOrEqual(t, slices.Sorted(slices.Values(scores))[len(scores)/2], 0.85)
}
