package fleet

import (
	"context"
	"fmt"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// readTimeout bounds the reads of one version with their retries.
const readTimeout = time.Minute

// RoundResult describes a round that has ended.
type RoundResult struct {
	Study Study
	Round *fedfencev1.Round
	// Version is nil if the round was aborted. VersionAttempts are the attempts to read it.
	Version         *fedfencev1.Version
	VersionAttempts []client.Attempt
	// Metrics are set if the round has a Version and the study has an Evaluator.
	Metrics *train.Metrics
	// FailureCount counts the participations that ended with an error other
	// than a full cohort, a dropout or the end of a mandate. FirstFailure is one of them.
	FailureCount int64
	FirstFailure error
}

func newRoundResult(study Study, notice *fedfencev1.Round, round *openRound) *RoundResult {
	result := &RoundResult{Study: study, Round: notice}
	if result.FailureCount = round.failureCount.Load(); result.FailureCount > 0 {
		result.FirstFailure = *round.firstFailure.Load()
	}
	return result
}

// readVersion sets the Version and the Metrics of a published round.
func (f *Fleet) readVersion(ctx context.Context, result *RoundResult) (err error) {
	if result.Round.GetState() != fedfencev1.RoundState_ROUND_STATE_PUBLISHED {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	study, number := result.Study, result.Round.GetParentVersion()+1
	if result.Version, err = f.config.Reader.GetVersion(ctx, study.GetId(), number, CollectAttempts(&result.VersionAttempts)); err != nil {
		return fmt.Errorf("read version %d of study %s: %w", number, study.GetName(), err)
	}
	if study.Evaluator == nil {
		return nil
	}
	model, err := ReadModel(ctx, f.config.Reader, study.Study, number)
	if err != nil {
		return err
	}
	metrics, err := study.Evaluator.EvaluateModel(model)
	result.Metrics = &metrics
	return err
}

// ReadModel downloads and parses one version of a study's model.
func ReadModel(ctx context.Context, reader *client.Client, study *fedfencev1.Study, version uint64) (*tensor.Model, error) {
	response, err := reader.GetModel(ctx, study.GetId(), version)
	if err != nil {
		return nil, fmt.Errorf("read model %d of study %s: %w", version, study.GetName(), err)
	}
	return tensor.ParseModel(response.GetModel())
}

// FormatCounts returns the result as one line without the metrics.
func (r *RoundResult) FormatCounts() string {
	line := fmt.Sprintf("round %3d  ", r.Round.GetNumber())
	if r.Version == nil {
		return line + "aborted: " + r.Round.GetAbortReason()
	}
	line += fmt.Sprintf("version %3d  pinned position %5d", r.Version.GetNumber(), r.Version.GetPinnedPosition())
	counts, estimate := r.Round.GetCounts(), r.Round.GetContributorEstimate()
	if counts == nil && estimate == nil {
		return line
	} else if counts == nil {
		return line + fmt.Sprintf("  included %3d ± %d", estimate.GetValue(), estimate.GetMargin())
	}
	return line + fmt.Sprintf("  included %3d  excluded %3d  dropped out %3d", r.Version.GetContributorCount(),
		counts.GetExcluded(), max(0, int64(counts.GetSelected())-int64(counts.GetAccepted())))
}
