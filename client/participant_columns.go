package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const columnsFormatVersion = 1

// completeField is a name that no data field has. Its entry means that the columns of a study include those of any unrecorded mandates.
const completeField = ""

func newCompleteColumns() fieldColumns { return fieldColumns{completeField: {"complete"}} }

// fieldColumns maps each data field to a sorted set of columns.
type fieldColumns map[string][]string

func (f fieldColumns) addColumns(other fieldColumns) {
	for name, columns := range other {
		if len(columns) > 0 {
			f[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f[name], columns))))
		}
	}
}

func (f fieldColumns) addTerms(terms *protocol.Terms) {
	for _, field := range terms.Fields {
		f.addColumns(fieldColumns{field.Name: field.Columns})
	}
}

// hasRemovedColumns reports whether field lacks one of its columns in f. Terms of cluster version 1 list none.
func (f fieldColumns) hasRemovedColumns(field protocol.Field) bool {
	return len(field.Columns) > 0 && slices.ContainsFunc(f[field.Name], func(column string) bool { return !slices.Contains(field.Columns, column) })
}

// columnsFile is PATH.columns, which the Python library uses too. It has the keys of spendingFile.
type columnsFile struct {
	FormatVersion int                     `json:"format_version"`
	Studies       map[string]fieldColumns `json:"studies"`
}

// recordSignedColumns returns the union of known, the columns of signed, and those that earlier calls stored for the study.
// ReadField receives no columns, so it may read any of these, also under a later grant.
func (p *Patient) recordSignedColumns(study uint32, signed *protocol.Terms, known fieldColumns, lockTimeout time.Duration) (fieldColumns, error) {
	union := fieldColumns{}
	union.addColumns(known)
	union.addTerms(signed)
	if p.statePath == "" {
		return union, nil
	}
	idKey := fmt.Sprintf("%s/%d", p.id, study)
	key := idKey
	if name := p.GetState().findStudyName(study); name != "" {
		key = fmt.Sprintf("%s/%s", p.id, name)
	}
	path, content := jsonfile.ResolvePath(p.statePath+".columns"), columnsFile{columnsFormatVersion, map[string]fieldColumns{}}
	if err := jsonfile.ReadValue(path, columnsFormatVersion, &content); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return union, fmt.Errorf("read the signed columns: %w", err)
	}
	mergeStoredColumns := func() {
		union.addColumns(content.Studies[idKey])
		union.addColumns(content.Studies[key])
	}
	if mergeStoredColumns(); maps.EqualFunc(union, content.Studies[key], slices.Equal) && (key == idKey || content.Studies[idKey] == nil) {
		return union, nil
	}
	// A full or read-only disk does not stop a study without privacy. The union then lasts as long as the process.
	_ = jsonfile.UpdateValueWithTimeout(lockTimeout, path, columnsFormatVersion, &content, func() error {
		if mergeStoredColumns(); content.Studies == nil {
			content.Studies = map[string]fieldColumns{}
		}
		delete(content.Studies, idKey)
		content.Studies[key] = union
		return nil
	})
	return union, nil
}

// recordGrantColumns stores the columns of request and of the mandate that it supersedes, which no Participant may ever adopt.
func (p *Patient) recordGrantColumns(request GrantRequest) {
	if p.statePath == "" {
		return
	}
	superseded, _ := p.GetMandate(request.Study)
	p.recordDocumentColumns(request.Study, superseded.Terms, nil, jsonfile.LockTimeout)
	p.recordDocumentColumns(request.Study, request.Terms.Document, nil, jsonfile.LockTimeout)
}

// recordMandateColumns is recordGrantColumns for a linked device, which only receives mandates.
// A held lock delays it by at most revocationStorageTimeout.
func (p *Patient) recordMandateColumns(mandates []Mandate) {
	for _, mandate := range mandates {
		var known fieldColumns
		if p.hasUnrecordedMandates() && p.getEarlierGrantLimit(mandate) == 0 {
			known = newCompleteColumns()
		}
		p.recordDocumentColumns(mandate.Grant.Study, mandate.Terms, known, revocationStorageTimeout/time.Duration(len(mandates)))
	}
}

func (p *Patient) recordDocumentColumns(study uint32, document []byte, known fieldColumns, lockTimeout time.Duration) {
	if terms, err := protocol.ParseTerms(document); err == nil {
		_, _ = p.recordSignedColumns(study, terms, known, lockTimeout) // An unreadable file stops only a Participant.
	}
}

// hasUnrecordedMandates reports whether the device was linked by a release that stored neither mandates nor columns.
func (p *Patient) hasUnrecordedMandates() bool {
	if p.linked == nil {
		return false
	}
	key, ok := p.linked.deviceKey.(interface{ HasUnrecordedMandates() bool })
	return ok && key.HasUnrecordedMandates()
}

// getEarlierGrantLimit returns an upper bound on the position of the patient's earlier grants for the study, or 0 if there is none.
// The first grant after a restore has the previous position 0, whatever preceded it.
func (p *Patient) getEarlierGrantLimit(mandate Mandate) uint64 {
	if mandate.Grant.PreviousPosition == 0 && len(p.client.cluster.PreviousIDs) > 0 {
		return mandate.Position
	}
	return mandate.Grant.PreviousPosition
}

// fetchEarlierColumns returns the columns of all terms that a grant before this one can have signed.
func (p *Patient) fetchEarlierColumns(ctx context.Context, mandate Mandate) (fieldColumns, error) {
	versions, err := p.client.ListTerms(ctx, mandate.Grant.Study, MaxAttempts(mandateReadAttemptCount))
	if err != nil {
		return nil, err
	}
	columns := newCompleteColumns()
	for _, version := range versions {
		if len(version.GetDocument()) == 0 || version.GetApprovalPosition() > p.getEarlierGrantLimit(mandate) {
			continue
		}
		terms, err := protocol.ParseTerms(version.GetDocument())
		if err != nil {
			return nil, err
		}
		columns.addTerms(terms)
	}
	return columns, nil
}

// completeColumns adds the columns of any unrecorded mandates to t and to its study. It calls the ledger once per study.
func (s *participantSession[F]) completeColumns(ctx context.Context, t *turn[F], mandate Mandate) error {
	if s.ReadColumns != nil || !s.Patient.hasUnrecordedMandates() || s.Patient.getEarlierGrantLimit(mandate) == 0 ||
		len(t.terms.fieldColumns) == 0 || t.terms.signed == nil || t.terms.fieldColumns[completeField] != nil {
		return nil
	}
	ctx, cancel := context.WithDeadline(ctx, t.deadline)
	defer cancel()
	columns, err := s.Patient.fetchEarlierColumns(ctx, mandate)
	if err != nil {
		return fmt.Errorf("read the earlier terms of study %d: %w", t.study, err)
	}
	columns.addColumns(t.terms.fieldColumns)
	if t.terms.fieldColumns, err = s.Patient.recordSignedColumns(t.study, t.terms.signed, columns, revocationStorageTimeout); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if study := s.studies[t.study]; study != nil && study.mandate.Position == mandate.Position {
		study.terms.fieldColumns = t.terms.fieldColumns
	}
	return nil
}
