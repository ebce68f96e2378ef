// Package studyfile reads the YAML file in which a researcher defines a study.
package studyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/tensor"
	"github.com/vuong-health-commons/fedfence/internal/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxFileBytes               = 1 << 20
	defaultMinContributorCount = 20
	defaultMaxWeight           = 1
)

type definition struct {
	Name   string `yaml:"name"`
	Title  string `yaml:"title"`
	Paused bool   `yaml:"paused"`
	Terms  struct {
		Purpose      string      `yaml:"purpose"`
		Fields       []string    `yaml:"fields"`
		Compensation wholeNumber `yaml:"compensation"`
		Currency     string      `yaml:"currency"`
		Description  string      `yaml:"description"`
	} `yaml:"terms"`
	Schedule struct {
		RoundDuration duration    `yaml:"round_duration"`
		VersionLimit  wholeNumber `yaml:"version_limit"`
	} `yaml:"schedule"`
	CohortSize          wholeNumber `yaml:"cohort_size"`
	MinContributorCount wholeNumber `yaml:"min_contributors"`
	ClipNorm            float64     `yaml:"clip_norm"`
	MaxWeight           wholeNumber `yaml:"max_weight"`
	Optimizer           optimizer   `yaml:",inline"`
	Model               struct {
		File             string `yaml:"file"`
		train.Definition `yaml:",inline"`
	} `yaml:"model"`
}

// LoadRequest returns the request that creates the study defined at path, with all
// defaults filled in. Paths in the file are relative to its directory.
func LoadRequest(path string) (*fedfencev1.CreateStudyRequest, error) {
	data, err := readLimitedFile(path, maxFileBytes)
	if err != nil {
		return nil, err
	}
	d := &definition{MinContributorCount: defaultMinContributorCount, MaxWeight: defaultMaxWeight}
	if err := d.decodeYAML(data); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	request, err := d.buildRequest(filepath.Dir(path))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return request, nil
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

func (d *definition) validateParameters() error {
	var missing []string
	for key, isMissing := range map[string]bool{
		"name": d.Name == "", "title": d.Title == "", "terms.purpose": d.Terms.Purpose == "",
		"terms.currency": d.Terms.Currency == "", "terms.description": d.Terms.Description == "",
		"schedule.round_duration": d.Schedule.RoundDuration == 0, "cohort_size": d.CohortSize == 0,
		"clip_norm": d.ClipNorm == 0, "model": reflect.ValueOf(d.Model).IsZero(),
	} {
		if isMissing {
			missing = append(missing, key)
		}
	}
	slices.Sort(missing)
	switch {
	case len(missing) > 0:
		return fmt.Errorf("required keys are missing, empty or 0: %s", strings.Join(missing, ", "))
	case d.MinContributorCount == 0 || d.MinContributorCount > d.CohortSize:
		return fmt.Errorf("min_contributors is %d (the default is %d), expected 1 to cohort_size, which is %d",
			d.MinContributorCount, defaultMinContributorCount, d.CohortSize)
	case !(d.ClipNorm > 0) || math.IsInf(d.ClipNorm, 0):
		return fmt.Errorf("clip_norm is %v, expected a positive finite number", d.ClipNorm)
	case d.MaxWeight == 0 || d.MaxWeight > math.MaxUint16:
		return fmt.Errorf("max_weight is %d, expected 1 to %d", d.MaxWeight, math.MaxUint16)
	}
	return nil
}

func (d *definition) buildRequest(directory string) (*fedfencev1.CreateStudyRequest, error) {
	if err := d.validateParameters(); err != nil {
		return nil, err
	}
	fedAdam, err := d.Optimizer.buildFedAdam()
	if err != nil {
		return nil, err
	}
	model, modelFields, err := d.buildModel(directory)
	if err != nil {
		return nil, fmt.Errorf("model: %w", err)
	}
	scope, err := d.buildScope(modelFields)
	if err != nil {
		return nil, fmt.Errorf("terms: %w", err)
	}
	return &fedfencev1.CreateStudyRequest{
		Name: d.Name, Title: d.Title, Paused: d.Paused, InitialModel: model,
		Terms: &fedfencev1.Terms{Scope: consent.ConvertScopeToProto(scope), Description: strings.TrimSpace(d.Terms.Description)},
		Config: &fedfencev1.RoundConfig{
			DurationMs: uint32(time.Duration(d.Schedule.RoundDuration).Milliseconds()), VersionLimit: uint64(d.Schedule.VersionLimit),
			CohortSize: uint32(d.CohortSize), MinContributorCount: uint32(d.MinContributorCount),
			ClipNorm: d.ClipNorm, MaxWeight: uint32(d.MaxWeight), FedAdam: fedAdam,
		},
	}, nil
}

// buildModel returns the initial model and, for a built-in architecture, the data fields that it reads.
func (d *definition) buildModel(directory string) (model []byte, fields []string, err error) {
	path := d.Model.File
	if path == "" {
		return d.Model.BuildInitialModel(directory)
	}
	if !reflect.ValueOf(d.Model.Definition).IsZero() {
		return nil, nil, errors.New("file excludes the keys of a built-in architecture")
	}
	if !filepath.IsAbs(path) {
		path = filepath.Join(directory, path)
	}
	if model, err = readLimitedFile(path, tensor.MaxModelSize); err != nil {
		return nil, nil, err
	}
	if _, err := tensor.ParseModel(model); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return model, nil, nil
}

func (d *definition) buildScope(modelFields []string) (protocol.Scope, error) {
	scope := protocol.Scope{Purpose: d.Terms.Purpose, Fields: modelFields, Compensation: uint64(d.Terms.Compensation), Currency: d.Terms.Currency}
	if len(d.Terms.Fields) > 0 {
		scope.Fields = slices.Compact(slices.Sorted(slices.Values(d.Terms.Fields)))
	}
	for _, field := range modelFields {
		if !slices.Contains(scope.Fields, field) {
			return scope, fmt.Errorf("fields lack %q, which the model reads", field)
		}
	}
	return scope, scope.Validate()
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
