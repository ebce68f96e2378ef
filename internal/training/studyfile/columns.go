package studyfile

import (
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// declareColumns sets the declarations of terms. signed is zero for a new study.
func (b *builder) declareColumns(directory string, terms, signed *protocol.Terms) (err error) {
	if b.Terms.Columns == nil && len(signed.Columns) == 0 && (b.amended != nil || b.spec == nil) && hasUntypedCriteria(signed, terms.Criteria) {
		// Either nothing is known about any column, or patients signed these criteria in format 1.
		terms.Criteria = signed.Criteria
		return nil
	}
	// A type replaces the criterion with which format 1 marks a column of codes.
	terms.Criteria = slices.DeleteFunc(terms.Criteria, isCodeMarker)
	model := b.Model.Definition
	model.StatedColumns = b.Terms.Columns
	changed := slices.DeleteFunc(slices.Clone(terms.Criteria), func(c protocol.Criterion) bool { return slices.ContainsFunc(signed.Criteria, c.HasSameText) })
	kept := slices.DeleteFunc(slices.Clone(signed.Columns), func(column cells.Column) bool {
		return slices.ContainsFunc(changed, func(c protocol.Criterion) bool { return c.Column == column.Name })
	})
	if terms.Columns, err = model.InferColumns(directory, b.spec, terms, kept); err != nil {
		return fmt.Errorf("columns: %w", err)
	}
	return nil
}

func isCodeMarker(c protocol.Criterion) bool {
	return c.HasSameText(protocol.NewCodeCriterion(c.Column))
}

// hasUntypedCriteria reports whether an earlier release wrote the criteria of signed for those of a study file.
// It may have added a marker, quotes or the suffix .0.
func hasUntypedCriteria(signed *protocol.Terms, written []protocol.Criterion) bool {
	remaining := slices.Clone(signed.Criteria)
	for _, criterion := range written {
		i := slices.IndexFunc(remaining, func(c protocol.Criterion) bool {
			return c.Column == criterion.Column && c.Operator == criterion.Operator &&
				(c.GetComparedValue() == criterion.Value || c.Operator == "=" && c.Value == criterion.Value+".0")
		})
		if i < 0 {
			return false
		}
		remaining = slices.Delete(remaining, i, i+1)
	}
	return len(slices.DeleteFunc(remaining, isCodeMarker)) == 0
}

// ConvertToClusterVersion3 removes from request what the ledger and the devices of release 1716145b cannot use.
func (f *File) ConvertToClusterVersion3(request *fedfencev1.CreateStudyRequest) (err error) {
	if adam := request.GetConfig().GetFedAdam(); adam != nil {
		adam.DampsReversals = false
	}
	if _, spec, _ := parseModel(request.GetInitialModel()); spec != nil && (spec.Graph != "" || spec.Survival != nil) {
		return fmt.Errorf("%s: a model with layers or survival needs cluster version 4: create the study once every replica is upgraded", f.path)
	} else if spec != nil && spec.RowScale != nil {
		if request.InitialModel, err = train.SetRowWeighting(request.GetInitialModel(), false, nil); err != nil {
			return err
		}
	}
	request.Terms, err = f.ConvertToFormat1(request.GetTerms())
	return err
}

// ConvertToFormat1 returns terms without their inferred declarations, for a ledger below cluster version 4.
// It fails if that would lose what the file states.
func (f *File) ConvertToFormat1(message *fedfencev1.Terms) (*fedfencev1.Terms, error) {
	const advice = "needs typed columns, and so cluster version 4: create the study once every replica is upgraded"
	terms, err := protocol.ParseTerms(message.GetDocument())
	if err != nil {
		return nil, err
	}
	if terms.HasSamples() {
		return nil, fmt.Errorf("%s: terms.samples %s", f.path, advice)
	}
	if f.definition.Terms.Columns != nil {
		return nil, fmt.Errorf("%s: terms.columns %s", f.path, advice)
	}
	if i := slices.IndexFunc(terms.Criteria, func(c protocol.Criterion) bool {
		return c.Operator == "=" && c.MayBeCode() || c.GetDeclaration().Type == cells.TypeDate
	}); i >= 0 {
		return nil, fmt.Errorf("%s: the criterion %q %s", f.path, terms.Criteria[i], advice)
	}
	terms.Columns = nil
	return consent.EncodeTerms(message.GetVersion(), terms)
}
