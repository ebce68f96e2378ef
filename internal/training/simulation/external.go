package simulation

import (
	"context"
	"encoding/json"
	"fmt"
)

// ExternalDevices are those of another process, such as Python's simulate_study. For each round, that
// process reads one line {"assignment": ...} of JSON, and then writes one Upload for each device.
type ExternalDevices struct {
	Count  int
	Output *json.Encoder
	Input  *json.Decoder
}

// ListEligibleIndexes implements Devices.
func (d ExternalDevices) ListEligibleIndexes() []uint32 {
	indexes := make([]uint32, d.Count)
	for i := range indexes {
		indexes[i] = uint32(i)
	}
	return indexes
}

// ComputeUploads implements Devices.
func (d ExternalDevices) ComputeUploads(ctx context.Context, assignment *Assignment) ([]Upload, error) {
	task := assignment.Task
	document, err := assignment.Terms.Marshal()
	if err != nil {
		return nil, err
	}
	if err := d.Output.Encode(map[string]any{"assignment": map[string]any{
		"round": task.Round, "parent_version": task.ParentVersion, "parameter_count": task.ParameterCount, "clip_norm": task.ClipNorm,
		"max_weight": task.MaxWeight, "charge": task.Charge, "max_scale_exponent": task.MaxScaleExponent,
		"has_clipping_indicator": task.HasClippingIndicator, "learning_rate": task.LearningRate, "query_kind": task.QueryKind,
	}, "query_definition": string(task.QueryDefinition), "terms_document": document, "scope": map[string]any{
		"purpose": task.Scope.Purpose, "fields": task.Scope.Fields, "compensation": task.Scope.Compensation, "currency": task.Scope.Currency,
	}, "duration_ms": assignment.DurationMs, "model": task.Model, "device_indexes": append([]uint32{}, assignment.DeviceIndexes...)}); err != nil {
		return nil, err
	}
	uploads := make([]Upload, len(assignment.DeviceIndexes))
	for i, index := range assignment.DeviceIndexes {
		if err := d.Input.Decode(&uploads[i]); err != nil {
			return nil, fmt.Errorf("read the upload of device %d: %w", index, err)
		}
	}
	return uploads, ctx.Err()
}
