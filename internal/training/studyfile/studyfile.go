// Package studyfile reads the YAML file in which a researcher defines a study.
package studyfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/graph"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const maxFileBytes = 1 << 20

type definition struct {
	Name     string          `yaml:"name"`
	Title    string          `yaml:"title"`
	Paused   *bool           `yaml:"paused"`
	Terms    termsDefinition `yaml:"terms"`
	Schedule struct {
		RoundDuration duration     `yaml:"round_duration"`
		VersionLimit  *wholeNumber `yaml:"version_limit"`
	} `yaml:"schedule"`
	CohortSize          wholeNumber  `yaml:"cohort_size"`
	MinContributorCount *wholeNumber `yaml:"min_contributors"`
	ClipNorm            *float64     `yaml:"clip_norm"`
	MaxWeight           *wholeNumber `yaml:"max_weight"`
	MaxWeightShare      float64      `yaml:"max_weight_share"`
	ReportsClipping     bool         `yaml:"reports_clipping"`
	TargetClippedShare  float64      `yaml:"target_clipped_share"`
	DeviceLearningRate  float64      `yaml:"device_learning_rate"`
	CompensationBudget  budgetAmount `yaml:"compensation_budget"`
	Optimizer           optimizer    `yaml:",inline"`
	Model               struct {
		File             string `yaml:"file"`
		Standardizes     *bool  `yaml:"standardize"`
		train.Definition `yaml:",inline"`
	} `yaml:"model"`

	// samples is the result of resolveSamples.
	samples protocol.SampleTable
}

// File is a parsed study file. Paths in it are relative to its directory.
type File struct {
	path       string
	definition definition
}

// LoadFile reads the study file at path, but no file that it names.
func LoadFile(path string) (*File, error) {
	data, err := readLimitedFile(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	return parseFile(path, data)
}

func parseFile(path string, data []byte) (_ *File, err error) {
	d := definition{ReportsClipping: true}
	if err = d.decodeYAML(data); err == nil {
		err = cmp.Or(d.validateParameters(), d.resolveSamples())
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &File{path, d}, nil
}

// GetStudyName returns the value of the key name.
func (f *File) GetStudyName() string { return f.definition.Name }

// GetClipNorm returns the value of the key clip_norm, or its default.
func (f *File) GetClipNorm() float64 { return f.definition.getClipNorm() }

// BuildCreateRequest returns the request that creates the study, with all defaults filled in.
func (f *File) BuildCreateRequest() (*fedfencev1.CreateStudyRequest, error) {
	request, err := f.buildRequest(nil)
	if weight := request.GetConfig().GetMaxWeight(); weight > 1 && request.GetTerms().GetPrivacy() != nil {
		err = fmt.Errorf("max_weight is %d, but every update of a private study has weight 1: remove the key, or write 'privacy: none' under terms", weight)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	return request, nil
}

// CheckUtility returns an error if the noise that terms promise would prevent the training of initialModel.
func CheckUtility(terms *fedfencev1.Terms, config *fedfencev1.RoundConfig, initialModel []byte) error {
	model, _, err := parseModel(initialModel)
	if err != nil {
		return err
	}
	amounts := consent.GetPrivacy(terms)
	return privacy.CheckUtility(privacy.Plan{
		Budget: amounts.Budget, Charge: amounts.Charge, ParameterCount: model.CountTrainedValues(), CohortSize: config.GetCohortSize(),
	})
}

// PlanEvaluation describes the evaluation of a full cohort of the study that request creates.
func PlanEvaluation(request *fedfencev1.CreateStudyRequest) (train.EvaluationPlan, error) {
	_, spec, err := parseModel(request.GetInitialModel())
	return train.EvaluationPlan{Spec: spec, DeviceCount: request.GetConfig().GetCohortSize(), Charge: consent.GetPrivacy(request.GetTerms()).Charge}, err
}

// goTypeRewrites replace the Go types in the decoder's messages.
var goTypeRewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
	{regexp.MustCompile(`cannot unmarshal .* into (struct|map|studyfile\.|graph\.|train\.Survival).*`), "expected keys with values"},
	{regexp.MustCompile(`cannot unmarshal .* into \[\].*`), "expected a list, such as [a, b]"},
	{regexp.MustCompile(`cannot unmarshal .* into (float|u?int).*`), "expected a number"},
	{regexp.MustCompile(`cannot unmarshal .* into bool`), "expected true or false"},
	{regexp.MustCompile(`cannot unmarshal .* into string`), "expected text"},
}

func (d *definition) decodeYAML(data []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	decoder.KnownFields(true)
	err := decoder.Decode(d)
	if typeErr, ok := errors.AsType[*yaml.TypeError](err); ok {
		message := strings.Join(typeErr.Errors, "\n")
		for _, rewrite := range goTypeRewrites {
			message = rewrite.pattern.ReplaceAllString(message, rewrite.replacement)
		}
		return errors.New(strings.ReplaceAll(message, "\n", "; "))
	}
	switch {
	case errors.Is(err, io.EOF):
		return errors.New("file is empty")
	case err != nil:
		return err
	case !errors.Is(decoder.Decode(new(yaml.Node)), io.EOF):
		return errors.New("file has more than one YAML document")
	}
	return d.decodeLiterally(data)
}

// selectKeys returns the keys whose value is true, sorted.
func selectKeys(isSelected map[string]bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(isSelected)), func(key string) bool { return !isSelected[key] })
}

func checkRequiredKeys(isMissing map[string]bool) error {
	if missing := selectKeys(isMissing); len(missing) > 0 {
		return fmt.Errorf("required keys are missing, empty or 0: %s", strings.Join(missing, ", "))
	}
	return nil
}

func (d *definition) validateParameters() error {
	if err := checkRequiredKeys(map[string]bool{
		"name": d.Name == "", "title": strings.TrimSpace(d.Title) == "", "terms.purpose": d.Terms.Purpose == "",
		"terms.currency": d.Terms.Currency == "", "terms.description": strings.TrimSpace(d.Terms.Text.Description) == "",
		"schedule.round_duration": d.Schedule.RoundDuration == 0, "cohort_size": d.CohortSize == 0,
	}); err != nil {
		return err
	}
	switch minCount := *cmp.Or(d.MinContributorCount, new(wholeNumber(protocol.DefaultMinContributorCount))); {
	case minCount == 0 || minCount > d.CohortSize:
		return fmt.Errorf("min_contributors is %d (the default is at least %d), expected 1 to cohort_size, which is %d",
			minCount, protocol.DefaultMinContributorCount, d.CohortSize)
	case !(d.getClipNorm() > 0) || math.IsInf(d.getClipNorm(), 0):
		return fmt.Errorf("clip_norm is %v, expected a positive finite number", d.getClipNorm())
	case d.getMaxWeight(1) == 0 || d.getMaxWeight(1) > math.MaxUint16:
		return fmt.Errorf("max_weight is %d, expected 1 to %d", *d.MaxWeight, math.MaxUint16)
	}
	return nil
}

func (d *definition) getMaxWeight(defaultWeight uint32) uint32 {
	return uint32(*cmp.Or(d.MaxWeight, new(wholeNumber(defaultWeight))))
}

func (d *definition) getClipNorm() float64 {
	return *cmp.Or(d.ClipNorm, new(float64(train.PrivateClipNorm)))
}

// buildRequest takes nil for a new study.
func (f *File) buildRequest(amended *amendedStudy) (*fedfencev1.CreateStudyRequest, error) {
	d := &f.definition
	b := &builder{definition: d, amended: amended}
	file, err := d.buildModel(filepath.Dir(f.path), amended)
	if err != nil {
		return nil, fmt.Errorf("model: %w", err)
	}
	if b.model, b.spec, err = parseModel(file); err != nil {
		return nil, fmt.Errorf("model.file: %w", err)
	}
	signed := new(protocol.Terms)
	if amended != nil {
		signed = amended.terms
	}
	if b.privacy, err = d.Terms.Privacy.buildPrivacy(signed.Privacy); err != nil {
		return nil, fmt.Errorf("terms: privacy: %w", err)
	}
	terms, err := b.buildTerms(filepath.Dir(f.path), signed)
	if err != nil {
		return nil, fmt.Errorf("terms: %w", err)
	}
	config := &fedfencev1.RoundConfig{
		DurationMs: uint32(time.Duration(d.Schedule.RoundDuration).Milliseconds()), VersionLimit: b.chooseVersionLimit(),
		CohortSize: uint32(d.CohortSize), MinContributorCount: terms.GetMinContributorCount(), ClipNorm: d.getClipNorm(), MaxWeight: d.getMaxWeight(1),
		DeviceLearningRate: d.DeviceLearningRate, CompensationBudget: uint64(d.CompensationBudget),
		MaxWeightShare: d.MaxWeightShare, TargetClippedShare: d.TargetClippedShare, ReportsClipping: d.ReportsClipping && b.privacy.IsPrivate(),
	}
	config.ReservesQueryCost = b.reservesQueryCost(config, terms)
	request := &fedfencev1.CreateStudyRequest{Name: d.Name, Paused: d.Paused != nil && *d.Paused, InitialModel: file, Terms: terms, Config: config}
	switch {
	case b.privacy.IsPrivate() && b.spec != nil:
		err = b.addTrainingDefaults(request)
	case d.ClipNorm == nil:
		err = errors.New("clip_norm is missing: only a private study of a built-in model has a default")
	case b.privacy.IsPrivate() && amended != nil:
		config.FedAdam, config.DeviceLearningRate = proto.CloneOf(amended.config.GetFedAdam()), cmp.Or(d.DeviceLearningRate, amended.config.GetDeviceLearningRate())
	default:
		err = b.addFedAvgLearningRate(request)
	}
	if err == nil {
		config.FedAdam, err = d.Optimizer.buildFedAdam(config.GetFedAdam())
	}
	if err == nil {
		err = b.addRowWeighting(request)
	}
	// Devices download the declarations in every round. With optimizer state, a saved file has another hash in any case.
	if err == nil && amended == nil && config.GetFedAdam() == nil {
		request.InitialModel, err = train.EmbedDeclarations(terms, request.GetInitialModel())
	}
	return request, err
}

func (d *definition) isBuiltIn() bool { return !reflect.ValueOf(d.Model.Definition).IsZero() }

func (d *definition) buildModel(directory string, amended *amendedStudy) (file []byte, err error) {
	path, builtIn := d.Model.File, d.Model.Definition
	switch {
	case path == "" && !d.isBuiltIn() && amended != nil:
		return amended.initialModel, nil
	case path == "" && !d.isBuiltIn():
		return nil, checkRequiredKeys(map[string]bool{"file, architecture or layers": true})
	case path != "":
		if !filepath.IsAbs(path) {
			path = filepath.Join(directory, path)
		}
		if file, err = readLimitedFile(path, tensor.MaxModelSize); err != nil || !d.isBuiltIn() {
			return file, err
		}
		if builtIn.Exported, err = tensor.ParseModel(file); err != nil || builtIn.Exported.Metadata[graph.MetadataKey] == "" {
			return nil, cmp.Or(err, errors.New("file excludes the keys of a built-in architecture, unless it has a graph"))
		}
	}
	if !d.Terms.Privacy.isNone {
		builtIn = builtIn.AddPrivateDefaults()
	}
	if amended != nil {
		spec := amended.getSpec()
		builtIn.HasSmallInitialWeights, builtIn.AmendedSpec = spec.HasSmallInitialWeights, spec
	}
	return builtIn.BuildInitialModel(directory)
}

// parseModel returns a model as the ledger stores it, without optimizer state. The Spec is nil unless the model has a built-in architecture.
func parseModel(file []byte) (*tensor.Model, *train.Spec, error) {
	prepared, err := tensor.PrepareStudy(file, new(fedfencev1.RoundConfig))
	if err != nil {
		return nil, nil, err
	}
	model, err := tensor.ParseModel(prepared.File)
	if err != nil {
		return nil, nil, err
	}
	spec, err := train.ParseSpec(model)
	if errors.Is(err, train.ErrNoSpec) && model.Metadata[graph.MetadataKey] != "" {
		return nil, nil, errors.New("its graph needs columns: add label with sample_data or ranges, or preset, under model")
	} else if errors.Is(err, train.ErrNoSpec) {
		return model, nil, nil
	}
	return model, spec, err
}

func readLimitedFile(path string, maxBytes int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, maxBytes+1))
	if err == nil && int64(len(data)) > maxBytes {
		return nil, fmt.Errorf("%s is larger than the limit of %d bytes", path, maxBytes)
	}
	return data, err
}
