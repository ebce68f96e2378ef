package tensor

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

const (
	// QueryResultKey is the metadata key of the QueryResult in the version that a query publishes.
	QueryResultKey = "fedfence.query_result"
	// PersistentResultKey holds the QueryResult of the latest persistent query, in all later versions too.
	PersistentResultKey = "fedfence.persistent_result"
	// PersistentQueryKey is in the model that devices receive in the round of a persistent query, and in no version.
	PersistentQueryKey = "fedfence.persistent_query"

	maxQueryValueCount     = 1 << 15
	maxQueryDefinitionSize = 128 << 10
)

var queryKindPattern = regexp.MustCompile(`^[a-z_]{1,32}/[0-9]{1,4}$`)

// ValidateQuery checks all that the servers know of a query.
func ValidateQuery(query *fedfencev1.Query) error {
	switch size := len(query.GetDefinition()); {
	case !queryKindPattern.MatchString(query.GetKind()):
		return fmt.Errorf("query has the kind %.40q, expected a name and a version such as statistics/1", query.GetKind())
	case query.GetValueCount() == 0 || query.GetValueCount() > maxQueryValueCount:
		return fmt.Errorf("query has %d values, expected 1 to %d", query.GetValueCount(), maxQueryValueCount)
	case size > maxQueryDefinitionSize:
		return fmt.Errorf("query definition has %d bytes, above the limit of %d", size, maxQueryDefinitionSize)
	case !json.Valid(query.GetDefinition()):
		return errors.New("query definition is not valid JSON")
	}
	return nil
}

// NewQueryFormat returns the format of a query's round. With a charge, the values are encoded as
// weights under a clip norm of 1, and so have the sensitivity of any update. Otherwise they are encoded as statistics.
func NewQueryFormat(valueCount int, charge uint64) UpdateFormat {
	if charge == 0 {
		return UpdateFormat{StatisticCount: valueCount, ClipNorm: 1, MaxWeight: 1, IsQuery: true}
	}
	return UpdateFormat{ParameterCount: valueCount, ClipNorm: 1, MaxWeight: 1, Charge: charge, IsQuery: true}
}

// EncodeQueryValues returns the payload with which a device answers a query. Its scale exponent is 0.
func EncodeQueryValues(values []float64, isPrivate bool) (payload []byte, err error) {
	return Rounder{}.EncodeQueryValues(values, isPrivate)
}

// EncodeQueryValues is the function of that name with r's random numbers.
func (r Rounder) EncodeQueryValues(values []float64, isPrivate bool) (payload []byte, err error) {
	if isPrivate {
		narrowed := make([]float32, len(values))
		for i, value := range values {
			narrowed[i] = float32(value)
		}
		payload, _, err = r.quantizeValues(narrowed, 1, 0)
		return payload, err
	}
	for _, value := range values {
		if payload, err = appendDigits(payload, value); err != nil {
			return nil, err
		}
	}
	return payload, nil
}

// QueryResult is the sum of the contributors' vectors. Model metadata holds it as JSON.
type QueryResult struct {
	Kind             string          `json:"kind"`
	Definition       json.RawMessage `json:"definition"`
	ContributorCount uint64          `json:"contributor_count"`
	// NoiseDeviation is the standard deviation of the independent noise in each of Sums.
	NoiseDeviation float64           `json:"noise_deviation"`
	Sums           []FixedWidthFloat `json:"sums"`
}

// FixedWidthFloat has a JSON encoding of constant length. Whether a version exceeds MaxModelSize
// must not depend on its values, because the aborted round would reveal them at no charge.
type FixedWidthFloat float64

// MarshalJSON implements json.Marshaler. A further digit takes the place of an absent sign.
func (f FixedWidthFloat) MarshalJSON() ([]byte, error) {
	if f < 0 {
		return fmt.Appendf(nil, "%.16e", float64(f)), nil
	}
	return fmt.Appendf(nil, "%.17e", float64(f)), nil
}

// ParseQueryResult parses the value of QueryResultKey or PersistentResultKey.
func ParseQueryResult(encoded string) (result QueryResult, err error) {
	if err := json.Unmarshal([]byte(encoded), &result); err != nil {
		return result, fmt.Errorf("query result in the model's metadata: %w", err)
	}
	return result, nil
}

// addQueryResult returns the version that a query publishes: the tensors of parent, with sum in the metadata.
// In a private round, sum must include the noise.
func addQueryResult(parent []byte, query *fedfencev1.Query, sum Sum, contributorCount, charge uint64) ([]byte, error) {
	result := QueryResult{Kind: query.GetKind(), Definition: query.GetDefinition(), ContributorCount: contributorCount}
	result.Sums = make([]FixedWidthFloat, query.GetValueCount())
	for i := range result.Sums {
		if charge > 0 {
			result.Sums[i] = FixedWidthFloat(sum[i]) / MaxQuantized
		} else {
			result.Sums[i] = FixedWidthFloat(combineDigits(sum[digitCount*i:]))
		}
	}
	if charge > 0 {
		result.NoiseDeviation = float64(privacy.ComputeSigma(charge)) / MaxQuantized
	}
	encoded, err := json.Marshal(result)
	if err != nil {
		return nil, err
	}
	changes := map[string]string{QueryResultKey: string(encoded)}
	if query.GetPersistent() {
		changes[PersistentResultKey] = string(encoded)
	}
	return UpdateMetadata(parent, changes)
}

// CheckResultSize returns an error if a version cannot hold both the model in parent and the result of a valid query.
func CheckResultSize(parent []byte, query *fedfencev1.Query, charge uint64) error {
	_, err := addQueryResult(parent, query, NewQueryFormat(int(query.GetValueCount()), charge).NewSum(), math.MaxUint32, charge)
	return err
}

// MarkPersistentQuery adds PersistentQueryKey to an assigned model, so that devices leave out their held-out records.
func MarkPersistentQuery(file []byte) ([]byte, error) {
	return UpdateMetadata(file, map[string]string{PersistentQueryKey: "true"})
}

// RemoveQueryResult returns a version's file without QueryResultKey, which neither devices nor later versions receive.
// It returns any other file as it is.
func RemoveQueryResult(file []byte) []byte {
	if updated, err := UpdateMetadata(file, map[string]string{QueryResultKey: ""}); err == nil {
		return updated
	}
	return file
}
