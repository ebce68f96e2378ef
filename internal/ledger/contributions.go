package ledger

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
)

// A page token is a format byte, and then the next contribution (study, mandate
// index, version) in each study that has one left, in study order.
const (
	pageTokenFormatVersion = 1
	pageTokenElementSize   = 4 + 4 + 8
)

// mandateAudit iterates over the versions that include one mandate, newest first.
type mandateAudit struct {
	*fedfencev1.AuditMandate
	// recentVersions are those after the indexed ones, in ascending order.
	recentVersions []uint64
	indexed        *auditindex.Cursor
}

// studyAudit iterates over a patient's contributions to one study, newest first.
// A patient's mandates for a study do not overlap, so it takes them in turn.
type studyAudit struct {
	reader pebble.Reader
	study  *fedfencev1.Study
	// mandates is in grant order. Iteration removes them from the end.
	mandates []*mandateAudit
	// current is nil after the oldest contribution.
	current *fedfencev1.Contribution
}

// readContributions fills in each mandate's totals, and merges one page from the studies.
func (a *audit) readContributions(ctx context.Context, pageSize int, pageToken []byte) error {
	studies := slices.SortedFunc(maps.Values(a.studies), func(x, y *studyAudit) int { return cmp.Compare(x.study.Id, y.study.Id) })
	for _, study := range studies {
		for _, mandate := range study.mandates {
			if err := errors.Join(study.readTotals(mandate), ctx.Err()); err != nil {
				return err
			}
		}
	}
	if len(pageToken) > 0 {
		var err error
		if studies, err = a.seekPageToken(pageToken); err != nil {
			return err
		}
	}
	for _, study := range studies {
		if err := study.advanceContribution(); err != nil {
			return err
		}
	}
	for {
		studies = slices.DeleteFunc(studies, func(study *studyAudit) bool { return study.current == nil })
		if len(studies) == 0 {
			return nil
		}
		if len(a.response.Contributions) == pageSize {
			a.response.NextPageToken = newPageToken(studies)
			return nil
		}
		newest := slices.MaxFunc(studies, func(x, y *studyAudit) int { return cmp.Compare(x.current.PinnedPosition, y.current.PinnedPosition) })
		a.response.Contributions = append(a.response.Contributions, newest.current)
		if err := errors.Join(newest.advanceContribution(), ctx.Err()); err != nil {
			return err
		}
	}
}

func newPageToken(studies []*studyAudit) []byte {
	token := []byte{pageTokenFormatVersion}
	for _, study := range studies {
		token = bigEndian.AppendUint32(token, study.current.Mandate.StudyId)
		token = bigEndian.AppendUint32(token, study.current.Mandate.Index)
		token = bigEndian.AppendUint64(token, study.current.Version)
	}
	return token
}

// seekPageToken positions and returns the studies that the token names. It
// accepts only the patient's own contributions, so a forged token reveals nothing.
func (a *audit) seekPageToken(token []byte) ([]*studyAudit, error) {
	if token[0] != pageTokenFormatVersion || len(token) == 1 || (len(token)-1)%pageTokenElementSize != 0 {
		return nil, ErrInvalidPageToken
	}
	var studies []*studyAudit
	var previousID uint32
	for element := range slices.Chunk(token[1:], pageTokenElementSize) {
		study := a.studies[bigEndian.Uint32(element)]
		if study == nil || study.study.Id <= previousID {
			return nil, ErrInvalidPageToken
		}
		found, err := study.seekContribution(bigEndian.Uint32(element[4:]), bigEndian.Uint64(element[8:]))
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, ErrInvalidPageToken
		}
		studies, previousID = append(studies, study), study.study.Id
	}
	return studies, nil
}

// readTotals adds the manifests that are not yet indexed to the index's totals.
func (s *studyAudit) readTotals(mandate *mandateAudit) (err error) {
	if mandate.indexed, err = auditindex.NewCursor(s.reader, s.study.Id, mandate.Mandate.Index); err != nil {
		return err
	}
	mandate.ContributionCount, mandate.Earned = mandate.indexed.ContributionCount, mandate.indexed.Earned
	versions, err := readVersionRows(s.reader, s.study.Id, mandate.indexed.IndexedVersion, s.study.HeadVersion)
	if err != nil {
		return err
	}
	for _, version := range versions {
		// Publish rejects a mandate outside its lifetime, so those manifests need no read.
		if version.OpenPosition < mandate.GrantPosition || (mandate.EndPosition != 0 && version.PinnedPosition > mandate.EndPosition) {
			continue
		}
		manifest, err := readManifest(s.reader, version)
		if err != nil {
			return err
		}
		if manifest.Contains(mandate.Mandate.Index) {
			mandate.recentVersions = append(mandate.recentVersions, version.Number)
			mandate.ContributionCount++
			mandate.Earned += version.compensation
		}
	}
	return nil
}

// seekContribution reports whether version includes the patient's mandate with
// the given index. If so, advanceContribution reads that contribution next.
func (s *studyAudit) seekContribution(mandateIndex uint32, version uint64) (bool, error) {
	i := slices.IndexFunc(s.mandates, func(mandate *mandateAudit) bool { return mandate.Mandate.Index == mandateIndex })
	if i < 0 {
		return false, nil
	}
	mandate := s.mandates[i]
	s.mandates = s.mandates[:i+1]
	recentCount := slices.Index(mandate.recentVersions, version) + 1
	if mandate.recentVersions = mandate.recentVersions[:recentCount]; recentCount > 0 {
		return true, nil
	}
	return mandate.indexed.SeekVersion(version)
}

// advanceContribution sets current to the next older contribution.
func (s *studyAudit) advanceContribution() error {
	for s.current = nil; len(s.mandates) > 0; s.mandates = s.mandates[:len(s.mandates)-1] {
		mandate := s.mandates[len(s.mandates)-1]
		number, err := mandate.popVersion()
		if err != nil {
			return err
		}
		if number == 0 {
			continue
		}
		var version versionRow
		if err := readRequiredRow(s.reader, getVersionKey(s.study.Id, number), version.parseValue); err != nil {
			return err
		}
		// Coverage requires the mandate's currency to be that of the terms.
		s.current = &fedfencev1.Contribution{
			Mandate: mandate.Mandate, Version: number, PinnedPosition: version.PinnedPosition,
			PublishTimeMs: version.PublishTimeMs, Compensation: version.compensation, Currency: mandate.Scope.Currency,
		}
		return nil
	}
	return nil
}

// popVersion returns the next older version, or 0 after the oldest.
func (m *mandateAudit) popVersion() (uint64, error) {
	if last := len(m.recentVersions) - 1; last >= 0 {
		version := m.recentVersions[last]
		m.recentVersions = m.recentVersions[:last]
		return version, nil
	}
	return m.indexed.Next()
}
