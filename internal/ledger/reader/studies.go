package reader

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// ListRounds returns up to limit rounds of a study, from firstNumber.
func (r *Reader) ListRounds(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Round, error) {
	return readSnapshot(r, nil, func(s *Snapshot) ([]*fedfencev1.Round, error) {
		return listStudyRows(s, schema.RoundTable, studyID, max(firstNumber, 1), limit, schema.ParseRoundRow)
	})
}

// ListRoundsWithin is ListRounds that ends after about maxBytes, and reports whether it did.
func (r *Reader) ListRoundsWithin(studyID uint32, firstNumber uint64, limit, maxBytes int) (rounds []*fedfencev1.Round, isTruncated bool, err error) {
	rounds, err = readSnapshot(r, nil, func(s *Snapshot) (list []*fedfencev1.Round, err error) {
		for sizeBytes := 0; len(list) < limit; sizeBytes += proto.Size(list[len(list)-1]) {
			if isTruncated = sizeBytes >= maxBytes; isTruncated {
				break
			}
			next, err := listStudyRows(s, schema.RoundTable, studyID, max(firstNumber, 1)+uint64(len(list)), 1, schema.ParseRoundRow)
			if list = append(list, next...); len(next) == 0 {
				return list, err
			}
		}
		return list, nil
	})
	return rounds, isTruncated, err
}

// GetVersion returns a version with its manifest, or ErrNotFound. Version 0 is the initial model.
func (r *Reader) GetVersion(studyID uint32, number uint64) (*fedfencev1.Version, error) {
	return readSnapshot(r, nil, func(s *Snapshot) (*fedfencev1.Version, error) {
		var row schema.VersionRow
		if err := schema.ReadRow(s, schema.GetVersionKey(studyID, number), row.ParseValue); err != nil {
			return nil, fmt.Errorf("version %d of study %d: %w", number, studyID, err)
		}
		err := schema.ReadRequiredRow(s, schema.GetRecordKey(row.PinnedPosition), func(value []byte) error {
			leaf, err := s.ReadLeaf(value)
			if err != nil {
				return err
			}
			record, err := schema.RecordRow(leaf).ParseRecord()
			if publish := record.GetCommand().GetPublish(); publish != nil {
				row.Manifest, row.ManifestCommitment = publish.Manifest, new(tlog.RecordHash(leaf))[:]
			}
			return err
		})
		if err != nil {
			return nil, err
		}
		return row.Version, nil
	})
}

// ListVersions returns up to limit versions of a study, from firstNumber, without manifests.
func (r *Reader) ListVersions(studyID uint32, firstNumber uint64, limit int) ([]*fedfencev1.Version, error) {
	return readSnapshot(r, nil, func(s *Snapshot) ([]*fedfencev1.Version, error) {
		return listStudyRows(s, schema.VersionTable, studyID, firstNumber, limit, func(_ schema.Key, value []byte) (*fedfencev1.Version, error) {
			var row schema.VersionRow
			err := row.ParseValue(value)
			return row.Version, err
		})
	})
}

// listStudyRows returns up to limit consecutive rows of VersionTable or RoundTable.
func listStudyRows[T any](s *Snapshot, t schema.Table, studyID uint32, number uint64, limit int, parse func(schema.Key, []byte) (T, error)) ([]T, error) {
	var rows []T
	for ; len(rows) < limit; number++ {
		k := t.NewKey().AddUint32(studyID).AddUint64(number)
		err := schema.ReadRow(s, k, func(value []byte) error {
			row, err := parse(k, value)
			rows = append(rows, row)
			return err
		})
		if errors.Is(err, schema.ErrNotFound) {
			break
		} else if err != nil {
			return nil, err
		}
	}
	return rows, nil
}

// ListTerms returns up to limit versions of a study's terms that have been in effect, from firstVersion.
func (r *Reader) ListTerms(studyID, firstVersion uint32, limit int) ([]*fedfencev1.Terms, error) {
	return readSnapshot(r, nil, func(s *Snapshot) (list []*fedfencev1.Terms, err error) {
		// A study that was never approved has no terms in effect.
		study := s.GetStudy(studyID)
		if !consent.IsPublic(study) {
			return nil, nil
		}
		if firstVersion <= 1 {
			firstVersion, err = findFirstTermsVersion(s, study)
		}
		for version := firstVersion; err == nil && len(list) < limit && version <= study.GetTerms().GetVersion(); version++ {
			list = append(list, new(fedfencev1.Terms))
			err = schema.ReadMessage(s, schema.GetTermsKey(studyID, version), list[len(list)-1])
		}
		return list, err
	})
}

// findFirstTermsVersion returns the first version of a public study's terms that was in effect.
// That is 2 if an amendment replaced version 1 before the first approval, because every such amendment has version 2.
func findFirstTermsVersion(reader pebble.Reader, study *fedfencev1.Study) (uint32, error) {
	err := schema.ReadRow(reader, schema.GetTermsKey(study.GetId(), 1), func([]byte) error { return nil })
	if errors.Is(err, schema.ErrNotFound) && study.GetTerms().GetVersion() > 1 {
		return 2, nil
	}
	return 1, err
}

// findTermsAt returns the first element of listTermsSince, without reading every later amendment.
func findTermsAt(reader pebble.Reader, study *fedfencev1.Study, grantPosition uint64) (*fedfencev1.Terms, error) {
	if study.Terms.ApprovalPosition <= grantPosition {
		return study.Terms, nil
	}
	var found *fedfencev1.Terms
	for first, end := uint32(1), study.Terms.Version; first < end; {
		version, terms := first+(end-first)/2, new(fedfencev1.Terms)
		if err := schema.ReadMessage(reader, schema.GetTermsKey(study.Id, version), terms); err != nil {
			return nil, err
		}
		if terms.ApprovalPosition <= grantPosition {
			found, first = terms, version+1
		} else {
			end = version
		}
	}
	if found == nil {
		return nil, schema.NewRowError(schema.TermsTable, "missing")
	}
	return found, nil
}

// listTermsSince returns the terms that were current at a grant's position, and
// all later ones. The initial cluster version's terms have no positions, so the
// last of them stands for all.
func listTermsSince(reader pebble.Reader, study *fedfencev1.Study, grantPosition uint64) ([]*fedfencev1.Terms, error) {
	list := []*fedfencev1.Terms{study.Terms}
	for terms := study.Terms; terms.ApprovalPosition > grantPosition; list = append(list, terms) {
		k := schema.GetTermsKey(study.Id, terms.Version-1)
		terms = new(fedfencev1.Terms)
		if err := schema.ReadMessage(reader, k, terms); err != nil {
			return nil, err
		}
	}
	slices.Reverse(list)
	return list, nil
}

// ListRoundEvents returns about maxBytes of rounds, each as it opened or ended after
// afterPosition, in position order. The list is complete through the returned position.
func (r *Reader) ListRoundEvents(afterPosition uint64, maxBytes int) ([]*fedfencev1.Round, uint64, error) {
	throughPosition := afterPosition
	rounds, err := readSnapshot(r, nil, func(s *Snapshot) ([]*fedfencev1.Round, error) {
		if s.Position <= afterPosition {
			return nil, nil
		}
		rounds, isComplete, err := s.ListRoundEvents(afterPosition, s.Position, maxBytes)
		if err != nil {
			return nil, err
		}
		if throughPosition = s.Position; !isComplete {
			throughPosition = max(rounds[len(rounds)-1].OpenPosition, rounds[len(rounds)-1].EndPosition)
		}
		return rounds, nil
	})
	return rounds, throughPosition, err
}
