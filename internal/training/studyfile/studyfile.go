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
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxFileBytes     = 1 << 20
	defaultMaxWeight = 1
)

type definition struct {
	Name     string          `yaml:"name"`
	Title    string          `yaml:"title"`
	Paused   *bool           `yaml:"paused"`
	Terms    termsDefinition `yaml:"terms"`
	Schedule struct {
		RoundDuration duration    `yaml:"round_duration"`
		VersionLimit  wholeNumber `yaml:"version_limit"`
	} `yaml:"schedule"`
	CohortSize          wholeNumber  `yaml:"cohort_size"`
	MinContributorCount wholeNumber  `yaml:"min_contributors"`
	ClipNorm            *float64     `yaml:"clip_norm"`
	MaxWeight           wholeNumber  `yaml:"max_weight"`
	MaxWeightShare      float64      `yaml:"max_weight_share"`
	ReportsClipping     bool         `yaml:"reports_clipping"`
	TargetClippedShare  float64      `yaml:"target_clipped_share"`
	DeviceLearningRate  float64      `yaml:"device_learning_rate"`
	CompensationBudget  budgetAmount `yaml:"compensation_budget"`
	Optimizer           optimizer    `yaml:",inline"`
	Model               struct {
		File             string `yaml:"file"`
		train.Definition `yaml:",inline"`
	} `yaml:"model"`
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
	d := definition{MinContributorCount: protocol.DefaultMinContributorCount, MaxWeight: defaultMaxWeight, ReportsClipping: true}
	if err = d.decodeYAML(data); err == nil {
		err = d.validateParameters()
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &File{path, d}, nil
}

// GetStudyName returns the value of the key name.
func (f *File) GetStudyName() string { return f.definition.Name }

// BuildCreateRequest returns the request that creates the study, with all defaults filled in.
func (f *File) BuildCreateRequest() (*fedfencev1.CreateStudyRequest, error) {
	request, err := f.buildRequest(nil, nil)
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

// goTypeRewrites replace the Go types in the decoder's messages.
var goTypeRewrites = []struct {
	pattern     *regexp.Regexp
	replacement string
}{
	{regexp.MustCompile(`field (.*) not found in type .*`), `unknown key "$1"`},
	{regexp.MustCompile(`cannot unmarshal .* into (struct|map|studyfile\.).*`), "expected keys with values"},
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
	return nil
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
	switch {
	case d.MinContributorCount == 0 || d.MinContributorCount > d.CohortSize:
		return fmt.Errorf("min_contributors is %d (the default is %d), expected 1 to cohort_size, which is %d",
			d.MinContributorCount, protocol.DefaultMinContributorCount, d.CohortSize)
	case !(d.getClipNorm() > 0) || math.IsInf(d.getClipNorm(), 0):
		return fmt.Errorf("clip_norm is %v, expected a positive finite number", d.getClipNorm())
	case d.MaxWeight == 0 || d.MaxWeight > math.MaxUint16:
		return fmt.Errorf("max_weight is %d, expected 1 to %d", d.MaxWeight, math.MaxUint16)
	}
	return nil
}

func (d *definition) getClipNorm() float64 {
	return *cmp.Or(d.ClipNorm, new(float64(train.PrivateClipNorm)))
}

// getVersionLimit defaults to a limit under which training cannot spend the contribution that evaluating a holdout needs.
func (d *definition) getVersionLimit(terms *fedfencev1.Terms, spec *train.Spec) uint64 {
	privacy := consent.GetPrivacy(terms)
	if d.Schedule.VersionLimit != 0 || !privacy.IsPrivate() || spec == nil || spec.HoldoutShare == 0 {
		return uint64(d.Schedule.VersionLimit)
	}
	return privacy.Budget/privacy.Charge - 1
}

// buildRequest takes the initial model and the optimizer of an amended study as defaults. Both are nil for a new study.
func (f *File) buildRequest(studyModel []byte, studyAdam *fedfencev1.FedAdam) (*fedfencev1.CreateStudyRequest, error) {
	d := &f.definition
	model, err := d.buildModel(filepath.Dir(f.path), studyModel)
	if err != nil {
		return nil, fmt.Errorf("model: %w", err)
	}
	_, spec, err := parseModel(model)
	if err != nil {
		return nil, fmt.Errorf("model.file: %w", err)
	}
	terms, err := d.Terms.buildTerms(d.Title, uint32(d.MinContributorCount), spec)
	if err != nil {
		return nil, fmt.Errorf("terms: %w", err)
	}
	var privateAdam *fedfencev1.FedAdam
	if charge := terms.GetPrivacy().GetCharge(); charge > 0 && spec != nil {
		privateAdam = cmp.Or(proto.CloneOf(studyAdam), spec.NewPrivateFedAdam(d.getClipNorm(), charge, uint32(d.CohortSize)))
	} else if d.ClipNorm == nil {
		return nil, errors.New("clip_norm is missing: only a private study of a built-in model has a default")
	}
	fedAdam, err := d.Optimizer.buildFedAdam(privateAdam)
	if err != nil {
		return nil, err
	}
	return &fedfencev1.CreateStudyRequest{
		Name: d.Name, Paused: d.Paused != nil && *d.Paused, InitialModel: model, Terms: terms,
		Config: &fedfencev1.RoundConfig{
			DurationMs: uint32(time.Duration(d.Schedule.RoundDuration).Milliseconds()), VersionLimit: d.getVersionLimit(terms, spec),
			CohortSize: uint32(d.CohortSize), MinContributorCount: uint32(d.MinContributorCount),
			ClipNorm: d.getClipNorm(), MaxWeight: uint32(d.MaxWeight), FedAdam: fedAdam,
			DeviceLearningRate: d.DeviceLearningRate, CompensationBudget: uint64(d.CompensationBudget),
			MaxWeightShare: d.MaxWeightShare, TargetClippedShare: d.TargetClippedShare, ReportsClipping: d.ReportsClipping && terms.GetPrivacy() != nil,
		},
	}, nil
}

func (d *definition) buildModel(directory string, defaultModel []byte) ([]byte, error) {
	switch path, isBuiltIn := d.Model.File, !reflect.ValueOf(d.Model.Definition).IsZero(); {
	case path == "" && !isBuiltIn:
		return defaultModel, checkRequiredKeys(map[string]bool{"file or architecture": defaultModel == nil})
	case path == "":
		builtIn := d.Model.Definition
		if !d.Terms.Privacy.isNone {
			builtIn = builtIn.AddPrivateDefaults(d.getClipNorm())
		}
		model, _, err := builtIn.BuildInitialModel(directory)
		return model, err
	case isBuiltIn:
		return nil, errors.New("file excludes the keys of a built-in architecture")
	case filepath.IsAbs(path):
		return readLimitedFile(path, tensor.MaxModelSize)
	default:
		return readLimitedFile(filepath.Join(directory, path), tensor.MaxModelSize)
	}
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
	if errors.Is(err, train.ErrNoSpec) {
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
