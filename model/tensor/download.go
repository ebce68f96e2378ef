package tensor

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/nlpodyssey/safetensors"
	"github.com/x448/float16"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

const (
	// TransferMetadataKey, with the value "exact", turns off 16-bit downloads and compact payloads for a model.
	TransferMetadataKey = "fedfence.transfer"
	exactTransfer       = "exact"

	// stepsMetadataKey holds, in a download, a JSON object that maps the name of each tensor of roundToBytes to its rounding.
	stepsMetadataKey = "fedfence.download_steps"

	// minLargeValueCount leaves biases and scales exact, which are few and affect every output.
	minLargeValueCount = 4096
	// maxRoundingError is the relative error of F16 within its normal range.
	maxRoundingError = 0x1p-11
)

// DownloadFormat bounds the rounding error of each weight in a download. With the zero value, no weight changes.
type DownloadFormat struct {
	// NoiseDeviation is the standard deviation of the noise that one version adds to a weight.
	// It must be 0 for a device without protocol.EncodingRoundedModels.
	NoiseDeviation float64
	// TypicalChange is the root mean square of a version's changes at the clip norm. It applies to F16 in a large model.
	TypicalChange float64
}

// NewDownloadFormat returns the format of a round with the given updates and server optimizer. adam may be nil.
func NewDownloadFormat(updates UpdateFormat, cohortSize uint32, adam *fedfencev1.FedAdam) (format DownloadFormat) {
	if updates.IsQuery {
		return format
	}
	if updates.Charge > 0 {
		format.NoiseDeviation = updates.ClipNorm * float64(privacy.ComputeSigma(updates.Charge)) / MaxQuantized / float64(max(cohortSize, 1))
	}
	format.TypicalChange = math.Hypot(updates.ClipNorm/math.Sqrt(float64(updates.ParameterCount)), format.NoiseDeviation)
	if adam == nil {
		return format
	}
	gain := adam.LearningRate / (format.TypicalChange + adam.Tau)
	return DownloadFormat{gain * format.NoiseDeviation, gain * format.TypicalChange}
}

// EncodeDownload returns the file that devices get for a version. It lacks the optimizer's state, and has F32 weight
// tensors as I8 or F16 where f allows it. Updates are applied to the exact version, so the rounding does not accumulate.
func (f DownloadFormat) EncodeDownload(file []byte) []byte {
	file = RemoveOptimizerState(file)
	content, _, err := splitFile(file)
	if err != nil || content.metadata[TransferMetadataKey] == exactTransfer {
		return file
	}
	kinds, err := content.parseKinds()
	if err != nil {
		return file
	}
	steps, isLarge, isRounded := make(map[string]rounding), content.countValues() >= MinLargeParameterCount, false
	for i := range content.tensors {
		t := &content.tensors[i]
		if t.dataType != safetensors.F32 || cmp.Or(kinds[t.Name], kindWeight) != kindWeight || t.CountValues() < minPrivateValueCount {
			continue
		}
		if r := t.roundToBytes(f.NoiseDeviation); r.Step > 0 {
			steps[t.Name] = r
		} else if isLarge && t.CountValues() >= minLargeValueCount {
			t.roundToHalf(f.TypicalChange)
		} else {
			t.roundToHalf(f.NoiseDeviation)
		}
		isRounded = isRounded || t.dataType != safetensors.F32
	}
	if !isRounded {
		return file
	}
	if len(steps) > 0 {
		encoded, _ := json.Marshal(steps) // Finite numbers have no error.
		metadata := make(map[string]string)
		maps.Copy(metadata, content.metadata)
		metadata[stepsMetadataKey], content.metadata = string(encoded), metadata
	}
	return content.encodeFile()
}

// RequestsExactTransfer reports whether a model file has TransferMetadataKey.
func RequestsExactTransfer(file []byte) bool {
	content, _, _ := splitFile(file) // An invalid file has no metadata.
	return content.metadata[TransferMetadataKey] == exactTransfer
}

// DecodeDownload returns a result of EncodeDownload with the data types of its version, or nil if a compressed tensor is invalid.
func DecodeDownload(file []byte) []byte {
	content, _, err := splitFile(file)
	encodedSteps, hasSteps := content.metadata[stepsMetadataKey]
	if err != nil || !hasSteps && !slices.ContainsFunc(content.tensors, func(t storedTensor) bool { return isHalf(t.dataType) }) {
		return file
	}
	var steps map[string]rounding
	_ = json.Unmarshal([]byte(encodedSteps), &steps) // Only EncodeDownload writes the key.
	delete(content.metadata, stepsMetadataKey)
	remainingCount := MaxModelSize / float32Size
	for i := range content.tensors {
		t := &content.tensors[i]
		if r, ok := steps[t.Name]; ok {
			if !t.widenBytes(r, remainingCount) {
				return nil
			}
			remainingCount -= t.CountValues()
		}
		t.widenHalf()
	}
	return content.encodeFile()
}

// EstimateTransferSizes returns the bytes of a download and of an update, for a private study whose noise allows 8 bits in both.
// From MinCompressedValueCount on, the download may have only half as many.
func EstimateTransferSizes(parameterCount int) (downloadBytes, updateBytes int) {
	if downloadBytes = parameterCount; parameterCount < minPrivateValueCount {
		downloadBytes *= float32Size
	}
	return downloadBytes, UpdateFormat{ParameterCount: parameterCount, Charge: 1}.GetCompactPayloadSize()
}

func readFloat32Bits(data []byte, index int) uint32 {
	return binary.LittleEndian.Uint32(data[float32Size*index:])
}

// roundToHalf converts an F32 tensor to F16, unless that changes a value by maxError, or the tensor by more than maxRoundingError of its L2 norm.
func (t *storedTensor) roundToHalf(maxError float64) {
	data := make([]byte, len(t.data)/2)
	var squaredNorm, squaredError float64
	for i := range t.CountValues() {
		value := math.Float32frombits(readFloat32Bits(t.data, i))
		half := float16.Fromfloat32(value)
		binary.LittleEndian.PutUint16(data[2*i:], half.Bits())
		difference := float64(half.Float32() - value)
		if !(math.Abs(difference) < maxError) {
			return
		}
		squaredNorm += float64(value) * float64(value)
		squaredError += difference * difference
	}
	if squaredError <= squaredNorm*maxRoundingError*maxRoundingError {
		t.dataType, t.data = safetensors.F16, data
	}
}

func (f modelFile) validateDownloadMetadata() error {
	if _, isSet := f.metadata[stepsMetadataKey]; isSet {
		return fmt.Errorf("model metadata %s is reserved for devices' downloads: use a published version", stepsMetadataKey)
	}
	if value, isSet := f.metadata[TransferMetadataKey]; isSet && value != exactTransfer {
		return fmt.Errorf("model metadata %s is %.40q, expected %q", TransferMetadataKey, value, exactTransfer)
	}
	return nil
}
