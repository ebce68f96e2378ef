package cells_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func readVectors[Section any](t *testing.T, name string) (section Section) {
	data, err := os.ReadFile("testdata/vectors.json")
	require.NoError(t, err)
	var sections map[string]json.RawMessage
	require.NoError(t, json.Unmarshal(data, &sections))
	require.NoError(t, json.Unmarshal(sections[name], &section))
	require.NotEmpty(t, section)
	return section
}

func TestMissingVectors(t *testing.T) {
	for cell, expected := range readVectors[map[string]bool](t, "missing") {
		require.Equal(t, expected, cells.IsMissing(cell), cell)
	}
}

func TestNumberVectors(t *testing.T) {
	for _, vector := range readVectors[[]struct {
		Cell      string
		WithPoint *float64 `json:"with_point"`
		WithComma *float64 `json:"with_comma"`
	}](t, "numbers") {
		for separator, expected := range map[string]*float64{cells.DecimalPoint: vector.WithPoint, cells.DecimalComma: vector.WithComma} {
			var actual *float64
			if value, isNumber := cells.ParseNumber(vector.Cell, separator); isNumber {
				actual = &value
			}
			require.Equal(t, expected, actual, "%q with the separator %q", vector.Cell, separator)
		}
	}
}

func TestCategoryVectors(t *testing.T) {
	for _, vector := range readVectors[[]struct {
		Values  []string
		Indexes map[string]int
	}](t, "categories") {
		for cell, expected := range vector.Indexes {
			require.Equal(t, expected, cells.FindValue(vector.Values, cell), cell)
		}
	}
}

// The vectors freeze the meaning of criteria in terms of format 1.
func TestComparisonVectors(t *testing.T) {
	for _, vector := range readVectors[[]struct {
		Operator, Value, Separator string
		Matching, Other            []string
	}](t, "comparisons") {
		for index, cell := range append(vector.Matching, vector.Other...) {
			require.Equal(t, index < len(vector.Matching), protocol.Criterion{Operator: vector.Operator, Value: vector.Value}.MatchesLocalCell(cell, vector.Separator),
				"%q %s %s", cell, vector.Operator, vector.Value)
		}
	}
}

func TestSpellingVectors(t *testing.T) {
	for _, vector := range readVectors[[]struct {
		Operator, Value   string
		Refused, Excluded []string
	}](t, "spellings") {
		matcher := protocol.NewMatcher([]protocol.Criterion{{Operator: vector.Operator, Value: vector.Value}}, cells.DecimalPoint)
		for index, cell := range append(vector.Refused, vector.Excluded...) {
			isMatch, err := matcher.MatchesRecord(func(int) (string, error) { return cell, nil })
			require.False(t, isMatch, cell)
			require.Equal(t, index < len(vector.Refused), err != nil, "%q %s %s: %v", cell, vector.Operator, vector.Value, err)
		}
	}
}
