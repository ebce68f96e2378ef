package client

import (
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

// fieldColumns maps each data field to a sorted set of columns.
type fieldColumns map[string][]string

func (f fieldColumns) addColumns(other fieldColumns) {
	for name, columns := range other {
		if len(columns) > 0 {
			f[name] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(f[name], columns))))
		}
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
	for _, field := range signed.Fields {
		union.addColumns(fieldColumns{field.Name: field.Columns})
	}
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
	p.recordDocumentColumns(request.Study, superseded.Terms, jsonfile.LockTimeout)
	p.recordDocumentColumns(request.Study, request.Terms.Document, jsonfile.LockTimeout)
}

// recordMandateColumns is recordGrantColumns for a linked device, which only receives mandates.
// A held lock delays it by at most revocationStorageTimeout.
func (p *Patient) recordMandateColumns(mandates []Mandate) {
	for _, mandate := range mandates {
		p.recordDocumentColumns(mandate.Grant.Study, mandate.Terms, revocationStorageTimeout/time.Duration(len(mandates)))
	}
}

func (p *Patient) recordDocumentColumns(study uint32, document []byte, lockTimeout time.Duration) {
	if terms, err := protocol.ParseTerms(document); err == nil {
		_, _ = p.recordSignedColumns(study, terms, nil, lockTimeout) // An unreadable file stops only a Participant.
	}
}
