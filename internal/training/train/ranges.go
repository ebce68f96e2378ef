package train

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
)

// describeWithoutSample sets the columns of spec from the keys ranges, categories and label.
func (d Definition) describeWithoutSample(spec *Spec) error {
	if err := d.resolveThreshold(spec); err != nil {
		return err
	}
	source := &csvfile.Table{Names: slices.Concat([]string{d.Label}, slices.Collect(maps.Keys(d.Ranges)), slices.Collect(maps.Keys(d.Categories)))}
	for i, name := range source.Names {
		source.Names[i] = cells.CleanText(name)
	}
	source.Names = slices.Compact(slices.Sorted(slices.Values(source.Names)))
	if i := slices.IndexFunc(source.Names, func(name string) bool { return strings.Contains(name, "*") }); i >= 0 {
		return fmt.Errorf("%q is a pattern, but a model without sample_data needs exact column names", source.Names[i])
	}
	if err := d.describeColumns(spec, source); err != nil {
		return err
	}
	if err := d.resolveDeclarations(spec, source); err != nil {
		return err
	}
	if err := d.describeDeclaredLabel(spec); err != nil {
		return err
	}
	// No sample defines the order of a file without a header.
	spec.ColumnOrder = nil
	spec.expandCategories()
	for i, feature := range spec.Features {
		if count := len(spec.Categories[feature.Name]); count > 0 {
			spec.Features[i].Mean, spec.Features[i].Scale = 1/float32(count), 0.5
		} else {
			spec.Features[i].setStandardization(spec.Ranges[feature.Name].AssumeStandardization())
		}
	}
	return nil
}

func (d Definition) describeDeclaredLabel(spec *Spec) (err error) {
	bounds, hasRange := spec.Ranges[spec.Label.Name]
	switch {
	case d.Classes != nil:
		spec.Label.Scale = 1
		spec.Classes, err = d.listClasses(distinctValues{})
	case !hasRange || d.Task == taskClassification:
		err = errors.New("without sample_data, the label needs classes, a threshold such as \"num > 0\", or for regression an entry under ranges")
	default:
		spec.Label.setStandardization(bounds.AssumeStandardization())
	}
	return err
}

// resolveRanges returns the range of each column that a name or pattern under ranges selects.
func (d Definition) resolveRanges(spec *Spec, source *csvfile.Table) (map[string]query.Range, error) {
	ranges := map[string]query.Range{}
	numeric := slices.DeleteFunc(spec.listColumns(), func(column Column) bool { return spec.Categories[column.Name] != nil })
	return ranges, forEachMatch("ranges", d.Ranges, source, numeric, func(name string, bounds []float64) error {
		if len(bounds) != 2 {
			return fmt.Errorf("range is %v, expected [minimum, maximum]", bounds)
		}
		ranges[name] = query.Range{Min: bounds[0], Max: bounds[1]}
		return ranges[name].Validate()
	})
}
