package samples

import (
	"maps"
	"math"
	"slices"

	"github.com/vuong-health-commons/fedfence/client/samples/ucum"
	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// anyDay is the first day of a code whose value has no time.
const anyDay = day(math.MinInt32)

// need is what the mandates together ask of one code.
type need struct {
	prefix   string
	firstDay day
	// units are those of the columns of numbers, and acceptsText is set if another column reads the code.
	units       []string
	acceptsText bool
	// details has the units and texts that were accepted so far.
	details map[[2]string]*detail
}

// needSet is by code.
type needSet map[string]*need

func getFirstDay(table protocol.SampleTable, source protocol.SampleSource, today day) day {
	if protocol.IsConstantCode(source.Code) {
		return anyDay
	}
	return today - day(table.CountDays(source))
}

func getDeclaration(terms *protocol.Terms, source protocol.SampleSource) cells.Column {
	name := source.ListColumnNames()[0]
	return terms.Columns[slices.IndexFunc(terms.Columns, func(column cells.Column) bool { return column.Name == name })]
}

func (d *directory) buildNeeds(signed []*protocol.Terms, today day) needSet {
	needs := needSet{}
	for _, terms := range signed {
		for _, source := range terms.Samples.Sources {
			if needs[source.Code] == nil {
				needs[source.Code] = &need{prefix: d.derivePrefix(source.Code), firstDay: today, details: map[[2]string]*detail{}}
			}
			n, declaration := needs[source.Code], getDeclaration(terms, source)
			n.firstDay = min(n.firstDay, getFirstDay(terms.Samples, source, today))
			if source.NeedsUnit(declaration.Type) {
				n.units = append(n.units, declaration.Unit)
			} else {
				n.acceptsText = true
			}
		}
	}
	return needs
}

func (s needSet) mapFirstDays() map[string]day {
	firstDays := map[string]day{}
	for code, n := range s {
		firstDays[code] = n.firstDay
	}
	return firstDays
}

// restrictHistory returns the part of history that the needs still cover.
func (s needSet) restrictHistory(history map[string]day) map[string]day {
	restricted := s.mapFirstDays()
	maps.DeleteFunc(restricted, func(code string, _ day) bool {
		_, found := history[code]
		return !found
	})
	for code, firstDay := range restricted {
		restricted[code] = max(firstDay, history[code])
	}
	return restricted
}

// getDetail refuses a unit, or a text, that no column of the code can use.
func (n *need) getDetail(code, unit, text string) (*detail, error) {
	key := [2]string{unit, text}
	if known := n.details[key]; known != nil {
		return known, nil
	}
	accepted := &detail{Unit: unit, Text: text}
	var err error
	for _, columnUnit := range n.units {
		if _, err = accepted.newConversion(code, columnUnit); err == nil || n.acceptsText {
			const maxCachedCount = 1000
			if err = nil; len(n.details) < maxCachedCount {
				n.details[key] = accepted
			}
			break
		}
	}
	return accepted, err
}

func (d *detail) newConversion(code, unit string) (ucum.Conversion, error) {
	if d.Text != "" {
		return ucum.Conversion{}, newTextError(code, unit)
	}
	return FindKind(code).NewConversion(d.Unit, unit)
}
