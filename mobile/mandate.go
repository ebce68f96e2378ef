package mobile

import (
	"fmt"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Mandate is the patient's consent to one study.
type Mandate struct {
	StudyID int64
	// Title and Summary are the title and the description of the signed terms. Show them as plain text.
	Title, Summary string
	// Compensation is per included update, in minor units of Currency.
	Compensation int64
	Currency     string
	// ExpiryMs is in Unix milliseconds.
	ExpiryMs int64
}

// MandateList is a list of Mandate.
type MandateList struct{ mandates []*Mandate }

// GetCount returns the length of the list.
func (l *MandateList) GetCount() int { return len(l.mandates) }

// GetMandate returns the element at index, which counts from 0.
func (l *MandateList) GetMandate(index int) (*Mandate, error) {
	return getElement(l.mandates, index, "index")
}

func getElement[T any](elements []T, index int, indexName string) (element T, err error) {
	if index < 0 || index >= len(elements) {
		return element, fmt.Errorf("%s is %d, expected at least 0 and below %d", indexName, index, len(elements))
	}
	return elements[index], nil
}

// ListMandates returns the stored mandates, with their texts in language, a BCP 47 tag, if the terms have it.
// It omits a mandate whose revocation is pending.
func (d *Device) ListMandates(language string) *MandateList {
	list, patient := new(MandateList), d.patient.Load()
	if patient == nil {
		return list
	}
	for _, stored := range patient.Patient.ListMandates() {
		grant := stored.Grant
		mandate := &Mandate{StudyID: int64(grant.Study), Compensation: int64(grant.Scope.Compensation), Currency: grant.Scope.Currency, ExpiryMs: grant.ExpiryMs}
		// A grant of format 1 has no terms.
		if terms, err := protocol.ParseTerms(stored.Terms); err == nil {
			text := terms.SelectText(language)
			mandate.Title, mandate.Summary = text.Title, text.Description
		}
		list.mandates = append(list.mandates, mandate)
	}
	return list
}
