package client

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// ErrNotReady means that the device cannot read its records now, or lacks the study's code.
// It spends no privacy budget, and does not check in for the study until a later check succeeds.
var ErrNotReady = errors.New("device is not ready for the study")

// readError is a failure of ReadField or ReadColumns. Those do not receive the model, so it cannot cause one.
type readError struct{ error }

func (e readError) Unwrap() error { return e.error }

// roundError is a failure of CheckRound in a training round. It does not depend on the patient's data.
type roundError struct{ error }

func (e roundError) Unwrap() error { return e.error }

func (p *Participant[F]) readField(field protocol.Field, criteria []protocol.Criterion) (values F, err error) {
	if p.ReadColumns != nil {
		field.Columns = addCriteriaColumns(field.Columns, criteria)
		values, err = p.ReadColumns(field)
	} else {
		values, err = p.ReadField(field.Name)
	}
	return values, wrapReadError(field, err)
}

func wrapReadError(field protocol.Field, err error) error {
	if err == nil {
		return nil
	}
	return readError{fmt.Errorf("%w: read field %s: %w", ErrNotReady, field.Name, err)}
}

func (p *Participant[F]) checkStudy(study uint32, terms *protocol.Terms) (err error) {
	if p.CheckStudy != nil {
		err = p.CheckStudy(study, terms)
	} else if p.AllStudies && p.CheckRound == nil && terms.Privacy.IsPrivate() {
		err = MarkAppTooOld(errors.New("with AllStudies, a private study needs CheckStudy, which confirms that the Trainer has its code"))
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrNotReady, err)
	}
	return nil
}

// listReadableFields returns the fields that the device may read outside a round. ReadField
// receives no columns, so after an earlier grant it waits for checkRemovedColumns.
func (p *Participant[F]) listReadableFields(mandate Mandate, terms mandateTerms) []protocol.Field {
	isUnchecked := terms.removal.termsVersion == 0 && p.Patient.getEarlierGrantLimit(mandate) > 0
	if p.ReadColumns == nil && (isUnchecked || terms.removal.err != nil) {
		return nil
	}
	return terms.current.Fields
}

// checkReadiness precedes the first check-in of a session, and the next one after an ErrNotReady.
func (p *Participant[F]) checkReadiness(mandate Mandate, terms mandateTerms) error {
	if terms.current == nil {
		return nil
	}
	if err := p.checkStudy(mandate.Grant.Study, terms.current); err != nil || !terms.current.Privacy.IsPrivate() {
		return err
	}
	if err := p.Patient.getTrainerSlot(mandate.Grant.Study).checkBlockingCall(); err != nil {
		return err
	}
	for _, field := range p.listReadableFields(mandate, terms) {
		if _, err := p.readSignedField(field, terms.current.Criteria); err != nil {
			return err
		}
	}
	return nil
}

// probeFields reads fields, and reports whether none has a record, eligible or not.
func (p *Participant[F]) probeFields(fields []protocol.Field, criteria []protocol.Criterion) (areEmpty bool, err error) {
	areEmpty = len(fields) > 0
	for _, field := range fields {
		values, err := p.readField(field, criteria)
		if err != nil {
			return false, err
		}
		areEmpty = areEmpty && isEmpty(reflect.ValueOf(values))
	}
	return areEmpty, nil
}

// isEmpty is true for an empty slice, and for a map of such values.
func isEmpty(values reflect.Value) bool {
	if values.Kind() != reflect.Map {
		return values.Kind() == reflect.Slice && values.Len() == 0
	}
	for _, column := range values.Seq2() {
		if !isEmpty(column) {
			return false
		}
	}
	return true
}

// columnRemoval is the result of checkRemovedColumns for one version of the terms.
type columnRemoval struct {
	termsVersion uint32
	err          error
}

// checkRemovedColumns keeps ReadField, which receives no columns, out of a study that has ever removed one from a field.
// It calls the ledger once for each amended version of the terms.
func (s *participantSession[F]) checkRemovedColumns(ctx context.Context, t *turn[F], terms *protocol.Terms, termsVersion uint32) error {
	if s.ReadColumns != nil {
		return nil
	} else if t.terms.removal.termsVersion == termsVersion {
		return t.terms.removal.err
	}
	removal := columnRemoval{termsVersion: termsVersion}
	if termsVersion > 1 && slices.ContainsFunc(terms.Fields, func(field protocol.Field) bool { return len(field.Columns) > 0 }) {
		ctx, cancel := context.WithDeadline(ctx, t.deadline)
		defer cancel()
		fields, err := s.Patient.client.listApprovedFields(ctx, t.study, termsVersion)
		if err != nil {
			return fmt.Errorf("read the earlier terms of study %d: %w", t.study, err)
		}
		for _, earlier := range fields {
			current, _ := terms.FindField(earlier.Name)
			if len(current.Columns) > 0 && slices.ContainsFunc(earlier.Columns, func(column string) bool { return !slices.Contains(current.Columns, column) }) {
				removal.err = fmt.Errorf("an amendment has removed columns of the field %s, so the participant needs ReadColumns", earlier.Name)
			}
		}
	}
	s.updateStudyState(t.mandate, func(study *studyState) { study.terms.removal = removal })
	return removal.err
}

// listApprovedFields returns the data fields of every version of the terms before endVersion.
func (c *Client) listApprovedFields(ctx context.Context, study, endVersion uint32) (fields []protocol.Field, err error) {
	versions, err := c.ListTerms(ctx, study, MaxAttempts(mandateReadAttemptCount))
	for _, version := range versions {
		if len(version.GetDocument()) > 0 && version.GetVersion() < endVersion {
			terms, err := protocol.ParseTerms(version.GetDocument())
			if err != nil {
				return nil, err
			}
			fields = append(fields, terms.Fields...)
		}
	}
	return fields, err
}
