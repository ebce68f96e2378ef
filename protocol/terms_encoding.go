package protocol

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// ComputeTermsHash returns what a grant signs of a terms document.
func ComputeTermsHash(document []byte) Hash { return sha256.Sum256(document) }

// HasTermsFormat2 reports whether a terms document has format 2. Only terms with a column label, or a criterion with a code such as 345.10, have it.
func HasTermsFormat2(document []byte) bool {
	return bytes.HasPrefix(document, appendPrefixed(nil, labeledTermsTag))
}

func (t *Terms) chooseTag() string {
	if slices.ContainsFunc(t.Criteria, func(c Criterion) bool { return c.mayBeCode() && !c.IsNumeric }) {
		return labeledTermsTag
	}
	for _, text := range t.Texts {
		for _, label := range text.ColumnLabels {
			if label != "" {
				return labeledTermsTag
			}
		}
	}
	return termsTag
}

// Marshal returns the terms document, which is the canonical encoding, or an
// error that names an invalid value. Lists may be in any order, except for Texts[0].
func (t *Terms) Marshal() ([]byte, error) {
	if err := t.Validate(); err != nil {
		return nil, err
	}
	sorted, tag := t.cloneSorted(), t.chooseTag()
	if i := slices.IndexFunc(t.Criteria, func(c Criterion) bool { return c.IsNumeric }); i >= 0 && tag != termsTag {
		return nil, fmt.Errorf("criterion %q has IsNumeric, which terms with column labels or exact codes cannot encode", t.Criteria[i])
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
	if tag == labeledTermsTag {
		for _, text := range sorted.Texts {
			for _, c := range sorted.Criteria {
				out = appendText(out, text.ColumnLabels[c.Column])
			}
		}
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
	if !readString(&in, &tag) || tag != termsTag && tag != labeledTermsTag {
		return nil, fmt.Errorf("terms document has the domain tag %.40q, expected %q or %q", tag, termsTag, labeledTermsTag)
	}
	if !readText(&in, &t.Purpose) || !in.ReadUint64(&t.Compensation) || !readText(&in, &t.Currency) ||
		!in.ReadUint32(&t.MinContributorCount) || !in.ReadUint64(&t.Privacy.Budget) || !in.ReadUint64(&t.Privacy.Charge) ||
		!readList(&in, &t.Fields, readField) || !readList(&in, &t.Criteria, readCriterion) || !readList(&in, &t.Texts, t.readLabels) ||
		tag == labeledTermsTag && !t.readColumnLabels(&in) {
		return nil, fmt.Errorf("terms document of %d bytes is truncated", len(document))
	}
	for i, c := range t.Criteria {
		t.Criteria[i].IsNumeric = tag == termsTag && c.mayBeCode()
	}
	canonical, err := t.Marshal()
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(canonical, document) {
		return nil, errors.New("terms document is not canonical: it has an unsorted list or trailing bytes")
	}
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
		if !readLabel(in, &text.FieldLabels, field.Name) {
			return false
		}
	}
	return true
}

func (t *Terms) readColumnLabels(in *cryptobyte.String) bool {
	for i := range t.Texts {
		for _, c := range t.Criteria {
			if !readLabel(in, &t.Texts[i].ColumnLabels, c.Column) {
				return false
			}
		}
	}
	return true
}

// readLabel stores the next text under name, unless it is empty.
func readLabel(in *cryptobyte.String, labels *map[string]string, name string) bool {
	var label string
	ok := readText(in, &label)
	if label != "" {
		if *labels == nil {
			*labels = make(map[string]string)
		}
		(*labels)[name] = label
	}
	return ok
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
