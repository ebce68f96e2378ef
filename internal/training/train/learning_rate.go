package train

// ComputeFedAvgLearningRate returns the default of a model without privacy. With one row on each device, a version is one step of gradient descent.
// For a linear model, that is stable below 2 over the largest curvature, which is at most the count of standardized inputs and the intercept.
// journal/decisions/inference.md has the measurements.
func (s *Spec) ComputeFedAvgLearningRate() float32 {
	if !s.isLinear() || s.Preset != "" {
		return s.LearningRate
	}
	rate := min(1.5/float64(1+len(s.listInputs())), 0.3)
	if len(s.Classes) > 0 && s.Survival == nil {
		rate *= 2 // The cross-entropy has at most half the curvature of the squared error.
	}
	return max(s.LearningRate, float32(roundToDigits(rate, 2)))
}
