package train

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/training/csvfile"
	"github.com/vuong-health-commons/fedfence/model/graph"
)

func (d Definition) hasGraph() bool { return d.Layers != nil || d.Exported != nil }

// buildGraph returns Spec.Graph, with the loss for the label of spec.
func (d Definition) buildGraph(spec *Spec) (_ string, err error) {
	described := &graph.Graph{Version: graph.FormatVersion, InputSize: len(spec.listInputs()), Layers: d.Layers}
	if d.Exported != nil {
		if described, err = graph.ParseGraph(d.Exported.Metadata[graph.MetadataKey]); err != nil {
			return "", err
		}
	}
	described.Loss = spec.getLoss()
	if _, err := graph.Compile(described); err != nil {
		return "", err
	}
	return described.Encode()
}

// hasBatchNorm reports whether the memory of training grows with the batch size.
func (d Definition) hasBatchNorm() bool {
	layers := d.Layers
	if d.Exported != nil {
		if described, err := graph.ParseGraph(d.Exported.Metadata[graph.MetadataKey]); err == nil {
			layers = described.Layers
		}
	}
	return slices.ContainsFunc(layers, func(layer graph.Layer) bool { return layer.Type == "batch_norm" })
}

// arrangeFeatures applies the keys inputs, raw_inputs and survival to the features, which are sorted by name.
func (d Definition) arrangeFeatures(spec *Spec) (err error) {
	if !d.hasGraph() && d.Survival == nil {
		return nil
	}
	// Without a sample, a pattern lists x2 before x10.
	names := slices.Compact(listNames(spec.Features))
	slices.SortStableFunc(names, func(a, b string) int {
		return cmp.Or(cmp.Compare(slices.Index(spec.ColumnOrder, a), slices.Index(spec.ColumnOrder, b)), cmp.Compare(len(a), len(b)))
	})
	var timeColumns []string
	if d.Survival != nil {
		if timeColumns = (&csvfile.Table{Names: names}).MatchColumns(d.Survival.TimeColumn); len(timeColumns) != 1 {
			return fmt.Errorf("survival.time is %q, expected one of the columns %.40q", d.Survival.TimeColumn, names)
		}
		spec.Survival = &Survival{TimeColumn: timeColumns[0], IntervalEnds: d.Survival.IntervalEnds}
		names = slices.DeleteFunc(names, func(name string) bool { return name == timeColumns[0] })
	}
	rawNames, err := selectInputs("raw_inputs", d.RawInputs, names)
	if err == nil {
		names, err = d.orderInputs(spec, names)
	}
	featuresByName := map[string][]Column{}
	for _, feature := range spec.Features {
		featuresByName[feature.Name] = append(featuresByName[feature.Name], feature)
	}
	for _, name := range rawNames {
		feature := featuresByName[name][0]
		feature.IsRaw, feature.CategoryNumber = true, 0
		featuresByName[name] = []Column{feature}
	}
	spec.Features = nil
	for _, name := range append(names, timeColumns...) {
		spec.Features = append(spec.Features, featuresByName[name]...)
	}
	return err
}

func (d Definition) orderInputs(spec *Spec, names []string) ([]string, error) {
	if d.Inputs == nil && d.hasGraph() && spec.ColumnOrder == nil && len(names) > 1 {
		return nil, errors.New("inputs is missing: without sample_data, list the columns in the order in which the layers read them")
	} else if d.Inputs == nil {
		return names, nil
	}
	ordered, err := selectInputs("inputs", d.Inputs, names)
	if i := slices.IndexFunc(names, func(name string) bool { return !slices.Contains(ordered, name) }); err == nil && i >= 0 {
		err = fmt.Errorf("inputs lacks the column %q: list it, or leave it out of fields", names[i])
	}
	return ordered, err
}

// selectInputs returns the names that each pattern matches, in the order of the patterns.
func selectInputs(key string, patterns, names []string) (selected []string, err error) {
	isSelected := map[string]bool{}
	for _, pattern := range patterns {
		matches := (&csvfile.Table{Names: names}).MatchColumns(pattern)
		if len(matches) == 0 {
			return nil, fmt.Errorf("%s lists %q, which matches none of the features %.40q", key, pattern, names)
		}
		for _, name := range matches {
			if isSelected[name] {
				return nil, fmt.Errorf("%s lists the column %q twice", key, name)
			}
			isSelected[name], selected = true, append(selected, name)
		}
	}
	return selected, nil
}
