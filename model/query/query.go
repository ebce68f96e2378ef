// Package query defines federated statistics and evaluation: what a researcher asks, the
// vector with which a device answers, and the estimates that the sum of those vectors gives.
//
// The servers add the vectors of any kind of query. docs/reference/device-protocol.md specifies the vectors.
package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"strings"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// The kinds of query.
const (
	KindStatistics = "statistics/1"
	KindEvaluation = "evaluation/1"
	// KindExactStatistics adds exact moments for the columns with a wide range.
	KindExactStatistics = "statistics/2"
	// KindDetailedEvaluation adds the counts of clamped values, and a histogram of the predicted probabilities.
	KindDetailedEvaluation = "evaluation/2"
	// KindRanking, KindSubgroups, KindRegression and KindSurvival are those of the types with these names.
	KindRanking    = "evaluation/3"
	KindSubgroups  = "evaluation/4"
	KindRegression = "coefficients/2"
	KindSurvival   = "survival/1"
	// kindRegressionVersion1 has other vectors than KindRegression. Its results are readable, but no device answers it.
	kindRegressionVersion1 = "coefficients/1"
)

// FormatKind returns a kind without its version.
func FormatKind(kind string) string {
	name, _, _ := strings.Cut(kind, "/")
	return name
}

// Definition is a RecordDefinition or a ScoreDefinition.
type Definition interface {
	// GetKind returns one of the kinds of query.
	GetKind() string
	// CountValues returns the length of a device's vector.
	CountValues() int

	getRecordLimit() RecordLimit
	validateFields() error
	computeScale() float64
	// fillReport takes the sums that follow the record count.
	fillReport(report *Report, recordCount noisySum, sums []noisySum)
	// predictValues returns the mean vector of a device with one record.
	predictValues(assumptions Assumptions) ([]float64, error)
}

// RecordDefinition is a *Statistics, a *Regression or a *Survival. A device answers it from its records, without the model.
type RecordDefinition interface {
	Definition
	// ListColumnNames returns the columns that ComputeValues reads.
	ListColumnNames() []string
	// ComputeValues returns a device's vector. cellsByColumn has one cell per record for each of ListColumnNames.
	ComputeValues(cellsByColumn map[string][]string) ([]float64, error)
}

// ScoreDefinition is an *Evaluation, a *Ranking or a *Subgroups. A device answers it from the model's scores on its held-out records.
type ScoreDefinition interface {
	Definition
	// ComputeValues returns a device's vector.
	ComputeValues(scores Scores) ([]float64, error)
}

// CheckSignedColumns returns an error unless terms list every column that definition, which may be nil, names.
func CheckSignedColumns(definition Definition, terms *protocol.Terms) error {
	named, namesColumns := definition.(interface{ ListColumnNames() []string })
	if !namesColumns {
		return nil
	}
	isSigned := make(map[string]bool)
	for _, field := range terms.Fields {
		for _, name := range field.Columns {
			isSigned[name] = true
		}
	}
	for _, name := range named.ListColumnNames() {
		if !isSigned[name] {
			return fmt.Errorf("query names the column %q, which the terms do not list", name)
		}
	}
	return nil
}

// NeedsPredictions reports whether the Scores for definition must have Predictions.
func NeedsPredictions(definition Definition) bool {
	switch d := definition.(type) {
	case *Subgroups:
		return NeedsPredictions(d.getGroupDefinition(0))
	case *Evaluation:
		return d.countBins() > 0
	}
	_, isRanking := definition.(*Ranking)
	return isRanking
}

// EncodeDefinition returns the query that Client.RequestQuery takes.
func EncodeDefinition(definition Definition) (*fedfencev1.Query, error) {
	if err := definition.validateFields(); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(definition)
	if err != nil {
		return nil, err
	}
	query := &fedfencev1.Query{Kind: definition.GetKind(), Definition: encoded, ValueCount: uint32(definition.CountValues())}
	return query, tensor.ValidateQuery(query)
}

// ParseDefinition refuses an unknown kind or key, so that a device never answers a query that it understands only in part.
func ParseDefinition(kind string, encoded []byte, valueCount int) (Definition, error) {
	var definition Definition
	switch kind {
	case KindStatistics, KindExactStatistics:
		definition = &Statistics{OmitsExactMoments: kind == KindStatistics}
	case KindEvaluation, KindDetailedEvaluation:
		definition = &Evaluation{IsDetailed: kind == KindDetailedEvaluation}
	case KindRanking:
		definition = new(Ranking)
	case KindSubgroups:
		definition = new(Subgroups)
	case KindRegression:
		definition = new(Regression)
	case KindSurvival:
		definition = new(Survival)
	default:
		return nil, fmt.Errorf("query has the kind %q, which this release does not know", kind)
	}
	return decodeDefinition(definition, encoded, valueCount)
}

// decodeDefinition fills and returns definition.
func decodeDefinition(definition Definition, encoded []byte, valueCount int) (Definition, error) {
	decoder := json.NewDecoder(bytes.NewReader(encoded))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(definition); err != nil {
		return nil, fmt.Errorf("query definition: %w", err)
	}
	if grouped, isGrouped := definition.(*Subgroups); isGrouped && grouped.Evaluation != nil {
		grouped.Evaluation.IsDetailed = true
	}
	if statistics, isStatistics := definition.(*Statistics); isStatistics {
		statistics.decodeDeclaredRanges()
	}
	if err := definition.validateFields(); err != nil {
		return nil, fmt.Errorf("query definition: %w", err)
	}
	if count := definition.CountValues(); count != valueCount {
		return nil, fmt.Errorf("query definition has %d values, expected %d", count, valueCount)
	}
	return definition, nil
}

// RecordLimit bounds the influence of one device, as a private study requires.
type RecordLimit struct {
	// MaxRecordCount is the most that a device's records count together. If it is positive, values are
	// clamped to their ranges, and the vector is scaled to an L2 norm of at most 1. 0 means no limit.
	MaxRecordCount uint32 `json:"max_records"`
}

func (l RecordLimit) getRecordLimit() RecordLimit { return l }

func (l RecordLimit) isBounded() bool { return l.MaxRecordCount > 0 }

// computeDesignEffect returns the factor of a sampling variance. The sums do not show how a device's
// records are correlated, so it is that of MaxRecordCount equal ones.
func (l RecordLimit) computeDesignEffect() float64 { return float64(max(l.MaxRecordCount, 1)) }

// computeVectorScale returns the factor of all values, given the largest squared norm of one record's values.
func (l RecordLimit) computeVectorScale(maxSquaredNorm int) float64 {
	if !l.isBounded() {
		return 1
	}
	return 1 / (float64(l.MaxRecordCount) * math.Sqrt(float64(maxSquaredNorm)))
}

// computeRecordWeight returns what each of a device's records counts.
func (l RecordLimit) computeRecordWeight(recordCount int) float64 {
	if !l.isBounded() {
		return 1
	}
	return min(1, float64(l.MaxRecordCount)/float64(recordCount))
}

// Range is the expected interval of a number. The researcher chooses it without data.
type Range struct {
	Min float64 `json:"min,omitzero"`
	Max float64 `json:"max,omitzero"`
}

// Validate returns an error unless the range has a positive, finite width.
func (r Range) Validate() error {
	if !(r.getRadius() > 0) || max(-r.Min, r.Max) > math.MaxFloat32 {
		return fmt.Errorf("range is %v to %v, expected a minimum below the maximum, both within the range of float32", r.Min, r.Max)
	}
	return nil
}

func (r Range) getRadius() float64 { return (r.Max - r.Min) / 2 }

// normalizeValue maps the range to [-1, 1].
func (r Range) normalizeValue(value float64, limit RecordLimit) float64 {
	if limit.isBounded() {
		value = r.clampValue(value)
	}
	return (value-r.Min)/r.getRadius() - 1
}

func (r Range) clampValue(value float64) float64 { return max(r.Min, min(value, r.Max)) }

func scaleValues(values []float64, factor float64) []float64 {
	for i := range values {
		values[i] *= factor
	}
	return values
}
