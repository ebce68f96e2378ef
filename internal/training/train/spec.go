// Package train trains the built-in models on tables: a linear model, a multilayer perceptron (MLP)
// with one hidden layer, and any graph of layers. The package model/graph runs all three.
//
// A model file describes itself. Its metadata holds a Spec with the
// architecture, the hyperparameters and the mapping from columns to data fields.
package train

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	specMetadataKey = "fedfence.spec"
	// tableSpecVersion has exact column names, categories and missing values.
	// In version 1, names are in the form of csvfile.CollapseName.
	tableSpecVersion = 2
	// graphSpecVersion adds Graph, Survival and IsRaw. A model without them keeps the version that earlier devices accept.
	graphSpecVersion = 3

	maxHiddenSize = 1 << 16
	maxBatchSize  = 4096
	maxEpochCount = 1000
)

// ErrNoSpec means that a model was not built from a Definition.
var ErrNoSpec = errors.New("model has no built-in architecture: its metadata lacks the key " + specMetadataKey)

// Spec tells a device how to train a model. It is immutable once built or parsed.
type Spec struct {
	Version int `json:"version"`
	// Graph is the value of graph.MetadataKey. It is empty for a linear model and an MLP.
	Graph string `json:"-"`
	// HiddenSize is the number of ReLU units of an MLP, and otherwise 0.
	HiddenSize   int     `json:"hidden_size"`
	LearningRate float32 `json:"learning_rate"`
	BatchSize    int     `json:"batch_size"`
	EpochCount   int     `json:"epochs"`
	// MaxInputNorm, if positive, weights each training row by min(1, MaxInputNorm / norm), where norm is that of its inputs and a 1.
	MaxInputNorm float32 `json:"max_input_norm,omitempty"`
	// NormalizesResiduals also divides each row's weight by the higher of its two predicted probabilities.
	// The gradient of the less probable label then has the largest norm. It applies only with MaxInputNorm.
	NormalizesResiduals bool `json:"normalizes_residuals,omitempty"`
	// WeighsRowsEqually gives every row the same weight, whatever its patient's row count. Otherwise an update is the mean over a patient's rows.
	WeighsRowsEqually bool `json:"weighs_rows_equally,omitempty"`
	// RowScale is set if WeighsRowsEqually applies to a private study, in which no update has a weight.
	RowScale *RowScale `json:"row_scale,omitempty"`
	// HasSmallInitialWeights selects the initialization of a private MLP.
	HasSmallInitialWeights bool `json:"small_initial_weights,omitempty"`
	// HoldoutShare is the part of a device's records that training leaves out, for evaluation.
	HoldoutShare float64 `json:"holdout,omitempty"`
	// Preset is PresetBeats or empty. A preset derives its inputs from the Features.
	Preset string `json:"preset,omitempty"`
	// Features are the inputs of the model, in order.
	Features []Column `json:"features"`
	Label    Column   `json:"label"`
	// LabelThreshold, if set, turns a cell of Label into the class false or true.
	LabelThreshold *protocol.Criterion `json:"label_threshold,omitempty"`
	// LabelMagnitude is the typical absolute value of the cells that LabelThreshold orders. Only models of release 1716145b have it.
	LabelMagnitude float32 `json:"label_magnitude,omitempty"`
	// Classes are the values of Label, in the order of the outputs. Empty selects regression.
	Classes  []string  `json:"classes,omitempty"`
	Survival *Survival `json:"survival,omitempty"`
	// ColumnOrder names the columns of a file without a header. Unused columns have an empty name.
	ColumnOrder []string `json:"column_order"`
	// ExactColumns are the names in the sample that differ from another one only in letter case or spacing.
	ExactColumns []string `json:"exact_columns,omitempty"`
	// Categories are the values of each categorical feature column.
	Categories map[string][]string `json:"categories,omitempty"`
	// Ranges are those that the study file declares for numeric columns.
	Ranges map[string]query.Range `json:"ranges,omitempty"`
	// MissingValues are each column's codes for a missing value, besides those of cells.IsMissing.
	MissingValues map[string][]string `json:"missing_values,omitempty"`
	// CommonMissingValues are the codes of all columns, which also apply to one that only a criterion reads.
	CommonMissingValues []string `json:"common_missing_values,omitempty"`
	// DecimalSeparator is "." or ",". If it is empty, a number must have only one plausible reading.
	DecimalSeparator string `json:"decimal_separator,omitempty"`

	// declarations are those of WithDeclarations, sorted by name.
	declarations []cells.Column
}

// Column assigns a column to a data field. The model works with (value - Mean) / Scale.
type Column struct {
	// Name is spelled as in the header of the sample.
	Name  string  `json:"name"`
	Field string  `json:"field"`
	Mean  float32 `json:"mean,omitempty"`
	Scale float32 `json:"scale"`
	// CategoryNumber, if positive, makes the value 1 for that one of the column's
	// Spec.Categories, counted from 1, and 0 for the others.
	CategoryNumber int `json:"category_number,omitempty"`
	// IsRaw gives the model the value itself, or the number of its category. A missing value is then 0.
	IsRaw bool `json:"raw,omitempty"`
}

// encodeValue converts a value of a Table to the feature's value.
func (c Column) encodeValue(value float32) float32 {
	switch {
	case c.CategoryNumber == 0:
		return value
	case value == float32(c.CategoryNumber-1):
		return 1
	}
	return 0
}

func isNaN(value float32) bool { return math.IsNaN(float64(value)) }

// DecodeSpec returns the Spec in a model's metadata, with the means and scales of any federated statistics there.
func DecodeSpec(metadata map[string]string) (*Spec, error) {
	encoded, ok := metadata[specMetadataKey]
	if !ok {
		return nil, ErrNoSpec
	}
	spec := &Spec{Graph: metadata[graph.MetadataKey]}
	if err := cmp.Or(json.Unmarshal([]byte(encoded), spec), spec.applyStandardization(metadata), spec.validateSpec()); err != nil {
		return nil, fmt.Errorf("model metadata %s: %w", specMetadataKey, err)
	}
	return spec, nil
}

// ParseSpec is DecodeSpec that also checks the Spec against the tensors of model.
func ParseSpec(model *tensor.Model) (*Spec, error) {
	spec, err := DecodeSpec(model.Metadata)
	if err != nil {
		return nil, err
	}
	if expected := spec.mustCompile().listTensors(); !reflect.DeepEqual(expected, model.Tensors) {
		return nil, fmt.Errorf("model has the tensors %v, but its metadata describes %v", model.Tensors, expected)
	}
	return spec, nil
}

func (s *Spec) validateSpec() error {
	switch {
	case s.Version < 1 || s.Version > graphSpecVersion:
		return fmt.Errorf("version is %d, expected 1 to %d", s.Version, graphSpecVersion)
	case s.HiddenSize < 0 || s.HiddenSize > maxHiddenSize:
		return fmt.Errorf("hidden_size is %d, expected 1 to %d", s.HiddenSize, maxHiddenSize)
	case s.Graph != "" && (s.HiddenSize > 0 || s.Version < graphSpecVersion):
		return fmt.Errorf("model has a graph, with hidden_size %d and version %d, expected 0 and %d", s.HiddenSize, s.Version, graphSpecVersion)
	case !(s.LearningRate > 0 && s.LearningRate <= math.MaxFloat32):
		return fmt.Errorf("learning_rate is %v, expected a positive number", s.LearningRate)
	case s.BatchSize < 1 || s.BatchSize > maxBatchSize:
		return fmt.Errorf("batch_size is %d, expected 1 to %d", s.BatchSize, maxBatchSize)
	case s.EpochCount < 1 || s.EpochCount > maxEpochCount:
		return fmt.Errorf("epochs is %d, expected 1 to %d", s.EpochCount, maxEpochCount)
	case !(s.HoldoutShare >= 0 && s.HoldoutShare < 1):
		return fmt.Errorf("holdout is %v, expected at least 0 and less than 1", s.HoldoutShare)
	case s.LabelThreshold != nil && !slices.Equal(s.Classes, booleanCategories):
		return fmt.Errorf("classes are %.40q, expected %q for a threshold", s.Classes, booleanCategories)
	case len(s.Features) == 0:
		return errors.New("model has no feature: fields must list a column besides the label")
	case s.Preset != "" && s.Preset != PresetBeats:
		return fmt.Errorf("preset is %q, expected %s", s.Preset, PresetBeats)
	case s.Preset == PresetBeats && (!slices.Equal(s.Features, listBeatFeatures()) || s.Label != beatLabel || !slices.Equal(s.Classes, beatClasses)):
		return fmt.Errorf("columns differ from those of the preset %s", PresetBeats)
	}
	for _, column := range s.listColumns() {
		if !(column.Scale > 0) || column.Name == "" {
			return fmt.Errorf("column %q has the scale %v, expected a name and a positive scale", column.Name, column.Scale)
		}
		if count := len(s.Categories[column.Name]); column.CategoryNumber < min(count, 1) && !column.IsRaw || column.CategoryNumber > count {
			return fmt.Errorf("column %q has the category_number %d and %d categories", column.Name, column.CategoryNumber, count)
		}
	}
	if err := cmp.Or(cells.ValidateDecimalSeparator(s.DecimalSeparator), s.validateSurvival()); err != nil {
		return err
	}
	network, err := s.Compile()
	if err != nil || s.Graph == "" {
		return err
	}
	return MaxLimits.CheckGraph(network.describeGraph())
}

// listColumns returns the features, followed by the label.
func (s *Spec) listColumns() []Column { return append(slices.Clip(s.Features), s.Label) }

// DescribeTask returns a line that lets a researcher check what was inferred from the sample.
func (s *Spec) DescribeTask() string {
	const maxListedCount = 20
	if len(s.Classes) == 0 {
		return fmt.Sprintf("regression of %q on %d features", s.Label.Name, len(s.Features))
	}
	label := s.Label.Name
	if s.LabelThreshold != nil {
		label = s.LabelThreshold.String()
	}
	if s.Survival != nil {
		return fmt.Sprintf("hazard of %q in %d intervals of %q, by %d features", label, len(s.Survival.IntervalEnds), s.Survival.TimeColumn, len(s.listInputs()))
	}
	return fmt.Sprintf("classification of %q by %d features, into %d classes: %.40q",
		label, len(s.Features), len(s.Classes), s.Classes[:min(len(s.Classes), maxListedCount)])
}

// ListFields returns the sorted data fields that training reads.
func (s *Spec) ListFields() []string { return slices.Sorted(maps.Keys(s.ListFieldColumns())) }

// ListFieldColumns returns the sorted, exact column names of each data field, for the terms that patients sign.
func (s *Spec) ListFieldColumns() map[string][]string {
	columnsByField := map[string][]string{}
	for _, column := range s.listColumns() {
		columnsByField[column.Field] = append(columnsByField[column.Field], column.Name)
	}
	for field, names := range columnsByField {
		slices.Sort(names)
		columnsByField[field] = slices.Compact(names)
	}
	return columnsByField
}

// CheckSignedColumns returns an error unless signedColumns lists every column of the model under its field.
// A field without columns is from cluster version 1, and permits those that the model names.
func (s *Spec) CheckSignedColumns(signedColumns map[string][]string) error {
	isSigned := map[Column]bool{}
	for field, names := range signedColumns {
		for _, name := range names {
			isSigned[Column{Name: name, Field: field}] = true
		}
	}
	for _, column := range s.listColumns() {
		if names, isListed := signedColumns[column.Field]; !isListed || len(names) > 0 && !isSigned[Column{Name: column.Name, Field: column.Field}] {
			return fmt.Errorf("model reads column %q as field %q, for which the terms list the columns %.40q", column.Name, column.Field, names)
		}
	}
	return nil
}

// BuildModel returns the initial model file, whose weights depend only on seed.
func (s *Spec) BuildModel(seed uint64) ([]byte, error) {
	network, err := s.Compile()
	if err != nil {
		return nil, err
	}
	return s.EncodeModel(network.initializeParameters(seed), nil)
}

// EncodeModel returns a model file with s, and with the other keys of metadata.
func (s *Spec) EncodeModel(parameters []float32, metadata map[string]string) ([]byte, error) {
	network, err := s.Compile()
	if err != nil {
		return nil, err
	}
	encoded, specErr := json.Marshal(s)
	kinds, kindsErr := json.Marshal(network.Program.ListKinds())
	if err := errors.Join(specErr, kindsErr); err != nil {
		return nil, fmt.Errorf("encode model metadata: %w", err)
	}
	merged := map[string]string{}
	maps.Copy(merged, metadata)
	if merged[specMetadataKey], merged[stepsMetadataKey] = string(encoded), s.describePrediction(); s.Graph != "" {
		merged[graph.MetadataKey], merged[tensor.KindsMetadataKey] = s.Graph, string(kinds)
	}
	return tensor.BuildModel(network.listTensors(), parameters, merged)
}
