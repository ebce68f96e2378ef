package audit

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"unicode/utf8"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/spreadsheet"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Statement sums compensation over the versions published from FromMs up to, but excluding, ToMs and CompleteBeforeMs.
type Statement struct {
	FromMs, ToMs int64
	// Position is the one through which the statement is complete.
	Position uint64
	// CompleteBeforeMs is the ledger time before which the statement's source has every version. Set it before any is added.
	CompleteBeforeMs int64
	lines            map[mandateKey]*StatementLine
	// totals has one line for each currency. It replaces lines for a reader without manifests.
	totals []*StatementLine
	// latestVersions are those of a replay that have the time CompleteBeforeMs.
	latestVersions []replayedVersion
}

type replayedVersion struct {
	studyID  uint32
	manifest *roaring.Bitmap
	terms    protocol.Scope
}

// advanceReplay takes the time of a replay's next record. Only a later time proves that no version with the previous time follows.
func (s *Statement) advanceReplay(timeMs int64) {
	if timeMs == s.CompleteBeforeMs {
		return
	}
	publishTimeMs := s.CompleteBeforeMs
	s.CompleteBeforeMs = timeMs
	for _, version := range s.latestVersions {
		s.AddManifest(version.studyID, version.manifest, publishTimeMs, version.terms)
	}
	s.latestVersions = nil
}

// CountVersionsAtEnd returns the number of an export's versions that have the time CompleteBeforeMs, and so belong to the next period.
func (s *Statement) CountVersionsAtEnd() int { return len(s.latestVersions) }

// StatementLine is what one mandate earned. Coverage ties a mandate to one currency.
type StatementLine struct {
	// PatientID is empty in the statement of a study.
	PatientID  string `json:"patient_id"`
	StudyID    uint32 `json:"study_id"`
	StudyName  string `json:"study_name"`
	StudyTitle string `json:"study_title"`
	// MandateIndex is nil in a line that sums all mandates of the study.
	MandateIndex      *uint32 `json:"mandate_index"`
	ContributionCount uint64  `json:"contribution_count"`
	// Amount is in minor units of Currency.
	Amount   uint64 `json:"amount"`
	Currency string `json:"currency"`
}

// NewStatement returns an empty statement.
func NewStatement(fromMs, toMs int64) *Statement {
	return &Statement{FromMs: fromMs, ToMs: toMs, lines: make(map[mandateKey]*StatementLine)}
}

// IsInPeriod reports whether a version published at timeMs counts.
func (s *Statement) IsInPeriod(timeMs int64) bool {
	return timeMs >= s.FromMs && timeMs < min(s.ToMs, s.CompleteBeforeMs)
}

// IsComplete reports whether the source reaches the bounds of the period.
// A ToMs of math.MaxInt64 is no bound: the period then ends where the source does.
func (s *Statement) IsComplete() bool {
	return s.FromMs <= s.CompleteBeforeMs && (s.ToMs <= s.CompleteBeforeMs || s.ToMs == math.MaxInt64)
}

func (s *Statement) addContribution(key mandateKey, compensation uint64, currency string) {
	line := s.lines[key]
	if line == nil {
		line = &StatementLine{StudyID: key.study, MandateIndex: new(key.index), Currency: currency}
		s.lines[key] = line
	}
	line.ContributionCount++
	line.Amount += compensation
}

// AddManifest credits each contributor to a version with the compensation in its round's terms.
func (s *Statement) AddManifest(studyID uint32, manifest *roaring.Bitmap, publishTimeMs int64, terms protocol.Scope) {
	if s.IsInPeriod(publishTimeMs) {
		for index := range roaring.Values(manifest) {
			s.addContribution(mandateKey{studyID, index}, terms.Compensation, terms.Currency)
		}
	}
}

// AddTotal credits all contributors to a version of study, in a line without a mandate index.
func (s *Statement) AddTotal(study *fedfencev1.Study, version *fedfencev1.Version, terms protocol.Scope) {
	if !s.IsInPeriod(version.GetPublishTimeMs()) {
		return
	}
	count := uint64(version.GetContributorCount())
	s.addToTotals(StatementLine{
		StudyID: study.GetId(), StudyName: study.GetName(), StudyTitle: study.GetTitle(),
		ContributionCount: count, Amount: count * terms.Compensation, Currency: terms.Currency,
	})
}

func (s *Statement) addToTotals(line StatementLine) {
	index := slices.IndexFunc(s.totals, func(total *StatementLine) bool { return total.Currency == line.Currency })
	if index < 0 {
		line.MandateIndex = nil
		s.totals = append(s.totals, &line)
		return
	}
	s.totals[index].ContributionCount += line.ContributionCount
	s.totals[index].Amount += line.Amount
}

// AddAudit credits the contributions in a patient's complete audit.
func (s *Statement) AddAudit(patient protocol.PatientID, audit *fedfencev1.GetAuditResponse) {
	s.Position = audit.GetPosition()
	for _, contribution := range audit.GetContributions() {
		if s.IsInPeriod(contribution.GetPublishTimeMs()) {
			key := mandateKey{contribution.GetMandate().GetStudyId(), contribution.GetMandate().GetIndex()}
			s.addContribution(key, contribution.GetCompensation(), contribution.GetCurrency())
			s.lines[key].PatientID = patient.String()
		}
	}
}

// NameStudies fills in the name and title of each line whose study is in studies.
func (s *Statement) NameStudies(studies ...*fedfencev1.Study) {
	for _, study := range studies {
		for _, line := range s.lines {
			if line.StudyID == study.GetId() {
				line.StudyName, line.StudyTitle = study.GetName(), study.GetTitle()
			}
		}
	}
}

// ListLines returns the lines in order of patient, study and mandate. If any version lacked its manifest,
// as some do among replicas of two releases, it returns only totals, because each mandate's line would be too low.
func (s *Statement) ListLines() []*StatementLine {
	lines := slices.SortedFunc(maps.Values(s.lines), func(x, y *StatementLine) int {
		return cmp.Or(cmp.Compare(x.PatientID, y.PatientID), cmp.Compare(x.StudyID, y.StudyID), cmp.Compare(*x.MandateIndex, *y.MandateIndex))
	})
	if len(s.totals) == 0 {
		return lines
	}
	for _, line := range lines {
		s.addToTotals(*line)
	}
	clear(s.lines)
	return s.totals
}

// WriteCSV writes a header and the lines. A byte order mark precedes them unless they are ASCII, which every program reads alike.
func WriteCSV(destination io.Writer, lines []*StatementLine) error {
	if slices.ContainsFunc(lines, func(line *StatementLine) bool { return utf8.RuneCountInString(line.StudyTitle) < len(line.StudyTitle) }) {
		if _, err := io.WriteString(destination, spreadsheet.ByteOrderMark); err != nil {
			return err
		}
	}
	writer := csv.NewWriter(destination)
	// Error reports the first failed write.
	_ = writer.Write([]string{"patient_id", "study_id", "study_name", "study_title", "mandate_index", "contribution_count", "amount", "currency"})
	for _, line := range lines {
		mandateIndex := ""
		if line.MandateIndex != nil {
			mandateIndex = fmt.Sprint(*line.MandateIndex)
		}
		_ = writer.Write([]string{
			line.PatientID, fmt.Sprint(line.StudyID), spreadsheet.EscapeCell(line.StudyName), spreadsheet.EscapeCell(line.StudyTitle),
			mandateIndex, fmt.Sprint(line.ContributionCount), fmt.Sprint(line.Amount), spreadsheet.EscapeCell(line.Currency),
		})
	}
	writer.Flush()
	return writer.Error()
}
