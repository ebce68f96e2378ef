package dashboard

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	commandTimeout = 10 * time.Minute
	// maxQuotedBytes bounds the output of a command that an error quotes.
	maxQuotedBytes = 500
)

// Evaluator returns the named metrics of a safetensors file.
type Evaluator func(ctx context.Context, model []byte) (map[string]float64, error)

// NewTableEvaluator scores versions of a built-in model on the rows of a CSV file that meet the study's current criteria.
func NewTableEvaluator(study *fedfencev1.Study, initialModel *tensor.Model, path string) (Evaluator, error) {
	spec, err := train.ParseSpec(initialModel)
	if err != nil {
		return nil, err
	}
	terms, err := client.ParseStudyTerms(study)
	if err != nil {
		return nil, err
	}
	table, err := spec.WithDeclarations(terms.Columns).LoadFile(path, terms.Criteria...)
	if err != nil {
		return nil, err
	}
	evaluator := spec.NewEvaluator(table)
	return func(_ context.Context, file []byte) (map[string]float64, error) {
		model, err := tensor.ParseModel(file)
		if err != nil {
			return nil, err
		}
		metrics, err := evaluator.EvaluateModel(model)
		if err != nil {
			return nil, err
		}
		name, value := metrics.ComputeSummary()
		values := map[string]float64{name: value}
		if metrics.F1ByClass != nil {
			values["accuracy"] = metrics.Accuracy
		}
		return values, nil
	}, nil
}

// NewCommandEvaluator runs a shell command with the path of a model file as an
// additional argument. The last line of its output must be a JSON object of numbers.
func NewCommandEvaluator(commandLine string) Evaluator {
	return func(ctx context.Context, model []byte) (values map[string]float64, err error) {
		directory, err := os.MkdirTemp("", "fedfence-evaluation-")
		if err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
		path := filepath.Join(directory, "model.safetensors")
		if err := os.WriteFile(path, model, 0o600); err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(ctx, commandTimeout)
		defer cancel()
		command := exec.CommandContext(ctx, "sh", "-c", commandLine+` "$1"`, "sh", path)
		command.WaitDelay = time.Second
		output, err := command.Output()
		if exitErr, ok := errors.AsType[*exec.ExitError](err); ok {
			return nil, fmt.Errorf("evaluation command failed (%w): %s", err, getTail(exitErr.Stderr))
		} else if err != nil {
			return nil, fmt.Errorf("run evaluation command: %w", err)
		}
		output = bytes.TrimSpace(output)
		return parseMetrics(output[bytes.LastIndexByte(output, '\n')+1:])
	}
}

func parseMetrics(line []byte) (map[string]float64, error) {
	// A null would leave a float64 at 0.
	var metrics map[string]*float64
	if json.Unmarshal(line, &metrics) != nil || len(metrics) == 0 {
		return nil, fmt.Errorf(`evaluation command's last line is %q, expected a JSON object of numbers such as {"accuracy": 0.9}`, getTail(line))
	}
	values := map[string]float64{}
	for _, name := range slices.Sorted(maps.Keys(metrics)) {
		if metrics[name] == nil {
			return nil, fmt.Errorf("metric %s is null, expected a finite number", name)
		}
		values[name] = *metrics[name]
	}
	return values, nil
}

func getTail(output []byte) []byte {
	return bytes.TrimSpace(output[max(0, len(output)-maxQuotedBytes):])
}
