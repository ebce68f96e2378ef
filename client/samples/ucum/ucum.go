// Package ucum converts between the units of the Unified Code for Units of Measure that health records use.
package ucum

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// Indexes of unit.exponents. UCUM defines a percentage and a mole as plain numbers. Here they are
// dimensions, because the conversion of HbA1c from mmol/mol to % is not a factor.
const (
	length = iota
	mass
	duration
	voltage
	amount
	percentage
	enzymeUnit
	temperature
	dimensionCount
)

// unit is factor times a product of metres, grams, seconds and the other base units, plus offset.
type unit struct {
	factor, offset float64
	exponents      [dimensionCount]int
}

func newUnit(factor float64, exponents [dimensionCount]int) unit {
	return unit{factor: factor, exponents: exponents}
}

func newBaseUnit(factor float64, dimension int) (u unit) {
	u.factor, u.exponents[dimension] = factor, 1
	return u
}

var (
	energy   = [dimensionCount]int{mass: 1, length: 2, duration: -2}
	pressure = [dimensionCount]int{mass: 1, length: -1, duration: -2}
	prefixes = map[string]float64{"": 1, "M": 1e6, "k": 1e3, "h": 1e2, "d": 1e-1, "c": 1e-2, "m": 1e-3, "u": 1e-6, "n": 1e-9, "p": 1e-12, "f": 1e-15}
	// metricAtoms take a prefix.
	metricAtoms = map[string]unit{
		"m": newBaseUnit(1, length), "g": newBaseUnit(1, mass), "s": newBaseUnit(1, duration), "V": newBaseUnit(1, voltage), "mol": newBaseUnit(1, amount),
		"U": newBaseUnit(1, enzymeUnit), "L": newUnit(1e-3, [dimensionCount]int{length: 3}), "l": newUnit(1e-3, [dimensionCount]int{length: 3}),
		"Hz": newUnit(1, [dimensionCount]int{duration: -1}), "J": newUnit(1e3, energy), "cal": newUnit(4184, energy), "Pa": newUnit(1e3, pressure), "m[Hg]": newUnit(133.322e6, pressure),
	}
	otherAtoms = map[string]unit{
		"": {factor: 1}, "10*": {factor: 10}, "10^": {factor: 10}, "%": newBaseUnit(1, percentage), "[Cal]": newUnit(4184e3, energy),
		"min": newBaseUnit(60, duration), "h": newBaseUnit(3600, duration), "d": newBaseUnit(86400, duration), "wk": newBaseUnit(604800, duration), "a": newBaseUnit(31557600, duration),
		"[in_i]": newBaseUnit(0.0254, length), "[ft_i]": newBaseUnit(0.3048, length), "[yd_i]": newBaseUnit(0.9144, length), "[mi_i]": newBaseUnit(1609.344, length),
		"[oz_av]": newBaseUnit(28.349523125, mass), "[lb_av]": newBaseUnit(453.59237, mass), "[stone_av]": newBaseUnit(6350.29318, mass),
	}
	// temperatures cannot be part of a product, because of their offsets.
	temperatures = map[string]unit{
		"K": {1, -273.15, [dimensionCount]int{temperature: 1}}, "Cel": {1, 0, [dimensionCount]int{temperature: 1}}, "[degF]": {5.0 / 9, -32 * 5.0 / 9, [dimensionCount]int{temperature: 1}},
	}
	// aliases are the spellings of HealthKit and of hospitals' systems that have no other meaning in UCUM.
	aliases = map[string]string{
		"count": "", "beat": "", "beats": "", "breaths": "", "steps": "", "minute": "min", "hr": "h", "bpm": "/min", "mmHg": "mm[Hg]", "Cal": "[Cal]",
		"lb": "[lb_av]", "lbs": "[lb_av]", "oz": "[oz_av]", "st": "[stone_av]", "in": "[in_i]", "ft": "[ft_i]", "yd": "[yd_i]", "mi": "[mi_i]",
		"degC": "Cel", "°C": "Cel", "degF": "[degF]", "°F": "[degF]",
	}
	microSigns        = strings.NewReplacer("\u00b5", "u", "\u03bc", "u")
	annotationPattern = regexp.MustCompile(`\{[^{}]*\}`)
	exponentPattern   = regexp.MustCompile(`^(.*?[^0-9+-])([+-]?[0-9]{1,2})?$`)
)

const maxUnitSize = 255

func parseUnit(text string) (unit, bool) {
	if text = microSigns.Replace(strings.TrimSpace(text)); text == "" || len(text) > maxUnitSize {
		return unit{}, false
	}
	if alias, found := aliases[text]; found {
		text = alias
	}
	if u, found := temperatures[text]; found {
		return u, true
	}
	return parseProduct(annotationPattern.ReplaceAllString(text, ""))
}

// parseProduct applies the operators . and / from left to right.
func parseProduct(text string) (unit, bool) {
	depth := 0
	for i := len(text) - 1; i >= 0; i-- {
		switch character := text[i]; {
		case character == ')':
			depth++
		case character == '(':
			depth--
		case depth == 0 && (character == '.' || character == '/'):
			left, isLeftValid := parseProduct(text[:i])
			right, isRightValid := parseProduct(text[i+1:])
			return left.multiplyBy(right, map[byte]int{'.': 1, '/': -1}[character]), isLeftValid && isRightValid
		}
	}
	if strings.HasPrefix(text, "(") && strings.HasSuffix(text, ")") {
		return parseProduct(text[1 : len(text)-1])
	}
	if number, err := strconv.ParseUint(text, 10, 32); err == nil {
		return unit{factor: float64(number)}, number > 0
	}
	exponent := 1
	if match := exponentPattern.FindStringSubmatch(text); match != nil && match[2] != "" {
		exponent, _ = strconv.Atoi(match[2]) // The pattern has checked it.
		text = match[1]
	}
	atom, found := findAtom(text)
	return unit{factor: 1}.multiplyBy(atom, exponent), found
}

func findAtom(text string) (unit, bool) {
	if alias, found := aliases[text]; found {
		text = alias
	}
	for prefixSize := range min(2, len(text)) {
		if atom, found := metricAtoms[text[prefixSize:]]; found && prefixes[text[:prefixSize]] != 0 {
			atom.factor *= prefixes[text[:prefixSize]]
			return atom, true
		}
	}
	atom, found := otherAtoms[text]
	return atom, found
}

func (u unit) multiplyBy(other unit, exponent int) unit {
	u.factor *= math.Pow(other.factor, float64(exponent))
	for i := range u.exponents {
		u.exponents[i] += exponent * other.exponents[i]
	}
	return u
}

// Conversion converts values from one unit to another.
type Conversion struct{ factor, offset float64 }

// NewConversion returns an error unless the units are equal or commensurable. A positive molarMass,
// in g/mol, also makes an amount of substance commensurable with a mass.
func NewConversion(from, to string, molarMass float64) (Conversion, error) {
	if from == to {
		return Conversion{factor: 1}, nil
	}
	source, isSourceKnown := parseUnit(from)
	target, isTargetKnown := parseUnit(to)
	if molarMass > 0 {
		source = source.multiplyBy(newUnit(molarMass, [dimensionCount]int{mass: 1, amount: -1}), source.exponents[amount]-target.exponents[amount])
	}
	factor := source.factor / target.factor
	if !isSourceKnown || !isTargetKnown || source.exponents != target.exponents || !(factor > 0) || math.IsInf(factor, 0) {
		return Conversion{}, fmt.Errorf("the unit %.40q cannot be converted to %.40q", from, to)
	}
	return Conversion{factor, (source.offset - target.offset) / target.factor}, nil
}

// ConvertValue applies RoundValue to a value that it changes, so that 98.6 [degF] equals 37 Cel.
func (c Conversion) ConvertValue(value float64) float64 {
	if c == (Conversion{factor: 1}) {
		return value
	}
	return RoundValue(value*c.factor + c.offset)
}

// RoundValue keeps 12 significant digits, which removes the error of binary arithmetic on decimal numbers.
func RoundValue(value float64) float64 {
	var buffer [32]byte
	rounded, _ := strconv.ParseFloat(string(strconv.AppendFloat(buffer[:0], value, 'e', 11, 64)), 64) // Its own output is valid.
	return rounded
}
