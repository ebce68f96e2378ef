package reader

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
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
	reader *Snapshot
	study  *fedfencev1.Study
	// firstGrantPosition is that of the window's first grant, which mandates may omit.
	firstGrantPosition uint64
	// mandates is in grant order. Iteration removes them from the end.
	mandates []*mandateAudit
	// current is nil after the oldest contribution.
	current *fedfencev1.Contribution
}

// readContributions merges one page from the studies, and sets the token of the next.
func (a *audit) readContributions(ctx context.Context, pageSize int, token pageToken) error {
	studies := slices.SortedFunc(maps.Values(a.studies), func(x, y *studyAudit) int { return cmp.Compare(x.study.Id, y.study.Id) })
	if len(token.cursors) > 0 {
		var err error
		if studies, err = a.seekCursors(token.cursors); err != nil {
			return err
		}
		a.response.Mandates, a.response.Revocations = nil, nil
	}
	for _, study := range studies {
		if err := study.startContributions(ctx, token.position); err != nil {
			return err
		}
		if study.current != nil && len(token.cursors) == 0 && study.mandates[len(study.mandates)-1].State == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
			study.mandates[len(study.mandates)-1].LastContributionTimeMs = study.current.PublishTimeMs
		}
	}
	for {
		studies = slices.DeleteFunc(studies, func(study *studyAudit) bool { return study.current == nil })
		if len(studies) == 0 {
			a.endWindow(token)
			return nil
		}
		if len(a.response.Contributions) == pageSize {
			token.cursors = nil
			for _, study := range studies {
				token.cursors = append(token.cursors, contributionCursor{study.study.Id, study.current.Mandate.Index, study.current.Version})
			}
			a.response.NextPageToken = token.encodeToken()
			return nil
		}
		newest := slices.MaxFunc(studies, func(x, y *studyAudit) int { return cmp.Compare(x.current.PinnedPosition, y.current.PinnedPosition) })
		a.response.Contributions = append(a.response.Contributions, newest.current)
		if err := errors.Join(newest.advanceContribution(), ctx.Err()); err != nil {
			return err
		}
	}
}

// seekCursors positions and returns the studies that the cursors name. It accepts
// only the patient's own contributions, so a forged token reveals nothing.
func (a *audit) seekCursors(cursors []contributionCursor) ([]*studyAudit, error) {
	var studies []*studyAudit
	for _, cursor := range cursors {
		study := a.studies[cursor.study]
		if study == nil {
			return nil, ErrInvalidPageToken
		}
		found, err := study.seekContribution(cursor.mandateIndex, cursor.version)
		if err != nil {
			return nil, err
		}
		if !found {
			return nil, ErrInvalidPageToken
		}
		studies = append(studies, study)
	}
	return studies, nil
}

// readTotals adds the manifests that are not yet indexed to the index's totals.
func (m *mandateAudit) readTotals(reader *Snapshot, headVersion uint64) (err error) {
	studyID := m.Mandate.StudyId
	if m.indexed, err = auditindex.NewCursor(reader, studyID, m.Mandate.Index); err != nil {
		return err
	}
	m.ContributionCount, m.Earned = m.indexed.ContributionCount, m.indexed.Earned
	for number := m.indexed.IndexedVersion + 1; number <= headVersion; number++ {
		version, err := reader.getVersionSummary(studyID, number)
		if err != nil {
			return err
		}
		// Publish rejects a mandate outside its lifetime, so those manifests need no read.
		if version.openPosition < m.GrantPosition || (m.EndPosition != 0 && version.pinnedPosition > m.EndPosition) {
			continue
		}
		manifest, err := reader.getManifest(studyID, number, version.pinnedPosition)
		if err != nil {
			return err
		}
		if manifest.Contains(m.Mandate.Index) {
			m.recentVersions = append(m.recentVersions, number)
			m.ContributionCount++
			m.Earned += version.compensation
		}
	}
	return nil
}

// startContributions sets current to the newest remaining contribution through
// position, and removes later ones from the totals.
func (s *studyAudit) startContributions(ctx context.Context, position uint64) error {
	for {
		if err := errors.Join(s.advanceContribution(), ctx.Err()); err != nil || s.current.GetPinnedPosition() <= position {
			return err
		}
		mandate := s.mandates[len(s.mandates)-1]
		mandate.ContributionCount--
		mandate.Earned -= s.current.Compensation
	}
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
		version, err := s.reader.getVersionSummary(s.study.Id, number)
		if err != nil {
			return err
		}
		// Coverage requires the mandate's currency to be that of the terms.
		s.current = &fedfencev1.Contribution{
			Mandate: mandate.Mandate, Version: number, PinnedPosition: version.pinnedPosition,
			PublishTimeMs: version.publishTimeMs, Compensation: version.compensation, Currency: mandate.Scope.Currency, Charge: version.charge,
			QueryKind: version.queryKind,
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
	return m.indexed.ReadNextVersion()
}
