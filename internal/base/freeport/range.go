package freeport

import (
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"
)

// Range is the ports from First to Last, inclusive. Its pointer is a flag value.
type Range struct{ First, Last int }

// DefaultRange starts above 10080, the highest port to which browsers refuse to connect.
var DefaultRange = Range{10_100, 15_999}

func (r *Range) String() string { return fmt.Sprintf("%d-%d", r.First, r.Last) }

// Type implements pflag.Value.
func (*Range) Type() string { return "FIRST-LAST" }

// Set implements pflag.Value.
func (r *Range) Set(text string) error {
	firstText, lastText, _ := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 16)
	last, lastErr := strconv.ParseUint(lastText, 10, 16)
	if firstErr != nil || lastErr != nil || first == 0 || first > last {
		return errors.New("expected FIRST-LAST with 1 <= FIRST <= LAST <= 65535")
	}
	*r = Range{int(first), int(last)}
	return nil
}

// CheckAddress returns an error if the port of a host:port is outside r. The zero Range accepts every address.
func (r *Range) CheckAddress(address string) error {
	_, portText, _ := net.SplitHostPort(address)
	if port, _ := strconv.Atoi(portText); *r != (Range{}) && (port < r.First || port > r.Last) {
		return fmt.Errorf("address %s is outside the port range %s", address, r)
	}
	return nil
}
