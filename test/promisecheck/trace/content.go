package trace

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// DigitCount is the number of int16 values that encode one value of a query without privacy.
const DigitCount = 6

// GenerateUpdate returns the quantized values for seed, with an L2 norm of at
// most 32767. One update in eight has the whole norm in its last value.
func GenerateUpdate(seed uint64, parameterCount int) []int16 {
	random := rand.New(rand.NewPCG(seed, 0))
	values := make([]int16, parameterCount)
	if random.IntN(8) == 0 {
		values[parameterCount-1] = math.MaxInt16 * int16(2*random.IntN(2)-1)
		return values
	}
	bound := int(math.MaxInt16 / math.Sqrt(float64(parameterCount)))
	for i := range values {
		values[i] = int16(random.IntN(2*bound+1) - bound)
	}
	return values
}

// AddModel stores model and returns its digest. It is safe for concurrent use.
func (t *Trace) AddModel(model []byte) protocol.Hash {
	hash := sha256.Sum256(model)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.Models[hash] = model
	return hash
}

// ComputeHash returns the digest of the record's encoding.
func (r LogRecord) ComputeHash() protocol.Hash {
	// A record that was decoded always encodes.
	data, _ := r.MarshalBinary()
	return sha256.Sum256(data)
}
