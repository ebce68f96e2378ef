package round

import (
	"context"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// upgradeRequiredKind is a query kind that no device knows. A device skips such a round before it spends any
// privacy budget, and reports the kind. It would upload zeros for a model that it cannot parse.
const upgradeRequiredKind = "model_needs_newer_device_library/1"

// loadTask returns the round's encoded task, and fetches the model on first use.
func (a *Aggregator) loadTask(ctx context.Context, r *round, encodings protocol.Encodings) ([]byte, error) {
	cached := &r.task
	if encodings&protocol.EncodingRoundedModels != 0 {
		cached = &r.roundedTask
	}
	if task := cached.Load(); task != nil {
		return *task, nil
	}
	model, err := a.config.Environment.FetchParentModel(ctx, r.info)
	if err != nil {
		return nil, err
	}
	r.taskMutex.Lock()
	defer r.taskMutex.Unlock()
	if cached.Load() == nil {
		task, err := r.buildTask(model, cached == &r.roundedTask)
		if err != nil {
			return nil, err
		}
		cached.Store(new(task.Append(nil)))
	}
	return *cached.Load(), nil
}

// BuildTask returns what a device with all encodings gets in the study's last round. model is the file of the round's parent version.
func BuildTask(study *fedfencev1.Study, model []byte) (*protocol.Task, error) {
	return newRound(study, "", nil).buildTask(model, true)
}

func (r *round) buildTask(model []byte, acceptsRoundedModels bool) (_ *protocol.Task, err error) {
	download := tensor.NewDownloadFormat(r.format, r.config.GetCohortSize(), tensor.DecayFedAdam(r.config.GetFedAdam(), r.info.GetParentVersion()))
	if !acceptsRoundedModels {
		download.NoiseDeviation = 0
	}
	task := protocol.Task{
		Round: r.info.GetNumber(), CloseTimeMs: r.info.GetCloseTimeMs(),
		TermsVersion: r.info.GetTerms().GetVersion(), Scope: r.coverage.Scope,
		ParentVersion: r.info.GetParentVersion(), ParentModelHash: protocol.Hash(r.info.GetParentModelHash()),
		ParameterCount: uint32(r.parameterCount), ClipNorm: r.format.ClipNorm, MaxWeight: r.format.MaxWeight,
		Charge: r.format.Charge, MaxScaleExponent: r.format.MaxScaleExponent, HasClippingIndicator: r.format.HasClippingIndicator,
		LearningRate: r.config.GetDeviceLearningRate(), Model: download.EncodeDownload(query.ConvertPersistentResult(tensor.RemoveQueryResult(model))),
	}
	if query := r.info.GetQuery(); query != nil {
		task.QueryKind, task.QueryDefinition, task.ParameterCount = query.GetKind(), query.GetDefinition(), query.GetValueCount()
	}
	if r.info.GetQuery().GetPersistent() {
		if task.Model, err = tensor.MarkPersistentQuery(task.Model); err != nil {
			return nil, err
		}
	}
	if !acceptsRoundedModels && tensor.HasNarrowConstants(model) {
		task.QueryKind, task.QueryDefinition, task.Model = upgradeRequiredKind, []byte("{}"), nil
	}
	copy(task.TermsHash[:], r.info.GetTerms().GetHash())
	return &task, nil
}
