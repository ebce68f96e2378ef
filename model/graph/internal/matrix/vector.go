package matrix

// Each function takes its length from the first argument. The others may be longer.
// It gives a vector kernel the whole blocks, if there is one, and does the rest itself.

const (
	blockSize = 8
	// maxCallSize bounds one call of assembly, which the runtime cannot preempt.
	maxCallSize = 1 << 16
)

// countVectorValues returns the number of values for the next call of a vector kernel, or 0.
func countVectorValues(count int) int {
	if !hasVectorKernels {
		return 0
	}
	return min(count&^(blockSize-1), maxCallSize)
}

// AddScaled adds factor times values to target.
func AddScaled(target []float32, factor float32, values []float32) {
	for values = values[:len(target)]; countVectorValues(len(target)) > 0; {
		count := countVectorValues(len(target))
		addScaledBlocks(&target[0], &values[0], count, factor)
		target, values = target[count:], values[count:]
	}
	for i, value := range values {
		target[i] += float32(factor * value)
	}
}

// Dot returns the sum of the products.
func Dot(first, second []float32) (total float32) {
	for second = second[:len(first)]; countVectorValues(len(first)) > 0; {
		count := countVectorValues(len(first))
		total, first, second = total+dotBlocks(&first[0], &second[0], count), first[count:], second[count:]
	}
	for i, value := range first {
		total += float32(value * second[i])
	}
	return total
}

var ones = func() []float32 {
	values := make([]float32, 1024)
	Fill(values, 1)
	return values
}()

// Sum returns the sum of values.
func Sum(values []float32) (total float32) {
	for len(values) > 0 {
		count := min(len(values), len(ones))
		total, values = total+Dot(values[:count], ones), values[count:]
	}
	return total
}

// Fill sets every element of target.
func Fill(target []float32, value float32) {
	for countVectorValues(len(target)) > 0 {
		count := countVectorValues(len(target))
		fillBlocks(&target[0], count, value)
		target = target[count:]
	}
	for i := range target {
		target[i] = value
	}
}

// SetAffine sets target to (values + shift) * factor + offset. The two may be the same slice.
func SetAffine(target, values []float32, shift, factor, offset float32) {
	for values = values[:len(target)]; countVectorValues(len(target)) > 0; {
		count := countVectorValues(len(target))
		setAffineBlocks(&target[0], &values[0], count, shift, factor, offset)
		target, values = target[count:], values[count:]
	}
	for i, value := range values {
		target[i] = float32((value+shift)*factor) + offset
	}
}

// AddProducts adds the product of each pair of elements to target.
func AddProducts(target, first, second []float32) {
	for first, second = first[:len(target)], second[:len(target)]; countVectorValues(len(target)) > 0; {
		count := countVectorValues(len(target))
		addProductBlocks(&target[0], &first[0], &second[0], count)
		target, first, second = target[count:], first[count:], second[count:]
	}
	for i, value := range first {
		target[i] += float32(value * second[i])
	}
}

// Rectify sets each derivative to 1 for a positive value, and otherwise to slope, and target to their products.
func Rectify(target, derivatives, values []float32, slope float32) {
	for derivatives, values = derivatives[:len(target)], values[:len(target)]; countVectorValues(len(target)) > 0; {
		count := countVectorValues(len(target))
		rectifyBlocks(&target[0], &derivatives[0], &values[0], count, slope)
		target, derivatives, values = target[count:], derivatives[count:], values[count:]
	}
	factors := [2]float32{slope, 1}
	for i, value := range values {
		index := 0
		if value > 0 {
			index = 1
		}
		target[i], derivatives[i] = value*factors[index], factors[index]
	}
}
