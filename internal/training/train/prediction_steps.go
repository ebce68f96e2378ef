package train

import (
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/graph"
)

// stepsMetadataKey holds, one per line, every step from a table's cells to a prediction. Only people read it.
const stepsMetadataKey = "fedfence.prediction_steps"

// beatSteps state listBeatLayers.
var beatSteps = []string{
	"The three RR intervals are in seconds. ecg_0 to ecg_63 are in microvolts, at 90 samples per second, with the R peak at ecg_22.",
	"x[0] = max(-4, min(4 * ln(rr_previous / rr_local_mean), 4))",
	"x[1] = max(-4, min(4 * ln(rr_next / rr_local_mean), 4))",
	"x[2] = max(-4, min(ln(rr_local_mean), 4))",
}

func (s *Spec) describePrediction() string {
	steps := []string{"features, categories, label and classes are in the metadata " + specMetadataKey + ". x[i] is the cell of the column features[i].name."}
	if len(s.Categories) > 0 {
		steps = append(steps, "With a category_number, x[i] is 1 if the cell is that one of the column's categories, counted from 1, and 0 if it is another.")
	}
	if s.Preset == PresetBeats {
		steps = append(steps, beatSteps...)
	}
	steps = append(steps, "x[i] = (x[i] - features[i].mean) / features[i].scale, where an absent mean is 0. x[i] = 0 if it is NaN, or its cell is missing.",
		"A cell is also missing if it is a missing code, or lies outside its column's range, in the metadata "+declarationsMetadataKey+".")
	if slices.ContainsFunc(s.Features, func(c Column) bool { return c.IsRaw }) {
		steps = append(steps, "With raw, x[i] is instead the cell itself, or the number of its category, counted from 1. It is 0 if the cell is missing.")
	}
	if s.Survival != nil {
		steps = append(steps, "The last feature is the time of follow-up. Remove it from x.")
	}
	if s.HiddenSize > 0 {
		steps = append(steps, "x = max(0, hidden.weight @ x + hidden.bias)")
	}
	outputs := "output.weight @ x + output.bias"
	if s.Graph != "" {
		steps, outputs = append(steps, "y is the output for x of the layers in the metadata "+graph.MetadataKey+", without dropout and with their running statistics."), "y"
	} else if s.Survival != nil {
		outputs += " + baseline"
	}
	switch {
	case s.Survival != nil:
		steps = append(steps, "hazards = sigmoid("+outputs+"), in the order of survival.intervals", "risks = 1 - cumprod(1 - hazards)")
	case len(s.Classes) > 0 && s.mustCompile().Program.OutputSize == 1:
		steps = append(steps, "probability = sigmoid("+outputs+"), of the second of classes")
	case len(s.Classes) > 0:
		steps = append(steps, "probabilities = softmax("+outputs+"), in the order of classes")
	default:
		steps = append(steps, "prediction = label.mean + label.scale * ("+outputs+")")
	}
	return strings.Join(steps, "\n")
}
