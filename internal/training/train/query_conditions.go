package train

import (
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// QueryConditions are the facts about a query's result that its round and its model have, and its report lacks.
type QueryConditions struct {
	Standardizes bool `json:"standardizes"`
	// UsesTrainingRecords marks the evaluation of a built-in model that holds no records out.
	UsesTrainingRecords bool `json:"uses_training_records"`
	// OutlierCount is the number of answers that were left out for their record counts, or for impossible sums.
	OutlierCount uint32 `json:"outlier_count"`
}

// NewQueryConditions returns those of the report that round published. spec is nil unless the model is built in.
func NewQueryConditions(round *fedfencev1.Round, report *query.Report, spec *Spec) QueryConditions {
	return QueryConditions{
		Standardizes: round.GetQuery().GetPersistent(), OutlierCount: round.GetCounts().GetOutliers(),
		UsesTrainingRecords: len(report.Metrics)+len(report.Groups) > 0 && spec != nil && spec.HoldoutShare == 0,
	}
}

// ListResultNotes returns the notes of report, followed by a sentence for each condition.
func (c QueryConditions) ListResultNotes(report *query.Report) []string {
	notes := report.ListNotes()
	if c.OutlierCount > 0 {
		notes = append(notes, fmt.Sprintf(
			"Devices left out for reporting far more records than the others, or sums beyond a declared range: %d. --max-records limits their weights and clamps their values instead.", c.OutlierCount))
	}
	if c.Standardizes {
		notes = append(notes, "Devices standardize the numeric columns with these figures.")
	}
	if c.UsesTrainingRecords {
		notes = append(notes, "These are the training records, because the model has no holdout, so the figures are optimistic.")
	}
	return notes
}
