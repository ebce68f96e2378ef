package query

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// Subgroups asks for an Evaluation of each group, or for each group's Ranking. A record
// is in one group only, so every group has almost the noise that the whole cohort would have.
type Subgroups struct {
	RecordLimit
	By Grouping `json:"by"`
	// Evaluation has the format of KindDetailedEvaluation. It and Rankings have the RecordLimit of the Subgroups.
	Evaluation *Evaluation `json:"evaluation,omitempty"`
	Rankings   []*Ranking  `json:"rankings,omitempty"`
}

// GroupReport is the evaluation of one group.
type GroupReport struct {
	Name string `json:"name"`
	Report
}

// NewSubgroups repeats an Evaluation or a Ranking for each group.
func NewSubgroups(by Grouping, definition ScoreDefinition) *Subgroups {
	s := &Subgroups{RecordLimit: definition.getRecordLimit(), By: by}
	if ranking, isRanking := definition.(*Ranking); isRanking {
		s.Rankings = slices.Repeat([]*Ranking{ranking}, by.CountGroups())
	} else if evaluation, isEvaluation := definition.(*Evaluation); isEvaluation {
		s.Evaluation = new(*evaluation)
		s.Evaluation.IsDetailed = true
	}
	return s
}

// GetKind implements Definition.
func (s *Subgroups) GetKind() string { return KindSubgroups }

// ListColumnNames returns the column of the groups.
func (s *Subgroups) ListColumnNames() []string { return []string{s.By.Name} }

func (s *Subgroups) getGroupDefinition(group int) ScoreDefinition {
	if s.Evaluation != nil {
		return s.Evaluation
	}
	return s.Rankings[group]
}

// CountValues implements Definition.
func (s *Subgroups) CountValues() int {
	return 1 + s.By.CountGroups()*s.getGroupDefinition(0).CountValues()
}

func (s *Subgroups) validateFields() error {
	hasRankings := len(s.Rankings) == s.By.CountGroups() && !slices.Contains(s.Rankings, nil)
	if s.Evaluation == nil && !hasRankings || s.Evaluation != nil && (len(s.Rankings) > 0 || !s.Evaluation.IsDetailed) {
		return errors.New("subgroups need either a detailed evaluation, or a ranking for each group")
	}
	for group := range s.By.CountGroups() {
		definition := s.getGroupDefinition(group)
		if definition.getRecordLimit() != s.RecordLimit || definition.CountValues() != s.getGroupDefinition(0).CountValues() {
			return fmt.Errorf("group %d differs from the others in max_records or in its number of values", group)
		}
		if err := cmp.Or(s.By.validateGroups(), definition.validateFields()); err != nil {
			return err
		}
	}
	return nil
}

func (s *Subgroups) hasSameRankings(other *Subgroups) bool {
	return s.Evaluation == nil && other.Evaluation == nil && reflect.DeepEqual(s.By, other.By)
}

func (s *Subgroups) computeScale() float64 { return s.computeVectorScale(maxSquaredRecordNorm) }

// computeGroupGain returns the factor from a group's own vector, which has a norm of at most 1, to its part of the vector before scaling.
func (s *Subgroups) computeGroupGain() float64 {
	if !s.isBounded() {
		return 1
	}
	return recordNorm * float64(s.MaxRecordCount)
}

// AssignScores returns scores with a SplitByColumn, for code that scores only all of a device's records together.
// columnCells are those of the device's records. Unless all are in one group, the scores count in the last.
func (s *Subgroups) AssignScores(scores Scores, columnCells []string) Scores {
	byCell := map[string]Scores{"": scores}
	if len(columnCells) > 0 && !slices.ContainsFunc(columnCells, func(cell string) bool { return s.By.findGroup(cell) != s.By.findGroup(columnCells[0]) }) {
		byCell = map[string]Scores{columnCells[0]: scores}
	}
	scores.SplitByColumn = func(string) (map[string]Scores, error) { return byCell, nil }
	return scores
}

// ComputeValues implements ScoreDefinition. scores needs SplitByColumn.
func (s *Subgroups) ComputeValues(scores Scores) ([]float64, error) {
	values := make([]float64, s.CountValues())
	if scores.RecordCount <= 0 {
		return values, nil
	} else if scores.SplitByColumn == nil {
		return nil, fmt.Errorf("scores cannot be split by the column %q", s.By.Name)
	}
	byCell, err := scores.SplitByColumn(s.By.Name)
	if err != nil {
		return nil, err
	}
	for _, cell := range slices.Sorted(maps.Keys(byCell)) {
		group, part := s.By.findGroup(cell), byCell[cell]
		if part.RecordCount <= 0 {
			continue
		}
		groupValues, err := s.getGroupDefinition(group).ComputeValues(part)
		if err != nil {
			return nil, err
		}
		values[0] += float64(part.RecordCount)
		floats.AddScaled(values[1+group*len(groupValues):][:len(groupValues)], s.computeGroupGain()/s.computeRecordWeight(part.RecordCount), groupValues)
	}
	return scaleValues(values, s.computeScale()*s.computeRecordWeight(int(values[0]))), nil
}

// splitSums returns the sums of each group, which begin with its record count.
func (s *Subgroups) splitSums(sums []noisySum) [][]noisySum {
	definition := s.getGroupDefinition(0)
	return slices.Collect(slices.Chunk(scaleSums(sums, 1/(s.computeGroupGain()*definition.computeScale())), definition.CountValues()))
}

func (s *Subgroups) fillReport(report *Report, _ noisySum, sums []noisySum) {
	for group, groupSums := range s.splitSums(sums) {
		if definition := s.getGroupDefinition(group); s.By.isReported(group, groupSums[0]) {
			part := Report{Kind: definition.GetKind(), ContributorCount: report.ContributorCount, RecordLimit: s.RecordLimit, RecordCount: groupSums[0].estimateCount()}
			definition.fillReport(&part, groupSums[0], groupSums[1:])
			report.Groups, report.PooledRoundCount = append(report.Groups, GroupReport{s.By.formatGroup(group), part}), part.PooledRoundCount
		}
	}
}

// predictValues assumes groups of equal size, and an empty last one.
func (s *Subgroups) predictValues(assumptions Assumptions) ([]float64, error) {
	values, groupCount := make([]float64, s.CountValues()), s.By.CountGroups()-1
	values[0] = 1
	for group := range groupCount {
		groupValues, err := s.getGroupDefinition(group).predictValues(assumptions)
		if err != nil {
			return nil, err
		}
		floats.AddScaled(values[1+group*len(groupValues):][:len(groupValues)], s.computeGroupGain()/float64(groupCount), groupValues)
	}
	return scaleValues(values, s.computeScale()), nil
}
