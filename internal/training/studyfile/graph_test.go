package studyfile_test

import (
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/training/studyfile"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	studyWithoutModel = `name: graph
title: Graph
terms: {purpose: research, currency: USD, description: Test.}
schedule: {round_duration: 5s}
cohort_size: 2000
model: `
	signalSample = "x10,x2,stage,x1,days,death\n1,2,early,3,10,0\n2,3,late,1,20,1\n3,1,middle,2,30,0\n4,4,late,4,40,1\n5,5,early,5,50,0\n6,6,middle,6,60,1\n"
	signalKeys   = "sample_data: signal.csv, label: death, "
)

// writeGraphStudy writes a study with the given keys under model, beside signal.csv.
func writeGraphStudy(t *testing.T, keys string) string {
	path, _ := writeStudy(t, studyWithoutModel+"{"+keys+"}")
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "signal.csv"), []byte(signalSample), 0o600))
	return path
}

func parseRequest(request *fedfencev1.CreateStudyRequest) (*tensor.Model, *train.Spec, *protocol.Terms) {
	model := mustSucceed(tensor.ParseModel(request.GetInitialModel()))
	return model, mustSucceed(train.ParseSpec(model)), mustSucceed(protocol.ParseTerms(request.GetTerms().GetDocument()))
}

func listFeatureNames(spec *train.Spec) (names []string) {
	for _, feature := range spec.Features {
		names = append(names, feature.Name)
	}
	return names
}

func TestLayersReadTheColumnsInTheStatedOrder(t *testing.T) {
	const layers = "layers: [{type: dense, size: 2}], "
	for keys, expected := range map[string][]string{
		signalKeys: {"x10", "x2", "stage", "stage", "stage", "x1", "days"},
		signalKeys + `inputs: [days, "x*", stage], raw_inputs: [stage]`:               {"days", "x10", "x2", "x1", "stage"},
		`label: y > 0, inputs: ["x*"], ranges: {x10: [0, 1], x2: [0, 1], x1: [0, 1]}`: {"x1", "x2", "x10"},
	} {
		_, spec, _ := parseRequest(mustSucceed(loadRequest(writeGraphStudy(t, layers+keys))))
		require.Equal(t, expected, listFeatureNames(spec), keys)
	}
}

func TestRawInputsAreCellsAndCategoryNumbers(t *testing.T) {
	_, spec, _ := parseRequest(mustSucceed(loadRequest(writeGraphStudy(t,
		signalKeys+`fields: {all: [stage, days, death]}, raw_inputs: ["*"], layers: [{type: embedding, count: 4, size: 1}]`))))
	missing := float32(math.NaN())
	require.Equal(t, []float32{3, 25, 0, 0}, mustSucceed(mustSucceed(spec.Compile()).Preprocessing.ComputeOutputs(t.Context(), nil, []float32{2, 25, missing, missing})))
}

func TestInvalidGraphStudiesNameTheCause(t *testing.T) {
	const dense = "layers: [{type: dense, size: 2}], "
	for keys, expected := range map[string]string{
		signalKeys + "layers: [{type: dense, size: 3}]":                                                         `last layer has 3 outputs, expected 2 for the classification of "death"`,
		signalKeys + "layers: [{type: dense, units: 3}]":                                                        `line 6: unknown key "units"`,
		signalKeys + "layers: [{type: lstm}]":                                                                   `layer "0" (lstm): type is unknown`,
		signalKeys + "layers: [relu]":                                                                           "expected keys with values",
		signalKeys + "layers: [{type: slice, end: 2}]":                                                          "no tensor that training changes",
		signalKeys + dense + "architecture: mlp":                                                                "only one of architecture, layers and file",
		signalKeys + dense + "inputs: [x1]":                                                                     `inputs lacks the column "x10"`,
		signalKeys + dense + `inputs: [x1, "*"]`:                                                                `lists the column "x1" twice`,
		signalKeys + dense + "raw_inputs: [death]":                                                              `raw_inputs lists "death", which matches none`,
		signalKeys + "architecture: mlp, inputs: [x1]":                                                          "need layers",
		dense + "label: y > 0, ranges: {a: [0, 1], b: [0, 1]}":                                                  "inputs is missing",
		signalKeys + "layers: [{type: dense, size: 1000000}, {type: dense, size: 2}]":                           "bytes of memory, above the device's limit",
		signalKeys + "epochs: 999, layers: [{type: dense, size: 50000}, {type: dense, size: 2}]":                "operations per record, above the device's limit",
		signalKeys + "architecture: logistic, survival: {time: age, intervals: [1]}":                            `survival.time is "age"`,
		signalKeys + "architecture: logistic, survival: {time: days, intervals: [2, 1]}":                        "has 1 after 2",
		"sample_data: signal.csv, label: stage, architecture: logistic, survival: {time: days, intervals: [1]}": "label that is true for an event",
	} {
		_, err := loadRequest(writeGraphStudy(t, keys))
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestExportedGraphKeepsItsTensorsAndIsNamedByTheTerms(t *testing.T) {
	const encoded = `{"version": 1, "input_size": 1, "layers": [{"type": "dense", "name": "last", "size": 1, "frozen": ["bias"]}]}`
	path := writeGraphStudy(t, signalKeys+"fields: {all: [x1, death]}, file: exported.safetensors")
	tensors := []tensor.Tensor{{Name: "last.weight", Shape: []uint64{1, 1}}, {Name: "last.bias", Shape: []uint64{1}}}
	exported := mustSucceed(tensor.BuildModel(tensors, []float32{5, 7}, map[string]string{graph.MetadataKey: encoded}))
	require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "exported.safetensors"), exported, 0o600))
	file := mustSucceed(studyfile.LoadFile(path))
	request := mustSucceed(file.BuildCreateRequest())
	model, spec, terms := parseRequest(request)
	require.Equal(t, []float32{7, 5, 0}, model.Parameters)
	require.Equal(t, 2, model.CountTrainedValues())
	require.Equal(t, sha256.Sum256([]byte(model.Metadata[graph.MetadataKey])), terms.ModelGraph.Hash)
	require.Equal(t, spec.DescribeGraph(), terms.ModelGraph)

	study := &fedfencev1.Study{Terms: request.GetTerms(), Config: request.GetConfig()}
	amendment := mustSucceed(file.BuildAmendment(study, request.GetInitialModel()))
	require.Equal(t, request.GetTerms().GetDocument(), amendment.GetTerms().GetDocument())
	require.Equal(t, request.GetConfig().String(), amendment.GetConfig().String())
	require.ErrorContains(t, file.ConvertToClusterVersion3(request), "needs cluster version 4")

	require.NoError(t, os.WriteFile(path, []byte(studyWithoutModel+"{file: exported.safetensors}"), 0o600))
	_, err := loadRequest(path)
	require.ErrorContains(t, err, "its graph needs columns")
}

func TestDefaultsTrainLayersOnARareOutcome(t *testing.T) {
	t.Parallel()
	patients := generateCohort(1, 2000, 1, -3.3, 0.9, 0.6)
	model := patients.fitModel(patients.loadStudy(t, "architecture: logistic", `inputs: ["*"], layers: [{type: dense, size: 8}, {type: tanh}, {type: dense, size: 1}]`), 0)
	program, pooled := mustSucceed(mustSucceed(train.ParseSpec(model)).Compile()).Program, patients.fitPooled()
	predictRow := func(r row) float64 {
		inputs := []float32{float32(r.features[0]), float32(r.features[1])}
		return graph.ComputeProbabilities(mustSucceed(program.ComputeOutputs(t.Context(), model.Parameters[:program.ParameterCount], inputs)))[1]
	}
	loss := patients.computeMean(func(r row) float64 { return -math.Log(math.Abs(1 - r.label - predictRow(r))) })
	pooledLoss := patients.computeMean(func(r row) float64 { return -math.Log(math.Abs(1 - r.label - predictRisk(pooled, r.features))) })
	t.Logf("loss %.4f, pooled logistic loss %.4f", loss, pooledLoss)
	require.Less(t, loss, 1.05*pooledLoss)
	require.InEpsilon(t, patients.computeMean(func(r row) float64 { return r.label }), patients.computeMean(predictRow), 0.15)
}

func TestSurvivalModelRecoversTheHazardsOfCensoredPatients(t *testing.T) {
	t.Parallel()
	const patientCount, logOddsRatio = 4000, 0.7
	baselines, random := []float64{-2.5, -1.5, -2}, rand.New(rand.NewPCG(1, 2))
	request := cohort(slices.Repeat([][]row{{{features: []float64{0, 0}}}}, patientCount)).loadStudy(t, "label:", "survival: {time: x01, intervals: [1, 2, 3]}, label:")
	patients, records := make(cohort, patientCount), make([][]string, patientCount)
	for i := range patients {
		// Follow-up ends at the end of an interval, and an event occurs in the middle of one.
		feature, time, label := random.NormFloat64(), float64(1+random.IntN(4)), 0.0
		for interval := range min(int(time), len(baselines)) {
			if random.Float64() < predictRisk([]float64{baselines[interval], logOddsRatio}, []float64{feature}) {
				time, label = float64(interval)+0.5, 1
				break
			}
		}
		patients[i], records[i] = []row{{[]float64{feature, time}, label}}, strings.Fields(fmt.Sprintf("%.5f %v %v", feature, time, label))
	}
	model := patients.fitModel(request, 0)
	bias, weight, fitted := model.Parameters[0], model.Parameters[1], model.Parameters[2:5]
	require.InDelta(t, logOddsRatio, weight, 0.1)
	require.InDeltaSlice(t, baselines, []float32{bias + fitted[0], bias + fitted[1], bias + fitted[2]}, 0.2)

	spec := mustSucceed(train.ParseSpec(model))
	scores := spec.NewEvaluator(mustSucceed(spec.LoadRecords([]string{"x00", "x01", "death"}, records, nil))).EvaluateParameters(model.Parameters).Scores
	require.InDelta(t, patientCount*patients.computeMean(func(r row) float64 { return min(math.Ceil(r.features[1]), 3) }), scores.RecordCount, 1e-6)
}

func TestSurvivalModelPredictsTheRiskWhenFollowUpEndsWithinAnInterval(t *testing.T) {
	t.Parallel()
	const patientCount, eventRate = 4000, 0.1
	random := rand.New(rand.NewPCG(1, 2))
	request := cohort(slices.Repeat([][]row{{{features: []float64{0, 0}}}}, patientCount)).loadStudy(t, "label:", "survival: {time: x01, intervals: [1, 3]}, label:")
	patients := make(cohort, patientCount)
	for i := range patients {
		time, label := 4*random.Float64(), 0.0
		if eventTime := random.ExpFloat64() / eventRate; eventTime < time {
			time, label = eventTime, 1
		}
		patients[i] = []row{{[]float64{random.NormFloat64(), time}, label}}
	}
	parameters := patients.fitModel(request, 0).Parameters
	require.InEpsilon(t, 1-math.Exp(-2*eventRate), 1/(1+math.Exp(-float64(parameters[0]+parameters[3]))), 0.15)
}
