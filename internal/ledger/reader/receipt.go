package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// DescribeConsentEvent returns the content of a receipt, without the record, for
// the patient's signed write or revocation at position. It returns ErrNotFound for
// every other position, whatever its record is.
func (r *Reader) DescribeConsentEvent(ctx context.Context, patient protocol.PatientID, position uint64) (*fedfencev1.ReceiptContent, error) {
	return readSnapshot(r, &patient, func(reader *Snapshot) (*fedfencev1.ReceiptContent, error) {
		var event schema.ConsentEvent
		err := schema.ReadRow(reader, schema.GetHistoryKey(patient, position), func(value []byte) (err error) {
			event, err = schema.ParseConsentEvent(value)
			return err
		})
		if errors.Is(err, schema.ErrNotFound) {
			if err = findKeyAuthorization(reader, patient, position); errors.Is(err, schema.ErrNotFound) {
				err = findDeviceWrite(reader, patient, position)
			}
			if err == nil {
				return describeEndedStudies(ctx, reader, patient, position, r.Limits.AuditWindowSize)
			}
		}
		if err != nil {
			return nil, err
		}
		study := reader.GetStudy(event.Study)
		content := &fedfencev1.ReceiptContent{StudyName: study.GetName()}
		// A patient can revoke any study ID, including that of a study whose name patients must not see.
		if !consent.IsPublic(study) {
			content.StudyName = fmt.Sprint(study.GetId())
		}
		// A restore names no patient. Any other such record names this one.
		if event.Study == protocol.AllStudies && position <= reader.RestorePosition {
			content.PatientId = patient[:]
		}
		if event.IsGrant {
			content.Terms, err = readSignedDocument(reader, study, position)
		} else {
			content.LastVersions, err = listLastVersions(ctx, reader, patient, event.Study, position, r.Limits.AuditWindowSize)
		}
		return content, err
	})
}

// describeEndedStudies lists the last versions of the studies in which a device removal at position ended a mandate.
func describeEndedStudies(ctx context.Context, reader *Snapshot, patient protocol.PatientID, position uint64, windowSize int) (*fedfencev1.ReceiptContent, error) {
	content := new(fedfencev1.ReceiptContent)
	return content, schema.ScanHistory(reader, schema.GetHistoryKey(patient, position), func(_ protocol.PatientID, _ uint64, event schema.ConsentEvent) error {
		lastVersions, err := listLastVersions(ctx, reader, patient, event.Study, position, windowSize)
		content.LastVersions = append(content.LastVersions, lastVersions...)
		return err
	})
}

// readSignedDocument returns nil for a grant of format 1.
func readSignedDocument(reader *Snapshot, study *fedfencev1.Study, grantPosition uint64) ([]byte, error) {
	if _, grant, err := schema.ReadGrant(reader, grantPosition); err != nil || !grant.HasTermsHash() {
		return nil, err
	}
	terms, err := findTermsAt(reader, study, grantPosition)
	if err != nil {
		return nil, err
	}
	return terms.Document, nil
}

// listLastVersions returns the patient's last contribution through position to
// studyID, or to protocol.AllStudies. It omits a study without a grant.
func listLastVersions(ctx context.Context, reader *Snapshot, patient protocol.PatientID, studyID uint32, position uint64, windowSize int) ([]*fedfencev1.LastVersion, error) {
	lastVersions := make(map[uint32]*fedfencev1.LastVersion)
	for windowStart := uint64(1); windowStart != 0; {
		a := newAudit(reader, patient, position, 0)
		if err := a.readWindow(ctx, windowStart, windowSize); err != nil {
			return nil, err
		}
		for id, study := range a.studies {
			if studyID != id && studyID != protocol.AllStudies {
				continue
			}
			if err := study.startContributions(ctx, position); err != nil {
				return nil, err
			}
			version := max(lastVersions[id].GetVersion(), study.current.GetVersion())
			lastVersions[id] = &fedfencev1.LastVersion{StudyId: id, StudyName: study.study.Name, Version: version}
		}
		windowStart = a.nextWindowStart
	}
	return slices.SortedFunc(maps.Values(lastVersions), func(x, y *fedfencev1.LastVersion) int { return cmp.Compare(x.StudyId, y.StudyId) }), nil
}
