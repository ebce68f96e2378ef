package studyfile

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// wholeNumber is a decimal integer. The decoder's own integers would truncate
// a compensation of 1.50, and read 010 as octal.
type wholeNumber uint32

func (n *wholeNumber) UnmarshalYAML(node *yaml.Node) error {
	value, err := parseWholeNumber(node, 0, math.MaxUint32)
	*n = wholeNumber(value)
	return err
}

// budgetAmount is a compensation budget in minor units. It is 0 only if the key is absent.
type budgetAmount uint64

func (a *budgetAmount) UnmarshalYAML(node *yaml.Node) error {
	value, err := parseWholeNumber(node, 1, consent.MaxCompensationBudget)
	*a = budgetAmount(value)
	return err
}

func parseWholeNumber(node *yaml.Node, minimum, maximum uint64) (uint64, error) {
	value, err := strconv.ParseUint(strings.ReplaceAll(node.Value, "_", ""), 10, 64)
	if err != nil || value < minimum || value > maximum {
		return 0, fmt.Errorf("line %d: value is %q, expected a whole number from %d to %d", node.Line, node.Value, minimum, maximum)
	}
	return value, nil
}

// duration has a unit, and fits a 32-bit count of milliseconds.
type duration time.Duration

func (d *duration) UnmarshalYAML(node *yaml.Node) error {
	const maxDuration = 1000 * time.Hour
	value, err := time.ParseDuration(node.Value)
	if err != nil || value < time.Millisecond || value > maxDuration {
		return fmt.Errorf("line %d: value is %q, expected a duration from 1ms to 1000h with a unit, such as 30s or 5m", node.Line, node.Value)
	}
	*d = duration(value)
	return nil
}

// octalPattern matches the integers that have another value in YAML than in decimal.
var octalPattern = regexp.MustCompile(`^[-+]?0[0_]*[1-7]_*[0-7][0-7_]*$`)

// decodeLiterally decodes a valid document again, without the readings of YAML that change a value silently:
// the decoder omits Null from a list or a map, reads 0600 as 384, and truncates 2.9 for an integer.
func (d *definition) decodeLiterally(data []byte) error {
	var document yaml.Node
	if err := yaml.Unmarshal(data, &document); err != nil {
		return err
	}
	markLiteralText(&document)
	if err := document.Decode(d); err != nil {
		return replaceTypeError(err, "a number, without a leading zero")
	}
	replaceFractions(&document)
	return replaceTypeError(document.Decode(new(definition)), "a whole number")
}

func replaceTypeError(err error, expected string) error {
	if typeErr, ok := errors.AsType[*yaml.TypeError](err); ok {
		line, _, _ := strings.Cut(typeErr.Errors[0], ":")
		return fmt.Errorf("%s: expected %s", line, expected)
	}
	return err
}

// replaceFractions replaces each value that has a fractional part by infinity, which every type but an integer accepts.
func replaceFractions(parent *yaml.Node) {
	for i, node := range parent.Content {
		var value float64
		isKey := parent.Kind == yaml.MappingNode && i%2 == 0
		if node.Tag == "!!float" && !isKey && node.Decode(&value) == nil && value != math.Trunc(value) {
			node.Value = ".inf"
		}
		replaceFractions(node)
	}
}

func markLiteralText(parent *yaml.Node) {
	for i, node := range parent.Content {
		isElementOrKey := parent.Kind == yaml.SequenceNode || parent.Kind == yaml.MappingNode && i%2 == 0
		if node.Tag == "!!null" && node.Value != "" && isElementOrKey || node.Tag == "!!int" && octalPattern.MatchString(node.Value) {
			node.Tag = "!!str"
		}
		markLiteralText(node)
	}
}
