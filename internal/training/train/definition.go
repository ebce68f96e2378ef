package train

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Values of Definition.Task.
const (
	taskClassification = "classification"
	taskRegression     = "regression"
)

// Definition is a researcher's description of a built-in model. A zero value selects the default.
type Definition struct {
	// Architecture is mlp, linear, or logistic (a linear classifier).
	Architecture string `yaml:"architecture"`
	HiddenSize   int    `yaml:"hidden_size"`
	// Layers, or a model with a graph in Exported, replace Architecture.
	Layers   []graph.Layer `yaml:"layers"`
	Exported *tensor.Model `yaml:"-"`

	LearningRate float32 `yaml:"learning_rate"`
	BatchSize    int     `yaml:"batch_size"`
	EpochCount   int     `yaml:"epochs"`
	// Seed determines the initial weights.
	Seed uint64 `yaml:"seed"`
	// HoldoutShare is the part of each device's records that only evaluation reads.
	HoldoutShare float64 `yaml:"holdout"`

	// Preset is PresetBeats, which replaces all keys below.
	Preset string `yaml:"preset"`
	// SampleData is the path of a CSV file that supplies the columns, the
	// classes and the statistics. Every device receives those.
	// Without it, the columns are those under Ranges and Categories.
	SampleData string `yaml:"sample_data"`
	// Columns names the columns of a sample file without a header.
	Columns []string `yaml:"columns"`
	// Label is a column, or a comparison such as "num > 0", which has the classes false and true.
	Label string `yaml:"label"`
	// Survival makes Label the event of a time-to-event model.
	Survival *Survival `yaml:"survival"`
	// Inputs lists the features by name or pattern, in the order in which a graph reads them. By default it is that of the sample.
	Inputs []string `yaml:"inputs"`
	// RawInputs lists those that a graph reads without standardization, and a categorical one as the number of its category.
	RawInputs []string `yaml:"raw_inputs"`
	// Task is classification or regression. By default the label's values decide.
	Task string `yaml:"task"`
	// Classes lists the values of Label. By default they are those of the sample.
	Classes []string `yaml:"classes"`
	// Fields maps each data field to column names or path.Match patterns. By
	// default every column is a field of its own.
	Fields map[string][]string `yaml:"fields"`
	// Categories lists the values of categorical features, by column name or
	// pattern. By default a column of a few words has those of the sample.
	Categories map[string][]string `yaml:"categories"`
	// Ranges lists the expected minimum and maximum of numeric columns, by column name or pattern.
	Ranges map[string][]float64 `yaml:"ranges"`
	// MissingValues lists codes such as -999 or UNK, by column name or pattern.
	MissingValues MissingValues `yaml:"missing_values"`
	// DecimalSeparator is "." or ",", for all files. By default a number must have only one plausible reading.
	DecimalSeparator string `yaml:"decimal_separator"`
	// StatedColumns are the study file's terms.columns.
	StatedColumns ColumnDefinitions `yaml:"-"`
	// SegmentNames has the segment of each of its columns. By default they are one field of that name.
	SegmentNames map[string]string `yaml:"-"`
	// HasSmallInitialWeights becomes that of the Spec.
	HasSmallInitialWeights bool `yaml:"-"`
	// HidesSampleRows keeps the values of single rows of SampleData out of the Spec, which every device receives.
	HidesSampleRows bool `yaml:"-"`
	// AmendedSpec is that of the study to amend, or nil. Its devices have received it, whatever it discloses.
	AmendedSpec *Spec `yaml:"-"`
}

// MissingValues maps column names or patterns to the codes of a missing value.
type MissingValues map[string][]string

// UnmarshalYAML also accepts a list, which applies to every column.
func (m *MissingValues) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.MappingNode {
		return node.Decode((*map[string][]string)(m))
	}
	var codes []string
	err := node.Decode(&codes)
	*m = MissingValues{"*": codes}
	return err
}

// BuildInitialModel returns the initial model file. A relative SampleData is resolved against directory.
func (d Definition) BuildInitialModel(directory string) ([]byte, error) {
	spec, err := d.BuildSpec(directory)
	if err != nil {
		return nil, err
	}
	if d.Exported == nil {
		return spec.BuildModel(d.Seed)
	}
	parameters, err := spec.mustCompile().Program.ReadParameters(d.Exported)
	if err != nil {
		return nil, err
	}
	return spec.EncodeModel(parameters, nil)
}

// BuildSpec returns the Spec that BuildInitialModel stores in the model.
func (d Definition) BuildSpec(directory string) (_ *Spec, err error) {
	spec := &Spec{Version: tableSpecVersion, BatchSize: cmp.Or(d.BatchSize, 8), EpochCount: cmp.Or(d.EpochCount, 1), Preset: d.Preset, DecimalSeparator: d.DecimalSeparator}
	spec.HoldoutShare, spec.HasSmallInitialWeights = d.HoldoutShare, d.HasSmallInitialWeights
	if err = cells.ValidateDecimalSeparator(d.DecimalSeparator); err != nil {
		return nil, err
	}
	switch {
	case d.hasGraph() && (d.Architecture != "" || d.HiddenSize != 0 || d.Layers != nil && d.Exported != nil):
		return nil, errors.New("only one of architecture, layers and file can describe the model")
	case d.hasGraph():
	case d.Inputs != nil || d.RawInputs != nil:
		return nil, errors.New("inputs and raw_inputs need layers, or a file with a graph")
	case d.Architecture == "mlp":
		spec.HiddenSize = cmp.Or(d.HiddenSize, 128)
	case d.Architecture == "linear" || d.Architecture == "logistic":
		if d.HiddenSize != 0 {
			return nil, fmt.Errorf("hidden_size is %d, but the architecture %s has no hidden layer", d.HiddenSize, d.Architecture)
		}
	default:
		return nil, fmt.Errorf("architecture is %q, expected mlp, linear or logistic", d.Architecture)
	}
	if err = d.describeData(spec, directory); err != nil {
		return nil, err
	}
	if d.Preset == "" {
		err = d.arrangeFeatures(spec)
	}
	if err == nil && d.hasGraph() {
		spec.Graph, err = d.buildGraph(spec)
	}
	if err != nil {
		return nil, err
	}
	if d.hasGraph() || d.Survival != nil {
		spec.Version = graphSpecVersion
	}
	// The gradient of the squared error is unbounded, so regression takes smaller steps.
	if len(spec.Classes) == 0 {
		spec.LearningRate = cmp.Or(d.LearningRate, 0.01)
	} else {
		spec.LearningRate = cmp.Or(d.LearningRate, 0.1)
	}
	return spec, spec.validateSpec()
}

func (d Definition) describeData(spec *Spec, directory string) error {
	switch {
	case d.Preset != "" && (d.SampleData != "" || d.Label != "" || d.Task != "" || d.Fields != nil || d.Columns != nil || d.Classes != nil ||
		d.Categories != nil || d.Ranges != nil || d.MissingValues != nil || d.Inputs != nil || d.RawInputs != nil || d.Survival != nil):
		return errors.New("a preset defines the columns: remove sample_data, columns, label, task, classes, fields, categories, ranges, missing_values, inputs, raw_inputs and survival")
	case d.Preset != "":
		describeBeats(spec)
		return nil
	case d.SampleData == "" && d.Ranges == nil && d.Categories == nil || d.Label == "":
		return fmt.Errorf("model needs sample_data and label, or ranges and label, or preset: %s", PresetBeats)
	case d.Task != "" && d.Task != taskClassification && d.Task != taskRegression:
		return fmt.Errorf("task is %q, expected %s or %s", d.Task, taskClassification, taskRegression)
	case d.Architecture == "logistic" && d.Task == taskRegression:
		return errors.New("the architecture logistic classifies: use linear for regression")
	case d.Classes != nil && d.Task == taskRegression:
		return errors.New("regression has no classes: remove classes or task")
	case d.Architecture == "logistic" || d.Classes != nil || d.Survival != nil:
		d.Task = taskClassification
	}
	if d.SampleData == "" {
		return d.describeWithoutSample(spec)
	}
	return d.readSample(directory, func(file *csvfile.File) error { return d.describeSample(spec, file) })
}

func (d Definition) readSample(directory string, handle func(*csvfile.File) error) error {
	path := d.SampleData
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	file, err := csvfile.ReadFile(path)
	if err == nil {
		err = handle(file)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// resolveThreshold replaces a Label that is a comparison with its column.
func (d *Definition) resolveThreshold(spec *Spec) error {
	if !strings.ContainsAny(d.Label, "<=>") {
		return nil
	}
	threshold, err := protocol.ParseCriterion(cells.CleanText(d.Label))
	if err != nil {
		return fmt.Errorf("label: %w", err)
	}
	if d.Classes != nil || d.Task == taskRegression {
		return fmt.Errorf("label %q has the classes false and true: remove classes and task", d.Label)
	}
	spec.LabelThreshold, d.Label, d.Task, d.Classes = &threshold, threshold.Column, taskClassification, booleanCategories
	return nil
}
