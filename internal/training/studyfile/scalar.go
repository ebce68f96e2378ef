package studyfile

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// wholeNumber is a decimal integer. The decoder's own integers would truncate
// a compensation of 1.50, and read 010 as octal.
type wholeNumber uint32

func (n *wholeNumber) UnmarshalYAML(node *yaml.Node) error {
	value, err := strconv.ParseUint(strings.ReplaceAll(node.Value, "_", ""), 10, 32)
	if err != nil {
		return fmt.Errorf("line %d: value is %q, expected a whole number from 0 to %d", node.Line, node.Value, uint32(math.MaxUint32))
	}
	*n = wholeNumber(value)
	return nil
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
