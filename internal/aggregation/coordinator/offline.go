package coordinator

import (
	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// OfflineResult is the end of a round that no ledger records.
type OfflineResult struct {
	// AbortReason is empty if the round publishes. The other fields are then set.
	AbortReason  string
	Model        []byte
	Manifest     *roaring.Bitmap
	ClippedShare *fedfencev1.ClippedShare
}

// ShareCollector answers as the only aggregator of a round would.
type ShareCollector func(omitted *roaring.Bitmap, weightCap uint32) *fedfencev1.CollectResponse

// FinishRoundOffline is the computation of Driver.finishRound for the study's last round, without a ledger or a network.
func FinishRoundOffline(study *fedfencev1.Study, parentModel []byte, seed privacy.Seed, collectShare ShareCollector) (result OfflineResult, err error) {
	c, format := newCollection(nil, study, view.Presence{}), tensor.NewRoundFormat(study)
	p := &publication{Driver: new(Driver), study: study, round: study.GetLastRound(), collection: c}
	if p.parent, err = tensor.ParseParent(parentModel); err != nil {
		return result, err
	}
	for isChanged := true; isChanged; isChanged = c.updateOutliers() || c.updateWeightCap() {
		partial, err := parsePartial(partialAggregate{}, collectShare(c.outliers, c.weightCap))
		if err != nil {
			return result, err
		}
		c.partials = []partialAggregate{partial}
	}
	if format.Charge > 0 {
		p.noise = sampleRoundNoise(p.round.GetNumber(), format, seed)
	}
	p.aggregate = newAggregate(format, p.noise.values)
	if err := p.aggregate.replacePartials(c.partials); err != nil {
		return result, err
	}
	if reason := checkThreshold(study, p.aggregate.manifest.GetCardinality()); reason != "" {
		return OfflineResult{AbortReason: reason}, nil
	}
	if result.Model, err = p.computeModel(); err != nil {
		return OfflineResult{AbortReason: err.Error()}, nil //nolint:nilerr // As in attemptPublish, the error aborts only this round.
	}
	result.Manifest, result.ClippedShare = p.aggregate.manifest, p.measureClippedShare()
	return result, nil
}
