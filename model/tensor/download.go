package tensor

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/nlpodyssey/safetensors"
	"github.com/x448/float16"
)

const (
	// TransferMetadataKey, with the value "exact", turns off 16-bit downloads and compact payloads for a model.
	TransferMetadataKey = "fedfence.transfer"
	exactTransfer       = "exact"

	// minRoundedValueCount leaves biases and scales exact, which are few and affect every output.
	minRoundedValueCount = 4096
	// maxRoundingError is the relative error of F16 within its normal range.
	maxRoundingError = 0x1p-11
)

// EncodeDownload returns the file that devices get for a version. It lacks the optimizer's state. From
// MinLargeParameterCount on, it has the large F32 weight tensors as F16, unless their range does not fit that type.
// Updates are applied to the exact version, so the rounding does not accumulate.
func EncodeDownload(file []byte) []byte {
	file = RemoveOptimizerState(file)
	content, _, err := splitFile(file)
	if err != nil || content.countValues() < MinLargeParameterCount || content.metadata[TransferMetadataKey] == exactTransfer {
		return file
	}
	kinds, err := content.parseKinds()
	if err != nil {
		return file
	}
	for i, t := range content.tensors {
		if t.dataType == safetensors.F32 && cmp.Or(kinds[t.Name], kindWeight) == kindWeight && t.CountValues() >= minRoundedValueCount {
			content.tensors[i].roundToHalf()
		}
	}
	return content.encodeFile()
}

// RequestsExactTransfer reports whether a model file has TransferMetadataKey.
func RequestsExactTransfer(file []byte) bool {
	content, _, _ := splitFile(file) // An invalid file has no metadata.
	return content.metadata[TransferMetadataKey] == exactTransfer
}

// DecodeDownload returns a result of EncodeDownload with the data types of its version.
func DecodeDownload(file []byte) []byte {
	content, _, err := splitFile(file)
	if err != nil || !slices.ContainsFunc(content.tensors, func(t storedTensor) bool { return isHalf(t.dataType) }) {
		return file
	}
	for i := range content.tensors {
		content.tensors[i].widenHalf()
	}
	return content.encodeFile()
}

// EstimateTransferSizes returns the bytes of a download and of an update, for a private study with F32 weights.
func EstimateTransferSizes(parameterCount int) (downloadBytes, updateBytes int) {
	if downloadBytes = float32Size * parameterCount; parameterCount >= MinLargeParameterCount {
		downloadBytes /= 2
	}
	return downloadBytes, UpdateFormat{ParameterCount: parameterCount, Charge: 1}.GetCompactPayloadSize()
}

// roundToHalf converts an F32 tensor to F16, unless that changes it by more than maxRoundingError of its L2 norm.
func (t *storedTensor) roundToHalf() {
	data := make([]byte, len(t.data)/2)
	var squaredNorm, squaredError float64
	for i := range t.CountValues() {
		value := math.Float32frombits(binary.LittleEndian.Uint32(t.data[float32Size*i:]))
		half := float16.Fromfloat32(value)
		binary.LittleEndian.PutUint16(data[2*i:], half.Bits())
		difference := float64(half.Float32() - value)
		squaredNorm += float64(value) * float64(value)
		squaredError += difference * difference
	}
	if squaredError <= squaredNorm*maxRoundingError*maxRoundingError {
		t.dataType, t.data = safetensors.F16, data
	}
}

func (f modelFile) validateDownloadMetadata() error {
	if value, isSet := f.metadata[TransferMetadataKey]; isSet && value != exactTransfer {
		return fmt.Errorf("model metadata %s is %.40q, expected %q", TransferMetadataKey, value, exactTransfer)
	}
	return nil
}
