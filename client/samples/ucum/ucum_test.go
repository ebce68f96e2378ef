package ucum

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestUnitsAreConverted(t *testing.T) {
	for _, c := range []struct {
		value     float64
		from, to  string
		molarMass float64
		expected  float64
	}{
		{98.6, "[degF]", "Cel", 0, 37}, {37, "degC", "degF", 0, 98.6}, {300, "K", "Cel", 0, 26.85}, {100, "lb", "kg", 0, 45.359237}, {70, "[in_i]", "cm", 0, 177.8},
		{1, "Hz", "{beats}/min", 0, 60}, {72, "bpm", "count/min", 0, 72}, {5, "count", "{steps}", 0, 5}, {5, "1", "{steps}", 0, 5}, {250, "µV", "mV", 0, 0.25}, {90, "min", "h", 0, 1.5},
		{10, "st", "lb", 0, 140}, {120, "mmHg", "kPa", 0, 15.99864}, {418.4, "kJ", "kcal", 0, 100}, {3, "Cal", "kcal", 0, 3}, {250, "10*3/uL", "10*9/L", 0, 250}, {1, "g/dL", "g/L", 0, 10},
		{40, "mL/kg/min", "L/(min.kg)", 0, 0.04}, {25, "kg/m2", "g.cm-2", 0, 2.5}, {5, "mmol/L", "mg/dL", 180, 90}, {90, "mg/dL", "mmol/l", 180, 5}, {7, "[unknown]", "[unknown]", 0, 7},
	} {
		conversion, err := NewConversion(c.from, c.to, c.molarMass)
		require.NoError(t, err)
		require.Equal(t, c.expected, conversion.ConvertValue(c.value), "%s to %s", c.from, c.to) //nolint:testifylint // The rounding makes it exact.
	}
}

func TestIncommensurableUnitsAreRefused(t *testing.T) {
	for _, pair := range [][2]string{{"kg", "cm"}, {"mmol/L", "mg/dL"}, {"mmol/mol", "%"}, {"1", "%"}, {"", "1"}, {"C", "Cel"}, {"Cel/h", "K/h"}, {"furlong", "m"}, {"/0", "1"}, {"(m", "m"}} {
		_, err := NewConversion(pair[0], pair[1], 0)
		require.ErrorContains(t, err, "cannot be converted", pair)
	}
	rapid.Check(t, func(t *rapid.T) {
		if conversion, err := NewConversion(rapid.StringMatching(`([()./{}*+-]|m|g|10|2|min|\[in_i\])*`).Draw(t, "unit"), "m", 0); err == nil {
			require.Positive(t, conversion.ConvertValue(1))
		}
	})
}
