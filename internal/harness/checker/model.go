package checker

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"

	"github.com/nlpodyssey/safetensors"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
)

const float32Size = 4

// model is a safetensors file, split where its data section begins.
type model struct {
	version      uint64
	header, data []byte
}

// countStoredValues includes the two moments that FedAdam stores after the parameters.
func (s *study) countStoredValues() int {
	if s.config.GetFedAdam() != nil {
		return 3 * s.parameterCount
	}
	return s.parameterCount
}

func parseModel(file []byte, version uint64, valueCount int) (*model, error) {
	const lengthSize = 8
	if len(file) < lengthSize || binary.LittleEndian.Uint64(file) > uint64(len(file)-lengthSize) {
		return nil, fmt.Errorf("file of %d bytes is truncated in its header", len(file))
	}
	dataOffset := lengthSize + int(binary.LittleEndian.Uint64(file))
	if dataSize := len(file) - dataOffset; dataSize != float32Size*valueCount {
		return nil, fmt.Errorf("data section has %d bytes, expected %d", dataSize, float32Size*valueCount)
	}
	// Later versions are required to have the header of their parent.
	if version == 0 {
		tensors, err := safetensors.Deserialize(file)
		if err != nil {
			return nil, err
		}
		for _, tensor := range tensors.Tensors() {
			if dataType := tensor.TensorView.DType(); dataType != safetensors.F32 {
				return nil, fmt.Errorf("tensor %q has type %v, expected F32", tensor.Name, dataType)
			}
		}
	}
	return &model{version, file[:dataOffset], file[dataOffset:]}, nil
}

func (m *model) getBits(coordinate int) uint32 {
	return binary.LittleEndian.Uint32(m.data[float32Size*coordinate:])
}

func (m *model) getValue(coordinate int) float64 {
	return float64(math.Float32frombits(m.getBits(coordinate)))
}

func (m *model) hasValue(coordinate int, expected float64) bool {
	return m.getBits(coordinate) == math.Float32bits(float32(expected))
}

// isOptimizerStep reports whether one coordinate of child, with its optimizer
// state, follows from parent and the mean update by the formulas of docs/reference/training.md.
func (r *round) isOptimizerStep(parent, child *model, coordinate int, mean float64) bool {
	s, adam := r.study, r.config.GetFedAdam()
	if adam == nil {
		return child.hasValue(coordinate, parent.getValue(coordinate)+mean)
	}
	first, second := s.parameterCount+coordinate, 2*s.parameterCount+coordinate
	learningRate := adam.GetLearningRate()
	if count := adam.GetDecayVersions(); count > 0 {
		learningRate *= max(1-float64(parent.version)/float64(count), 0.1)
	}
	increment, divisor := float64((1-adam.GetBeta2())*float64(mean*mean)), math.Sqrt(child.getValue(second))+adam.GetTau()
	if adam.GetDampsReversals() {
		increment, divisor = max(0, float64(-mean*parent.getValue(first))), max(divisor, math.Abs(child.getValue(first)))
	}
	change := float64(learningRate*child.getValue(first)) / divisor
	return child.hasValue(first, float64(adam.GetBeta1()*parent.getValue(first))+float64((1-adam.GetBeta1())*mean)) &&
		child.hasValue(second, float64(adam.GetBeta2()*parent.getValue(second))+increment) &&
		child.hasValue(coordinate, parent.getValue(coordinate)+change)
}

func (c *checker) observeModel(read *history.ModelRead) {
	s := c.ledger.getStudy(read.Study)
	v := s.getVersion(read.Version)
	if v == nil {
		c.addViolation(VersionChain, "%s returned a model for version %d of study %d, which is not in the exported ledger", read.Server, read.Version, read.Study)
		return
	}
	hash := read.Hash
	if len(read.Model) > 0 {
		hash = sha256.Sum256(read.Model)
	}
	v.modelServers = addName(v.modelServers, read.Server)
	if !bytes.Equal(hash[:], v.modelHash) {
		c.addViolation(VersionChain, "%s returned a model with hash %x for version %d of study %d, expected %x", read.Server, hash, v.number, s.id, v.modelHash)
		return
	}
	if len(read.Model) == 0 {
		return
	}
	parent := s.lastModel
	var err error
	if s.lastModel, err = parseModel(read.Model, v.number, s.countStoredValues()); err != nil {
		c.addViolation(ExactAggregate, "model of version %d of study %d: %v", v.number, s.id, err)
	} else if v.sourceVersion != nil {
		v.isModelChecked = true
	} else if s.isDeclared && parent != nil && parent.version+1 == v.number {
		v.isModelChecked = true
		c.checkAggregate(v, parent, s.lastModel)
	}
}

func (c *checker) checkAggregate(v *version, parent, child *model) {
	switch contributorCount := v.manifest.GetCardinality(); {
	case contributorCount == 0 || v.updateCount != contributorCount:
		c.addViolation(ExactAggregate, "%v has %d contributors, but the history has the valid updates of %d", v, contributorCount, v.updateCount)
		return
	case v.weightSum != v.totalWeight:
		c.addViolation(ExactAggregate, "%v has total weight %d, but its updates have %d", v, v.totalWeight, v.weightSum)
		return
	case !bytes.Equal(parent.header, child.header):
		c.addViolation(ExactAggregate, "%v has a safetensors header that differs from its parent's", v)
		return
	}
	difference := "cannot be checked: the history has no noise seed of its round"
	for _, noise := range listNoiseVectors(v.round) {
		if difference = c.findModelDifference(v, parent, child, noise); difference == "" {
			c.noise.addNoise(noise, v.round.terms.charge)
			return
		}
	}
	c.addViolation(ExactAggregate, "%v %s", v, difference)
}

// findModelDifference describes how child differs from the aggregate of v and noise, or returns "".
func (c *checker) findModelDifference(v *version, parent, child *model, noise []int64) string {
	s := v.round.study
	sampled := history.SampleCoordinates(c.run.Seed, s.id, v.round.number, s.parameterCount)
	step := math.Ldexp(v.round.config.GetClipNorm()/history.MaxNorm, -int(v.round.getMaxScaleExponent()))
	mismatchCount, firstMismatch := 0, 0
	for i, sum := range v.sums {
		coordinate := i
		if !v.isComplete {
			coordinate = sampled[i]
		}
		// Each explicit conversion rounds, which forbids a fused multiply-add.
		mean := float64(float64(float64(sum+noise[coordinate])*step) / float64(cmp.Or(uint64(v.contributorEstimate), v.weightSum)))
		if !v.round.isOptimizerStep(parent, child, coordinate, mean) {
			if mismatchCount++; mismatchCount == 1 {
				firstMismatch = coordinate
			}
		}
	}
	if mismatchCount == 0 {
		return ""
	}
	return fmt.Sprintf("differs from the aggregate of its manifest and noise in %d of %d checked coordinates, first in coordinate %d", mismatchCount, len(v.sums), firstMismatch)
}
