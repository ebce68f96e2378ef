package tensor

import (
	"encoding/binary"
	"math"

	"github.com/nlpodyssey/safetensors"
	"github.com/x448/float16"
)

const float32Size = 4

func isHalf(dataType safetensors.DType) bool {
	return dataType == safetensors.F16 || dataType == safetensors.BF16
}

func isFloat(dataType safetensors.DType) bool {
	return isHalf(dataType) || dataType == safetensors.F32 || dataType == safetensors.F64
}

// getSignBit returns 0 unless dataType is a signed integer type.
func getSignBit(dataType safetensors.DType) uint64 {
	switch dataType {
	case safetensors.I8, safetensors.I16, safetensors.I32, safetensors.I64:
		return 1 << (8*dataType.Size() - 1)
	default:
		return 0
	}
}

func (t *storedTensor) readBits(index int) uint64 {
	var bits [8]byte
	size := int(t.dataType.Size())
	copy(bits[:size], t.data[size*index:])
	return binary.LittleEndian.Uint64(bits[:])
}

func (t *storedTensor) readValue(index int) float64 {
	switch t.dataType {
	case safetensors.F32:
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(t.data[float32Size*index:])))
	case safetensors.F64:
		return math.Float64frombits(t.readBits(index))
	case safetensors.F16:
		return float64(float16.Frombits(uint16(t.readBits(index))).Float32())
	case safetensors.BF16:
		return float64(math.Float32frombits(uint32(t.readBits(index)) << 16))
	case safetensors.U64:
		return float64(t.readBits(index))
	default:
		signBit := getSignBit(t.dataType)
		return float64(int64((t.readBits(index) ^ signBit) - signBit))
	}
}

// appendFloat appends value as F64 if that is the tensor's type, and otherwise as F32.
func (t *storedTensor) appendFloat(out []byte, value float64) []byte {
	if t.dataType == safetensors.F64 {
		return binary.LittleEndian.AppendUint64(out, math.Float64bits(value))
	}
	return binary.LittleEndian.AppendUint32(out, math.Float32bits(float32(value)))
}

// appendIntegerSum appends the tensor's value at index plus the integer change.
// The sum is exact also beyond 2^53, and saturates at the bounds of the tensor's type.
func (t *storedTensor) appendIntegerSum(out []byte, index int, change float64) []byte {
	size, signBit := t.dataType.Size(), getSignBit(t.dataType)
	// Inverting the sign bit maps a signed type to the unsigned one, in the same order.
	value, magnitude := t.readBits(index)^signBit, uint64(min(math.Abs(change), 1<<63))
	if change < 0 {
		value -= min(magnitude, value)
	} else {
		value += min(magnitude, math.MaxUint64>>(64-8*size)-value)
	}
	return append(out, binary.LittleEndian.AppendUint64(make([]byte, 0, 8), value^signBit)[:size]...)
}

// widenHalf converts an F16 or BF16 tensor to F32, which is exact.
func (t *storedTensor) widenHalf() {
	if !isHalf(t.dataType) {
		return
	}
	data := make([]byte, 0, 2*len(t.data))
	for i := range t.CountValues() {
		data = t.appendFloat(data, t.readValue(i))
	}
	t.dataType, t.data = safetensors.F32, data
}

func appendFloat32s(out []byte, values ...float32) []byte {
	out, _ = binary.Append(out, binary.LittleEndian, values) // A slice of a fixed-size type has no error.
	return out
}

func isFinite(value float32) bool {
	const exponentMask = 0xff << 23
	return math.Float32bits(value)&exponentMask != exponentMask
}
