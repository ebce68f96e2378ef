package protocol

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

// ComputeTermsHash returns what a grant signs of a terms document.
func ComputeTermsHash(document []byte) Hash { return sha256.Sum256(document) }

// Marshal returns the terms document, which is the canonical encoding, or an
// error that names an invalid value. Lists may be in any order, except for Texts[0].
func (t *Terms) Marshal() ([]byte, error) {
	if err := t.Validate(); err != nil {
		return nil, err
	}
	sorted, tag := t.cloneSorted(), termsTag
	if len(t.Columns) > 0 {
		tag = typedTermsTag
	}
	out := appendText(appendPrefixed(nil, tag), t.Purpose)
	out = appendText(bigEndian.AppendUint64(out, t.Compensation), t.Currency)
	out = bigEndian.AppendUint32(out, t.MinContributorCount)
	out = bigEndian.AppendUint64(bigEndian.AppendUint64(out, t.Privacy.Budget), t.Privacy.Charge)
	out = appendList(out, sorted.Fields, func(out []byte, field Field) []byte {
		return appendList(appendText(out, field.Name), field.Columns, appendText)
	})
	out = appendList(out, sorted.Criteria, func(out []byte, c Criterion) []byte {
		return appendText(appendText(appendText(out, c.Column), c.Operator), c.Value)
	})
	out = appendList(out, sorted.Texts, func(out []byte, text Text) []byte {
		for _, value := range []string{text.Language, text.Title, text.Description, text.PurposeLabel} {
			out = appendText(out, value)
		}
		for _, field := range sorted.Fields {
			out = appendText(out, text.FieldLabels[field.Name])
		}
		return out
	})
	if tag == typedTermsTag {
		out = sorted.appendTypedParts(out)
	}
	if err := validateTermsSize(out); err != nil {
		return nil, err
	}
	return out, nil
}

func validateTermsSize(document []byte) error {
	if len(document) > MaxTermsSize {
		return fmt.Errorf("terms document has %d bytes, above the limit of %d", len(document), MaxTermsSize)
	}
	return nil
}

// ParseTerms parses and validates a terms document. It accepts only the canonical encoding.
func ParseTerms(document []byte) (*Terms, error) {
	if err := validateTermsSize(document); err != nil {
		return nil, err
	}
	in, t := cryptobyte.String(document), new(Terms)
	var tag string
	if !readString(&in, &tag) || tag != termsTag && tag != typedTermsTag {
		return nil, fmt.Errorf("terms document has the domain tag %.40q, expected %q or %q", tag, termsTag, typedTermsTag)
	}
	if !readText(&in, &t.Purpose) || !in.ReadUint64(&t.Compensation) || !readText(&in, &t.Currency) ||
		!in.ReadUint32(&t.MinContributorCount) || !in.ReadUint64(&t.Privacy.Budget) || !in.ReadUint64(&t.Privacy.Charge) ||
		!readList(&in, &t.Fields, readField) || !readList(&in, &t.Criteria, readCriterion) || !readList(&in, &t.Texts, t.readLabels) {
		return nil, fmt.Errorf("terms document of %d bytes is truncated", len(document))
	}
	if tag == typedTermsTag {
		if err := t.readTypedParts(&in); err != nil {
			return nil, err
		}
	}
	canonical, err := t.Marshal()
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(canonical, document) {
		return nil, errors.New("terms document is not canonical: it has an unsorted list or trailing bytes")
	}
	t.attachDeclarations()
	return t, nil
}

func readField(in *cryptobyte.String, field *Field) bool {
	return readText(in, &field.Name) && readList(in, &field.Columns, readText)
}

func readCriterion(in *cryptobyte.String, c *Criterion) bool {
	return readText(in, &c.Column) && readText(in, &c.Operator) && readText(in, &c.Value)
}

func (t *Terms) readLabels(in *cryptobyte.String, text *Text) bool {
	if !readText(in, &text.Language) || !readText(in, &text.Title) || !readText(in, &text.Description) || !readText(in, &text.PurposeLabel) {
		return false
	}
	for _, field := range t.Fields {
		var label string
		if !readText(in, &label) {
			return false
		}
		if label == "" {
			continue
		}
		if text.FieldLabels == nil {
			text.FieldLabels = make(map[string]string)
		}
		text.FieldLabels[field.Name] = label
	}
	return true
}

// appendText appends a 16-bit length and value.
func appendText(out []byte, value string) []byte {
	return append(bigEndian.AppendUint16(out, uint16(len(value))), value...)
}

func readText(in *cryptobyte.String, out *string) bool {
	var value cryptobyte.String
	ok := in.ReadUint16LengthPrefixed(&value)
	*out = string(value)
	return ok
}

// appendList appends a 16-bit count and the elements.
func appendList[T any](out []byte, elements []T, appendElement func([]byte, T) []byte) []byte {
	out = bigEndian.AppendUint16(out, uint16(len(elements)))
	for _, element := range elements {
		out = appendElement(out, element)
	}
	return out
}

func readList[T any](in *cryptobyte.String, out *[]T, readElement func(*cryptobyte.String, *T) bool) bool {
	var count uint16
	ok := in.ReadUint16(&count)
	for ; ok && count > 0; count-- {
		var element T
		ok = readElement(in, &element)
		*out = append(*out, element)
	}
	return ok
}
