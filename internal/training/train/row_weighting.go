package train

import (
	"math"

	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// journal/decisions/row-weighting.md derives these values.
const (
	rowScaleTensor = "row_scale"
	// rowScaleNormShare is the largest change of rowScaleTensor in an update, relative to the norm of the rest.
	rowScaleNormShare = 0.5
	// rowScaleHeadroom is the logarithm of the ratio between the clip norm and a typical informative update.
	rowScaleHeadroom = 0.7
	// maxLogRowScale bounds the effect of noise. It exceeds the logarithm of maxBatchSize.
	maxLogRowScale = 10
)

// RowScale lets a private study sum each patient's rows without a bias from clipping. All devices divide their sums
// by max(1, exp(Gain * row_scale)), where row_scale is the model's last parameter, and train it so that those sums fit the clip norm.
type RowScale struct {
	// GradientBound is the clip norm over the devices' learning rate, when the study was created.
	GradientBound float32 `json:"gradient_bound"`
	// Gain is the inverse of the server's learning rate.
	Gain float32 `json:"gain"`
}

// applyRowScale turns the mean in delta into the scaled sum, and sets the change of rowScaleTensor, whose value is parameter.
func (n *Network) applyRowScale(delta []float32, parameter float32, rowCount int, hasMisprediction bool) {
	s, squaredNorm := n.spec, 0.0
	logScale := min(max(float64(s.RowScale.Gain*parameter), 0), maxLogRowScale)
	factor := float32(float64(min(rowCount, s.BatchSize)) / math.Exp(logScale))
	for _, t := range n.Program.Tensors {
		for i := t.Start; i < t.End && t.Kind == graph.KindWeight; i++ {
			delta[i] *= factor
			squaredNorm += float64(delta[i]) * float64(delta[i])
		}
	}
	norm, bound := math.Sqrt(squaredNorm), float64(s.LearningRate*s.RowScale.GradientBound)
	// The many patients without an event have small sums at any scale, and must not outweigh the few whose sums are clipped.
	if !hasMisprediction && norm <= bound {
		return
	}
	change := min(max(math.Log(norm/bound)+rowScaleHeadroom, -1), 1)
	// The defaults of a linear model and an MLP clip a single row on purpose, so it never raises their scale.
	if s.Graph == "" && rowCount == 1 && (change > 0 || logScale == 0) {
		return
	}
	delta[len(delta)-1] = float32(rowScaleNormShare * max(norm, bound) * change)
}

// SetRowWeighting returns the file of a built-in model with other values of Spec.WeighsRowsEqually and Spec.RowScale.
func SetRowWeighting(file []byte, weighsRowsEqually bool, scale *RowScale) ([]byte, error) {
	model, err := tensor.ParseModel(file)
	if err != nil {
		return nil, err
	}
	spec, err := ParseSpec(model)
	if err != nil || spec.WeighsRowsEqually == weighsRowsEqually && spec.RowScale == nil && scale == nil {
		return file, err
	}
	parameters := model.Parameters[:spec.mustCompile().Program.ParameterCount]
	if spec.WeighsRowsEqually, spec.RowScale = weighsRowsEqually, scale; scale != nil {
		parameters = append(parameters, 0)
	}
	return spec.EncodeModel(parameters, model.Metadata)
}
