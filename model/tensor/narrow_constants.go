package tensor

import "cmp"

// A narrow constant is a constant BOOL, 8-bit or 16-bit integer tensor of a model with more than maxValueCount values.
// It has one coordinate in an update for each 4 bytes, where other tensors have one for each value. Every file within
// MaxModelSize thus fits an update, and servers can still estimate its size as 4 bytes for each coordinate.

// listSegments returns the coordinates of each tensor of a file without the optimizer's state, and their total number.
func (f modelFile) listSegments() (segments []segment, coordinateCount int) {
	kinds, _ := f.parseKinds() // parseModel reports invalid kinds.
	hasExcessValues := f.countValues() > maxValueCount
	for _, tensor := range f.tensors {
		tensorKind, count := cmp.Or(kinds[tensor.Name], listValidKinds(tensor.dataType)[0]), tensor.CountValues()
		if hasExcessValues && tensorKind == kindConstant && !isFloat(tensor.dataType) {
			count = min(count, (len(tensor.data)+float32Size-1)/float32Size)
		}
		segments = append(segments, segment{tensor, tensorKind, coordinateCount, coordinateCount + count})
		coordinateCount += count
	}
	return segments, coordinateCount
}

// HasNarrowConstants reports whether a study's version has more values than coordinates, which cluster version 2 does not support.
func HasNarrowConstants(file []byte) bool {
	if len(file) <= maxValueCount {
		return false
	}
	content, _, _ := splitFile(file) // An invalid file has no values.
	_, err := content.cutOptimizerState()
	return err == nil && content.countValues() > maxValueCount
}

// selectCoordinates converts a vector in the order of Parameters, or nil, to the order of an update. The result may alias values.
func (m *Model) selectCoordinates(values []float32) []float32 {
	if len(values) <= m.coordinateCount {
		return values
	}
	coordinates := make([]float32, m.coordinateCount)
	for _, s := range m.segments {
		copy(coordinates[s.start:s.end], values)
		values = values[s.CountValues():]
	}
	return coordinates
}
