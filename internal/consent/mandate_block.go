package consent

import (
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const fingerprintSize = len(protocol.ID{})

// MandateBlockBuilder fills Block.
type MandateBlockBuilder struct {
	Block         fedfencev1.MandateBlock
	index         uint32
	grantPosition uint64
	expiryMs      int64
}

// AppendMandate adds a mandate with a higher index than the earlier ones. The caller sets Block.FirstIndexOffsets.
func (b *MandateBlockBuilder) AppendMandate(index uint32, grantPosition uint64, expiryMs int64, scopeIndex uint32, fingerprints []byte) {
	block := &b.Block
	block.IndexDeltas = append(block.IndexDeltas, index-b.index)
	block.GrantPositionDeltas = append(block.GrantPositionDeltas, int64(grantPosition-b.grantPosition))
	block.ExpiryDeltasMs = append(block.ExpiryDeltasMs, expiryMs-b.expiryMs)
	block.ScopeIndexes = append(block.ScopeIndexes, scopeIndex)
	block.DeviceCounts = append(block.DeviceCounts, uint32(len(fingerprints)/fingerprintSize))
	block.DeviceFingerprints = append(block.DeviceFingerprints, fingerprints...)
	b.index, b.grantPosition, b.expiryMs = index, grantPosition, expiryMs
}

// ParseMandateBlock returns a block whose columns have equal lengths.
func ParseMandateBlock(data []byte) (*fedfencev1.MandateBlock, error) {
	block := new(fedfencev1.MandateBlock)
	if err := proto.Unmarshal(data, block); err != nil {
		return nil, fmt.Errorf("mandate block: %w", err)
	}
	var deviceCount uint64
	for _, count := range block.DeviceCounts {
		deviceCount += uint64(count)
	}
	lengths := []int{len(block.GrantPositionDeltas), len(block.ExpiryDeltasMs), len(block.ScopeIndexes), len(block.FirstIndexOffsets), len(block.DeviceCounts)}
	if slices.Min(lengths) != len(block.IndexDeltas) || slices.Max(lengths) != len(block.IndexDeltas) || deviceCount*uint64(fingerprintSize) != uint64(len(block.DeviceFingerprints)) {
		return nil, fmt.Errorf("mandate block has %d indexes, columns of lengths %v, and %d bytes for %d devices", len(block.IndexDeltas), lengths, len(block.DeviceFingerprints), deviceCount)
	}
	return block, nil
}

// IterateMandateBlock yields the mandates of a result of ParseMandateBlock. It reuses the message, which aliases block.
func IterateMandateBlock(block *fedfencev1.MandateBlock) iter.Seq[*fedfencev1.ViewMandate] {
	return func(yield func(*fedfencev1.ViewMandate) bool) {
		mandate, fingerprints := &fedfencev1.ViewMandate{StudyId: block.StudyId}, block.DeviceFingerprints
		for i, indexDelta := range block.IndexDeltas {
			mandate.Index += indexDelta
			mandate.GrantPosition += uint64(block.GrantPositionDeltas[i])
			mandate.ExpiryMs += block.ExpiryDeltasMs[i]
			mandate.ScopeIndex, mandate.FirstIndexOffset = block.ScopeIndexes[i], block.FirstIndexOffsets[i]
			size := int(block.DeviceCounts[i]) * fingerprintSize
			if mandate.DeviceFingerprints, fingerprints = fingerprints[:size], fingerprints[size:]; !yield(mandate) {
				return
			}
		}
	}
}
