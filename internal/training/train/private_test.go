package train

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

func TestPrivateDefaultsTrainTheSmallestAcceptedCohortAtAnyClipNorm(t *testing.T) {
	_, charge, err := privacy.ComputeBudget(privacy.DefaultEpsilon, privacy.DefaultMaxContributions)
	require.NoError(t, err)
	for _, clipNorm := range []float64{0.0001, PrivateClipNorm, 10} {
		definition := Definition{Architecture: "mlp", SampleData: "../../../examples/table/sample.csv", Label: "risk"}
		spec, err := definition.AddPrivateDefaults().BuildSpec("")
		require.NoError(t, err)
		table, err := spec.LoadFile(definition.SampleData)
		require.NoError(t, err)
		cohortSize := privacy.Plan{Charge: charge, ParameterCount: spec.mustCompile().countParameters()}.ComputeMinCohortSize()
		plan := PrivatePlan{spec, clipNorm, charge, cohortSize, privacy.DefaultMaxContributions}
		spec.LearningRate = plan.ComputeLearningRate()
		study := newOfflineStudy(t, spec, &fedfencev1.RoundConfig{ClipNorm: clipNorm, FedAdam: plan.NewFedAdam()}, charge, 0)
		cohort := make([]map[string]FieldValues, cohortSize)
		for i := range cohort {
			cohort[i] = map[string]FieldValues{}
			for _, field := range spec.ListFields() {
				cohort[i][field] = table.SliceRows(i, i+1).ReadField(field)
			}
		}
		for range privacy.DefaultMaxContributions {
			study.publishVersion(cohort)
		}
		metrics := spec.NewEvaluator(table.SliceRows(len(cohort), table.CountRows())).EvaluateParameters(study.head.Parameters)
		_, macroF1 := metrics.ComputeSummary()
		t.Log("clip norm", clipNorm, "macro F1", macroF1)
		require.Greater(t, macroF1, 0.8, "clip norm %v", clipNorm)
	}
}

func TestServerRateForBeatsDecaysInALongStudy(t *testing.T) {
	spec, err := Definition{Architecture: "mlp", Preset: PresetBeats}.AddPrivateDefaults().BuildSpec("")
	require.NoError(t, err)
	for versionCount, expected := range map[uint32]uint32{privacy.DefaultMaxContributions: 0, 50: 100, 300: 300} {
		require.Equal(t, expected, PrivatePlan{spec, 1, 1_000_000, 1200, versionCount}.NewFedAdam().GetDecayVersions())
	}
}

// offlineStudy runs rounds with the arithmetic of devices and servers.
type offlineStudy struct {
	t      *testing.T
	spec   *Spec
	adam   *fedfencev1.FedAdam
	format tensor.UpdateFormat
	random *rand.ChaCha8
	head   *tensor.Model
	// version is the number of head.
	version uint64
}

func newOfflineStudy(t *testing.T, spec *Spec, config *fedfencev1.RoundConfig, charge uint64, seed byte) *offlineStudy {
	file, err := spec.BuildModel(0)
	require.NoError(t, err)
	initial, err := tensor.PrepareStudy(file, config)
	require.NoError(t, err)
	head, err := tensor.ParseModel(initial.File)
	require.NoError(t, err)
	return &offlineStudy{t, spec, config.GetFedAdam(), tensor.NewUpdateFormat(initial.Config, initial.ParameterCount, charge), rand.NewChaCha8([32]byte{seed}), head, 0}
}

func (s *offlineStudy) publishVersion(cohort []map[string]FieldValues) {
	sum, adam := s.format.NewSum(), tensor.DecayFedAdam(s.adam, s.version)
	s.version++
	if s.format.Charge > 0 {
		var seed privacy.Seed
		_, _ = s.random.Read(seed[:])
		sum = privacy.SampleNoise(seed, s.format.Charge, len(sum))
	}
	parent, err := tensor.BuildModel(s.head.Tensors, s.head.Parameters, nil)
	require.NoError(s.t, err)
	download, err := tensor.ParseModel(tensor.DecodeDownload(tensor.NewDownloadFormat(s.format, uint32(len(cohort)), adam).EncodeDownload(parent)))
	require.NoError(s.t, err)
	for _, data := range cohort {
		update, err := s.spec.mustCompile().ComputeUpdate(s.t.Context(), download.Parameters, data, rand.New(s.random))
		require.NoError(s.t, err)
		payload, exponent, err := s.head.EncodeUpdate(update.Delta, s.format.ClipNorm, s.format.MaxScaleExponent, s.format.Charge > 0)
		require.NoError(s.t, err)
		s.format.AddUpdate(sum, s.format.CompactPayload(payload, exponent), exponent, 1)
	}
	file, err := s.head.ApplyAggregate(sum, uint64(len(cohort)), s.format, adam)
	require.NoError(s.t, err)
	s.head, err = tensor.ParseModel(file)
	require.NoError(s.t, err)
}
