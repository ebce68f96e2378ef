package train

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

const (
	predictionName = "prediction"
	// maxBatchValueCount bounds the inputs that PredictFile holds at once.
	maxBatchValueCount = 1 << 14
)

// Predictor applies a model to rows that need no label.
type Predictor struct {
	spec       *Spec
	network    *Network
	parameters []float32
	// columns has each column of the inputs once. columnIndexes has the index in it of each feature, and 0 for the time of Survival.
	columns       []Column
	columnIndexes []int
}

// NewPredictor takes a file from ExportModel, or a version as the ledger has it.
func NewPredictor(file []byte) (*Predictor, error) {
	model, err := tensor.ParseModel(file)
	if err != nil {
		return nil, err
	}
	spec, err := ParseSpec(model)
	switch {
	case errors.Is(err, ErrNoSpec) && model.Metadata[graph.MetadataKey] != "":
		return nil, errors.New("model has a graph and no columns: name it under model.file with the keys of its table, and use a version of that study")
	case errors.Is(err, ErrNoSpec):
		return nil, errors.New("model has tensors and no graph, so only its own training code can apply it")
	case err != nil:
		return nil, err
	}
	if spec, err = spec.applyStoredDeclarations(model.Metadata); err != nil {
		return nil, err
	}
	p := &Predictor{spec: spec, network: spec.mustCompile(), columnIndexes: make([]int, len(spec.Features))}
	p.parameters = model.Parameters[:p.network.Program.ParameterCount]
	for i, input := range spec.listInputs() {
		if i == 0 || input.Name != spec.Features[i-1].Name {
			p.columns = append(p.columns, input)
		}
		p.columnIndexes[i] = len(p.columns) - 1
	}
	return p, nil
}

// DescribeTask is that of the model's Spec.
func (p *Predictor) DescribeTask() string { return p.spec.DescribeTask() }

// GetClasses returns those of a classifier, and nil for regression and survival.
func (p *Predictor) GetClasses() []string {
	if p.spec.Survival != nil {
		return nil
	}
	return p.spec.Classes
}

// ListOutputNames names any class of a Prediction, and then its values.
func (p *Predictor) ListOutputNames() (names []string) {
	if p.spec.Survival != nil {
		for _, end := range p.spec.Survival.IntervalEnds {
			names = append(names, "risk_"+formatNumber(end))
		}
		return names
	}
	names = []string{predictionName}
	for _, class := range p.spec.Classes {
		names = append(names, "probability_"+class)
	}
	return names
}

// Prediction is the result for one row.
type Prediction struct {
	Line int
	// KeptCells are those of PredictOptions.KeptColumns.
	KeptCells []string
	// ClassIndex is that of the first of the most probable classes.
	ClassIndex int
	// Values are the probability of each class, the label of a regression, or the probability of an event by the end of each interval.
	Values []float32
}

// PredictOptions are the options of PredictFile.
type PredictOptions struct {
	KeptColumns []string
	// DecimalSeparator, if set, replaces that of the columns.
	DecimalSeparator string
}

// PredictionCounts describe the inputs of PredictFile. MissingValueCount includes ImplausibleValueCount.
type PredictionCounts struct{ RowCount, MissingValueCount, ImplausibleValueCount int }

// PredictFile calls handle with consecutive batches of the rows of a CSV file. A batch is valid until handle returns.
func (p *Predictor) PredictFile(ctx context.Context, path string, options PredictOptions, handle func([]Prediction) error) (PredictionCounts, error) {
	run := &predictionRun{Predictor: p, values: make([]float32, len(p.columns))}
	// Only the errors of a row get its line number.
	var batchErr error
	source, err := run.openTable(path, options)
	if err == nil {
		fractions := p.spec.newFractionCheck(run.readers, options.DecimalSeparator)
		err = source.ForEachRow(func(row csvfile.Row) error {
			fractions.addRow(row)
			if err := run.appendRow(row); err != nil || len(run.inputs) < maxBatchValueCount {
				return err
			}
			batchErr = run.flushBatch(ctx, handle)
			return batchErr
		})
		if err == nil {
			err = fractions.checkEvidence(source)
		}
	}
	switch {
	case batchErr != nil:
		return run.counts, batchErr
	case err != nil:
		return run.counts, fmt.Errorf("%s: %w", path, err)
	}
	return run.counts, run.flushBatch(ctx, handle)
}

// predictionRun is the state of one call of PredictFile.
type predictionRun struct {
	*Predictor

	readers     []columnReader
	keptIndexes []int
	counts      PredictionCounts
	// values are those of one row's columns, and inputs those of the features of batch.
	values, inputs []float32
	batch          []Prediction
}

func (r *predictionRun) openTable(path string, options PredictOptions) (*csvfile.Table, error) {
	file, err := csvfile.ReadFile(path)
	if err != nil {
		return nil, err
	}
	source, err := file.FindTable(listNames(r.columns), r.spec.ColumnOrder)
	if err != nil {
		return nil, err
	}
	for _, name := range options.KeptColumns {
		indexes, err := source.FindColumns([]string{cells.CleanText(name)})
		if err != nil {
			return nil, err
		}
		r.keptIndexes = append(r.keptIndexes, indexes[0])
	}
	source = r.spec.adaptNames(source)
	source.ExactNames = r.spec.ExactColumns
	source.RequireExactNames(r.spec.declarations)
	r.readers, err = r.spec.newReadersOfColumns(source, r.columns, options.DecimalSeparator)
	return source, err
}

func (r *predictionRun) appendRow(row csvfile.Row) error {
	for i := range r.readers {
		value, state, err := r.readers[i].readRow(row)
		if err != nil {
			return err
		}
		if r.values[i] = float32(value); state != cells.Valid {
			r.counts.MissingValueCount++
		}
		if state == cells.Implausible {
			r.counts.ImplausibleValueCount++
		}
	}
	for _, index := range r.columnIndexes {
		r.inputs = append(r.inputs, r.values[index])
	}
	prediction := Prediction{Line: row.Line}
	for _, index := range r.keptIndexes {
		cell, err := row.ReadCell(index)
		if err != nil {
			return err
		}
		prediction.KeptCells = append(prediction.KeptCells, cell)
	}
	r.batch = append(r.batch, prediction)
	return nil
}

func (r *predictionRun) flushBatch(ctx context.Context, handle func([]Prediction) error) error {
	inputs, err := r.network.Preprocessing.ComputeOutputs(ctx, nil, r.inputs)
	if err != nil {
		return err
	}
	outputs, err := r.network.Program.ComputeOutputs(ctx, r.parameters, inputs)
	if err != nil {
		return err
	}
	for i, size := 0, r.network.Program.OutputSize; i < len(r.batch); i++ {
		values := r.convertOutputs(outputs[i*size:][:size:size])
		if slices.ContainsFunc(values, func(value float32) bool { return isNaN(value - value) }) {
			return fmt.Errorf("prediction for line %d is not a finite number: a layer overflowed, or took the logarithm of a negative number", r.batch[i].Line)
		}
		r.batch[i].Values, r.batch[i].ClassIndex = values, slices.Index(values, slices.Max(values))
	}
	batch := r.batch
	r.batch, r.inputs, r.counts.RowCount = batch[:0], r.inputs[:0], r.counts.RowCount+len(batch)
	return handle(batch)
}

// convertOutputs returns Prediction.Values, in the memory of outputs if they fit.
func (p *Predictor) convertOutputs(outputs []float32) []float32 {
	switch s := p.spec; {
	case s.Survival != nil:
		logSurvival := 0.0
		for i, logOdds := range outputs {
			logSurvival -= math.Log1p(math.Exp(float64(logOdds)))
			outputs[i] = float32(math.Abs(math.Expm1(logSurvival)))
		}
	case len(s.Classes) > 0:
		probabilities := graph.ComputeProbabilities(outputs)
		outputs = outputs[:0]
		for _, probability := range probabilities {
			outputs = append(outputs, float32(probability))
		}
	default:
		outputs[0] = s.Label.Mean + s.Label.Scale*outputs[0]
	}
	return outputs
}
