package study

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
)

// These bound the latest versions of one study whose parameters are compared. A saved file
// without optimizer state has another hash than its version, so only a download identifies it.
const maxComparedVersionCount, maxComparedParameterCount = 100, 16 << 20

// checkTrainedSource returns an error if parameters, those of version 0 of study, result from training in another study of its owner.
func checkTrainedSource(ctx context.Context, exchange *client.Client, study *fedfencev1.Study, parameters []float32) error {
	studies, err := exchange.ListStudies(ctx)
	if err != nil {
		return err
	}
	initial, err := exchange.GetVersion(ctx, study.GetId(), 0)
	if err != nil {
		return err
	}
	for _, source := range studies {
		if source.GetId() >= study.GetId() || source.GetOwner() != study.GetOwner() || source.GetParameterCount() != study.GetParameterCount() {
			continue
		}
		number, err := findTrainedVersion(ctx, exchange, source, initial.GetModelHash(), parameters)
		if err != nil {
			return fmt.Errorf("compare the initial model with the versions of study %s: %w", source.GetName(), err)
		} else if number > 0 {
			return fmt.Errorf("--standardize must precede training, but the study's initial model is already trained: it is version %d of study %s", number, source.GetName())
		}
	}
	return nil
}

// findTrainedVersion returns the number of a version of source that has parameters, or 0. It also returns 0 if version 0 has them.
func findTrainedVersion(ctx context.Context, exchange *client.Client, source *fedfencev1.Study, modelHash []byte, parameters []float32) (uint64, error) {
	hasParameters := func(number uint64) (bool, error) {
		model, err := fleet.ReadModel(ctx, exchange, source, number)
		if client.IsDataLoss(err) {
			return false, nil // A lost model must not block every later study.
		}
		return err == nil && slices.Equal(model.Parameters, parameters), err
	}
	if isInitial, err := hasParameters(0); isInitial || err != nil {
		return 0, err
	}
	versions, err := exchange.ListVersions(ctx, source.GetId(), 1)
	if err != nil {
		return 0, err
	}
	versions = slices.DeleteFunc(versions, (*fedfencev1.Version).GetSkipped)
	if index := slices.IndexFunc(versions, func(version *fedfencev1.Version) bool { return bytes.Equal(version.GetModelHash(), modelHash) }); index >= 0 {
		return versions[index].GetNumber(), nil
	}
	comparedCount := min(len(versions), maxComparedVersionCount, max(1, maxComparedParameterCount/max(1, len(parameters))))
	for _, version := range slices.Backward(versions[len(versions)-comparedCount:]) {
		if isSame, err := hasParameters(version.GetNumber()); isSame || err != nil {
			return version.GetNumber(), err
		}
	}
	return 0, nil
}
