package tensor

import fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"

// Parent is the version that a round of any kind starts from.
type Parent struct {
	file  []byte
	model *Model
}

// ParseParent parses a version's file. The result may alias it.
func ParseParent(file []byte) (*Parent, error) {
	file = RemoveQueryResult(file)
	model, err := ParseLayout(file)
	return &Parent{file, model}, err
}

// ComputeChild returns the file of the round's version. query is nil in a training round, for which see Model.ApplyAggregate.
func (p *Parent) ComputeChild(
	query *fedfencev1.Query, sum Sum, totalWeight uint64, format UpdateFormat, adam *fedfencev1.FedAdam,
) ([]byte, error) {
	if query != nil {
		return addQueryResult(p.file, query, sum, totalWeight, format.Charge)
	}
	return p.model.ApplyAggregate(sum, totalWeight, format, adam)
}
