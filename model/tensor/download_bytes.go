package tensor

import (
	"bytes"
	"compress/zlib"
	"encoding/binary"
	"io"
	"math"
	"sync"

	"github.com/nlpodyssey/safetensors"
)

const (
	// MinCompressedValueCount is the tensor size from which compression saves more bytes than a handshake has.
	MinCompressedValueCount = 1 << 14
	// maxRelativeStep, in root mean squares of a tensor, keeps small initial weights from rounding to 0. It leaves 4 bits per value.
	maxRelativeStep = 0.25
)

// rounding describes a tensor whose values are I8 multiples of Step.
type rounding struct {
	Step float32 `json:"step"`
	// Shape is set if the file holds the zlib stream of the multiples instead, as a U8 vector.
	Shape []uint64 `json:"shape,omitempty"`
}

// roundToBytes converts an F32 tensor. It returns the zero rounding instead if a value could change by maxError.
func (t *storedTensor) roundToBytes(maxError float64) rounding {
	// Without the sign bit, floats have the order of their bits. The initial value keeps step a normal number.
	maxBits, squaredNorm := math.Float32bits(0x1p-100), 0.0
	data := make([]byte, t.CountValues())
	for i := range data {
		bits := readFloat32Bits(t.data, i)
		value := float64(math.Float32frombits(bits))
		maxBits, squaredNorm = max(maxBits, bits&math.MaxInt32), squaredNorm+value*value
	}
	step, isCompressed := math.Float32frombits(maxBits)/math.MaxInt8, len(data) >= MinCompressedValueCount
	if isCompressed {
		// Each doubling of the step saves one bit per value.
		step = max(step, float32(min(maxError, maxRelativeStep*math.Sqrt(squaredNorm/float64(len(data))))))
	}
	if !(float64(step)/2 < maxError) || !isFinite(step*math.MaxInt8) {
		return rounding{}
	}
	scale := 1 / float64(step)
	for i := range data {
		// The offset makes the conversion, which truncates, round to the nearest integer. It is a multiple of 256 plus 0.5.
		data[i] = byte(int32(float64(float64(math.Float32frombits(readFloat32Bits(t.data, i)))*scale) + 256.5))
	}
	r := rounding{Step: step}
	if t.dataType, t.data = safetensors.I8, data; isCompressed {
		t.dataType, t.data = safetensors.U8, compressBytes(data)
		r.Shape, t.Shape = t.Shape, []uint64{uint64(len(t.data))}
	}
	return r
}

// compressors saves an allocation of 700 kB for each tensor.
var compressors = sync.Pool{New: func() any {
	writer, _ := zlib.NewWriterLevel(nil, zlib.HuffmanOnly) // The level is valid.
	return writer
}}

func compressBytes(data []byte) []byte {
	var compressed bytes.Buffer
	writer := compressors.Get().(*zlib.Writer)
	defer compressors.Put(writer)
	writer.Reset(&compressed)
	_, _ = writer.Write(data) // A bytes.Buffer has no errors.
	_ = writer.Close()
	return compressed.Bytes()
}

// widenBytes converts a result of roundToBytes to F32, and reports whether it was valid. It decompresses at most maxValueCount values.
func (t *storedTensor) widenBytes(r rounding, maxValueCount int) bool {
	if r.Shape != nil {
		reader, err := zlib.NewReader(bytes.NewReader(t.data))
		if err == nil {
			t.data, err = io.ReadAll(io.LimitReader(reader, int64(maxValueCount)))
		}
		if t.Shape = r.Shape; err != nil {
			return false
		}
	}
	data := make([]byte, 0, float32Size*len(t.data))
	for _, factor := range t.data {
		data = binary.LittleEndian.AppendUint32(data, math.Float32bits(r.Step*float32(int8(factor))))
	}
	t.dataType, t.data = safetensors.F32, data
	return len(data) == float32Size*t.CountValues()
}
