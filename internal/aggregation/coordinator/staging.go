package coordinator

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// maxWholeModelBytes is the largest model that every attempt sends in full. Three copies take 0.2 s at 1 Gbit/s.
const maxWholeModelBytes = 8 << 20

// stageModel makes the model of the current aggregate durable. For a large model it sends
// a derivation: the sum at first, and then only its changes, which fit within a hold.
func (p *publication) stageModel(ctx context.Context, model, modelHash []byte) ([]*fedfencev1.ModelHolder, error) {
	a, request := p.aggregate, &fedfencev1.StageModelRequest{StudyId: p.studyID, Round: p.round.GetNumber(), Model: model}
	request.Manifest = consent.MarshalBitmap(a.manifest)
	// Terms have a document from cluster version 2 on, at which every replica accepts a derivation.
	if len(model) > maxWholeModelBytes && len(p.round.GetTerms().GetDocument()) > 0 {
		unstaged := a.difference
		if unstaged == nil {
			unstaged, a.difference = a.sum, a.format.NewSum()
		}
		packed := unstaged.PackValues()
		clear(a.difference)
		hash := sha256.Sum256(packed)
		p.summandHashes = append(p.summandHashes, hash[:])
		request.Derivation = &fedfencev1.ModelDerivation{
			ModelHash: modelHash, TotalWeight: a.getDivisor(), TermHashes: slices.Clip(p.summandHashes), LastTerm: packed, TermHolders: p.holders,
			Query: p.round.GetQuery(),
		}
	}
	defer p.watchStaging()()
	var err error
	if p.holders, err = p.getEnvironment().StageModel(ctx, request); err != nil {
		return nil, localError{fmt.Errorf("stage model: %w", err)}
	}
	return p.holders, nil
}
