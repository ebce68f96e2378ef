package train

import (
	"crypto/sha256"
	"fmt"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// modelCopyCount counts what a round holds besides the trained parameters: the download, the file, its values, the payload and its copy.
const modelCopyCount = 5

// Limits bound what a device spends on the graph of a study. A zero value selects that of MaxLimits.
type Limits struct {
	// MemoryBytes excludes the device's records.
	MemoryBytes uint64
	// OperationCount is that for one row in one round.
	OperationCount uint64
}

// MaxLimits are those of a device that sets none. No study file may exceed them.
var MaxLimits = Limits{MemoryBytes: 256 << 20, OperationCount: 1_000_000_000}

// CheckGraph takes what the terms state, or the result of DescribeGraph.
func (l Limits) CheckGraph(described protocol.ModelGraph) error {
	if limit := chooseLimit(l.MemoryBytes, MaxLimits.MemoryBytes); described.MemoryBytes > limit {
		return fmt.Errorf("graph needs %d bytes of memory, above the device's limit of %d", described.MemoryBytes, limit)
	}
	if limit := chooseLimit(l.OperationCount, MaxLimits.OperationCount); described.OperationCount > limit {
		return fmt.Errorf("graph needs %d operations per record, above the device's limit of %d", described.OperationCount, limit)
	}
	return nil
}

func chooseLimit(requested, highest uint64) uint64 {
	if requested == 0 {
		return highest
	}
	return min(requested, highest)
}

// CheckModel returns ErrNoSpec unless the model is built in. It relies on no figure of the terms.
func (l Limits) CheckModel(metadata map[string]string) error {
	spec, err := DecodeSpec(metadata)
	if err != nil {
		return err
	}
	return l.CheckGraph(spec.DescribeGraph())
}

// DescribeGraph returns what the terms say about s.Graph, which is zero for a linear model and an MLP. s must be valid.
func (s *Spec) DescribeGraph() protocol.ModelGraph {
	if s.Graph == "" {
		return protocol.ModelGraph{}
	}
	return s.mustCompile().describeGraph()
}

func (n *Network) describeGraph() protocol.ModelGraph {
	cost, preprocessing := n.Program.EstimateCost(n.spec.BatchSize), n.Preprocessing.EstimateCost(1)
	return protocol.ModelGraph{
		Hash:        sha256.Sum256([]byte(n.spec.Graph)),
		MemoryBytes: cost.MemoryBytes + preprocessing.MemoryBytes + 4*modelCopyCount*uint64(n.Program.ParameterCount),
		// The bound on the first factor prevents an overflow.
		OperationCount: min(cost.OperationCount, 1<<52)*uint64(n.spec.EpochCount) + preprocessing.OperationCount,
	}
}
