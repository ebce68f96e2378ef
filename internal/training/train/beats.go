package train

import (
	"fmt"
	"math"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/model/graph"
)

// PresetBeats reads tables with one row per heartbeat: its AAMI class, three RR
// intervals in seconds, and 64 ECG samples in microvolts.
const PresetBeats = "ecg_beats"

const (
	beatRecordColumn = "record"

	intervalCount = 3
	sampleCount   = 64
	// The samples are 90 per second, with the R peak at peakSampleIndex.
	samplesPerSecond = 90
	peakSampleIndex  = 22
)

// Indexes of beatClasses.
const (
	classNormal = iota
	classSupraventricular
	classVentricular
	classFusion
)

var (
	beatClasses = []string{"N", "S", "V", "F", "Q"}
	beatLabel   = Column{Name: "label", Field: "beat_labels", Scale: 1}
)

func listBeatFeatures() []Column {
	var features []Column
	for _, name := range [intervalCount]string{"rr_previous", "rr_next", "rr_local_mean"} {
		features = append(features, Column{Name: name, Field: "rr_intervals", Scale: 1})
	}
	for i := range sampleCount {
		features = append(features, Column{Name: fmt.Sprintf("ecg_%d", i), Field: "ecg_waveform", Scale: 1000})
	}
	return features
}

func describeBeats(spec *Spec) {
	spec.Features, spec.Label, spec.Classes = listBeatFeatures(), beatLabel, beatClasses
	spec.ColumnOrder = []string{beatRecordColumn, beatLabel.Name}
	for _, feature := range spec.Features {
		spec.ColumnOrder = append(spec.ColumnOrder, feature.Name)
	}
}

// listBeatLayers replaces the RR intervals that begin a row with bounded
// logarithms, relative to the local mean. It uses no statistics of a data set.
func listBeatLayers() []graph.Layer {
	const bound, ratioFactor = 4, 4
	input := []string{graph.InputName}
	return []graph.Layer{
		{Type: "slice", Name: "neighbors", End: 2},
		{Type: "slice", Name: "mean", Inputs: input, Start: 2, End: intervalCount},
		{Type: "log", Name: "log_mean"},
		{Type: "divide", Inputs: []string{"neighbors", "mean"}},
		{Type: "log"},
		{Type: "affine", Name: "log_ratios", Factor: new(float32(ratioFactor))},
		{Type: "concatenate", Inputs: []string{"log_ratios", "log_mean"}},
		{Type: "clamp", Name: "intervals", Min: new(float32(-bound)), Max: new(float32(bound))},
		{Type: "slice", Name: "samples", Inputs: input, Start: intervalCount},
		{Type: "concatenate", Inputs: []string{"intervals", "samples"}},
	}
}

// wave is a Gaussian deflection, timed from the R peak.
type wave struct{ amplitudeMicrovolts, centerSeconds, widthSeconds float64 }

// beatShape is a textbook outline of a class. The RR intervals are relative to the subject's mean.
type beatShape struct {
	waves                          []wave
	previousInterval, nextInterval float64
}

var beatShapes = [...]beatShape{
	classNormal:           {[]wave{{130, -0.16, 0.025}, {1100, 0, 0.012}, {-220, 0.03, 0.012}, {260, 0.27, 0.05}}, 1, 1},
	classSupraventricular: {[]wave{{-60, -0.13, 0.02}, {1050, 0, 0.012}, {-220, 0.03, 0.012}, {230, 0.26, 0.05}}, 0.75, 1.1},
	classVentricular:      {[]wave{{1200, 0, 0.028}, {-450, 0.07, 0.03}, {-300, 0.27, 0.07}}, 0.75, 1.25},
	classFusion:           {[]wave{{90, -0.13, 0.025}, {1150, 0, 0.02}, {-330, 0.05, 0.02}, {-20, 0.27, 0.06}}, 0.93, 1.05},
}

// GenerateBeats returns synthetic beats for PresetBeats: beatCount for each of
// subjectCount subjects, numbered from firstSubject. A subject's heart rate,
// waveform and share of ectopic beats depend only on seed and its number.
func GenerateBeats(seed uint64, firstSubject, subjectCount, beatCount int) *Table {
	table := newTable(append(listBeatFeatures(), beatLabel))
	for i := range table.values {
		table.values[i] = make([]float32, 0, subjectCount*beatCount)
	}
	for subject := range subjectCount {
		table.recordStarts = append(table.recordStarts, table.CountRows())
		appendSubject(table, rand.New(rand.NewPCG(seed, uint64(firstSubject+subject))), beatCount)
	}
	return table
}

func appendSubject(table *Table, random *rand.Rand, beatCount int) {
	drawFactor := func(sigma float64) float64 { return math.Exp(sigma * random.NormFloat64()) }
	meanInterval, gain, width := 0.8*drawFactor(0.18), drawFactor(0.35), drawFactor(0.3)
	irregularity, ectopicFraction := 0.08*drawFactor(0.6), 0.35*random.Float64()
	values := make([]float32, len(table.columns))
	for range beatCount {
		class := classNormal
		if random.Float64() < ectopicFraction {
			class = [...]int{classVentricular, classVentricular, classVentricular, classSupraventricular, classSupraventricular, classFusion}[random.IntN(6)]
		}
		shape := beatShapes[class]
		values[0] = float32(meanInterval * shape.previousInterval * drawFactor(irregularity))
		values[1] = float32(meanInterval * shape.nextInterval * drawFactor(irregularity))
		values[2] = float32(meanInterval * drawFactor(0.03))
		samples := values[intervalCount:][:sampleCount]
		for i := range samples {
			samples[i] = float32(90 * random.NormFloat64())
		}
		for _, wave := range shape.waves {
			amplitude := gain * wave.amplitudeMicrovolts * drawFactor(0.3)
			for i := range samples {
				distance := (float64(i-peakSampleIndex)/samplesPerSecond - wave.centerSeconds) / (width * wave.widthSeconds)
				if math.Abs(distance) < 4 {
					samples[i] += float32(amplitude * math.Exp(-distance*distance/2))
				}
			}
		}
		values[len(values)-1] = float32(class)
		table.appendRow(values, table.CountRows()+1)
	}
}
