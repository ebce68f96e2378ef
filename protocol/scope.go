package protocol

import (
	"fmt"
	"regexp"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

// Limits of a Scope.
const (
	MaxFieldCount = 64
	// MaxCompensation keeps the earnings of millions of updates below 2^53.
	MaxCompensation = 1_000_000_000
)

var currencyPattern = regexp.MustCompile(`^[A-Z]{3}$`)

// Scope is a use of patient data: what a study asks for or a mandate permits.
type Scope struct {
	Purpose string `json:"purpose"`
	// Fields are the names of data fields, sorted and without duplicates.
	Fields []string `json:"fields"`
	// Compensation is per included update, in minor units of Currency.
	Compensation uint64 `json:"compensation"`
	// Currency is an ISO 4217 code.
	Currency string `json:"currency"`
}

// Validate returns an error that names the first invalid value.
func (s Scope) Validate() error {
	if err := validateIdentifier("purpose", s.Purpose); err != nil {
		return err
	}
	if len(s.Fields) == 0 || len(s.Fields) > MaxFieldCount {
		return fmt.Errorf("scope has %d fields, expected 1 to %d", len(s.Fields), MaxFieldCount)
	}
	for i, field := range s.Fields {
		if err := validateIdentifier("field", field); err != nil {
			return err
		}
		if i > 0 && s.Fields[i-1] >= field {
			return fmt.Errorf("fields must be sorted and distinct, but %q follows %q", field, s.Fields[i-1])
		}
	}
	if s.Compensation > MaxCompensation {
		return fmt.Errorf("compensation %d exceeds the limit of %d minor units", s.Compensation, MaxCompensation)
	}
	if !currencyPattern.MatchString(s.Currency) {
		return fmt.Errorf("currency %.16q is not an ISO 4217 code of three capital letters", s.Currency)
	}
	return nil
}

// isIdentifier uses no regular expression, because every replica checks each field of each grant in its apply loop.
func isIdentifier(value string) bool {
	for index := range len(value) {
		character := value[index]
		isLetter := 'a' <= character && character <= 'z' || 'A' <= character && character <= 'Z'
		isDigit := '0' <= character && character <= '9'
		if !isLetter && (index == 0 || !isDigit && strings.IndexByte("_.:-", character) < 0) {
			return false
		}
	}
	return len(value) >= 1 && len(value) <= 64
}

func validateIdentifier(name, value string) error {
	if !isIdentifier(value) {
		return fmt.Errorf("%s %.80q must begin with a letter and have 1 to 64 letters, digits or characters of \"_.:-\"", name, value)
	}
	return nil
}

// Append appends the scope's canonical encoding. The scope must be valid.
func (s Scope) Append(out []byte) []byte {
	out = appendPrefixed(out, s.Purpose)
	out = append(out, byte(len(s.Fields)))
	for _, field := range s.Fields {
		out = appendPrefixed(out, field)
	}
	out = bigEndian.AppendUint64(out, s.Compensation)
	return appendPrefixed(out, s.Currency)
}

func readScope(in *cryptobyte.String, s *Scope) bool {
	var fieldCount uint8
	if !readString(in, &s.Purpose) || !in.ReadUint8(&fieldCount) {
		return false
	}
	s.Fields = make([]string, fieldCount)
	for i := range s.Fields {
		if !readString(in, &s.Fields[i]) {
			return false
		}
	}
	return in.ReadUint64(&s.Compensation) && readString(in, &s.Currency)
}
