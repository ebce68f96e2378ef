// Command generatedtables prints seeded terms and tables as JSON lines, with Go's results, which the Python tests compare with their own.
package main

import (
	"encoding/json"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const tableCount, rowCount = 3000, 30

var (
	names     = []string{"a", "b", "c"}
	operators = []string{"=", "!=", "<", "<=", ">", ">="}
	numbers   = strings.Fields("0 1 6 06 1.0 0.5 2.5 2.50 5.7 18 200 500 999 -99 -999 999.9 -3 1000 1.125 1882 01882 345.1 345.10")
	words     = strings.Split("yes|no|Yes|NO|Y|n|true|False|Có|không|F|Female|AA|Aa|A|AB|I|II|current|every day|Nữ|V10|UNK|NA|∅|Straße", "|")
	spellings = strings.Split("|?|nan|#REF!|Not reported|.|-|--|+|inf|1e999|1e39|0x10|1_000|1e2|1.0e+00|6,0e+00|1,000|1.000|12,400|1.234,5|1,234.5|1 882|1'000|>89|55 y|１|STRASSE", "|")
)

type table struct {
	Seed             uint64     `json:"seed"`
	Terms            []byte     `json:"terms"`
	DecimalSeparator string     `json:"decimal_separator"`
	Rows             [][]string `json:"rows"`
	// Eligible has null for an error.
	Eligible []*bool `json:"eligible"`
	// Statistics has the vector of each row's first cell, or null for an error.
	Query        *query.Statistics `json:"query"`
	Statistics   [][]float64       `json:"statistics"`
	AmendedTerms []byte            `json:"amended_terms"`
	IsNarrowing  bool              `json:"is_narrowing"`
}

type generator struct{ *rand.Rand }

func (g generator) drawText(pools ...[]string) string {
	pool := pools[g.IntN(len(pools))]
	return pool[g.IntN(len(pool))]
}

func (g generator) drawSet(maxCount int) (values []string) {
	for range maxCount {
		values = append(values, g.drawText(numbers, words))
	}
	return slices.Compact(slices.Sorted(slices.Values(values)))
}

func (g generator) drawColumn(name, columnType string) cells.Column {
	column := cells.Column{Name: name, Type: columnType, MissingCodes: g.drawSet(g.IntN(3))}
	if columnType == cells.TypeCategory {
		column.Values = g.drawSet(1 + g.IntN(12))
	} else if columnType == cells.TypeNumber && g.IntN(2) == 0 {
		column.Min, column.Max = float64(-g.IntN(2)*100), float64(int(6)<<g.IntN(10))
	}
	return column
}

// drawCell returns one of likely or another value, often in another spelling.
func (g generator) drawCell(likely []string) string {
	cell := g.drawText(likely, likely, numbers, words, spellings, []string{strconv.FormatFloat(g.NormFloat64()*100, 'f', g.IntN(5), 64)})
	return g.drawText([]string{cell}, []string{
		" " + cell + "\u00a0", strings.ToUpper(cell), strings.ToLower(cell), `"` + cell + `"`, cell + "\u200b", cell + ".0", cell + "0", "0" + cell, "<b>" + cell + "</b>",
		strings.NewReplacer(".", ",", "-", "\u2212", "ó", "o\u0301", " ", "  ").Replace(cell),
	})
}

func (g generator) drawTerms() (_ *protocol.Terms, likely []string) {
	terms := &protocol.Terms{Purpose: "research", Currency: "USD", MinContributorCount: 1, Fields: []protocol.Field{{Name: "all", Columns: names}}, Texts: []protocol.Text{{Language: "en"}}}
	for _, name := range names {
		terms.Columns = append(terms.Columns, g.drawColumn(name, g.drawText([]string{cells.TypeNumber, cells.TypeCategory, cells.TypeText})))
	}
	for _, column := range terms.Columns[:1+g.IntN(2)] {
		criterion := protocol.Criterion{Column: column.Name, Operator: g.drawText(operators), Value: g.drawText(numbers)}
		if column.Type == cells.TypeText || g.IntN(3) == 0 {
			criterion.Operator, criterion.Value = g.drawText(operators[:2]), g.drawText(words, append(slices.Clip(column.Values), criterion.Value))
		}
		terms.Criteria, likely = append(terms.Criteria, criterion), slices.Concat(likely, column.Values, column.MissingCodes, []string{criterion.Value})
	}
	if g.IntN(3) == 0 {
		terms.Columns = nil
		if marker := protocol.NewCodeCriterion(names[0]); g.IntN(3) == 0 && terms.Criteria[0] != marker {
			terms.Criteria = append(terms.Criteria, marker)
		}
	}
	return terms, likely
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func generateTable(seed uint64) table {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	drawn, likely := g.drawTerms()
	result := table{Seed: seed, Terms: requireValue(drawn.Marshal()), DecimalSeparator: g.drawText([]string{cells.DecimalPoint, cells.DecimalComma})}
	terms := requireValue(protocol.ParseTerms(result.Terms))
	if i := g.IntN(len(names)); drawn.Columns != nil {
		drawn.Columns[i] = g.drawColumn(names[i], drawn.Columns[i].Type)
	}
	result.AmendedTerms, result.IsNarrowing = requireValue(drawn.Marshal()), protocol.CheckNarrowing(terms, drawn) == nil
	result.Query = &query.Statistics{Columns: []query.Column{{Name: names[0], Range: query.Range{Max: 1000}, BinCount: 4}}}
	if g.IntN(2) == 0 {
		result.Query.Columns[0] = query.Column{Name: names[0], Categories: g.drawSet(8)}
	}
	matcher := protocol.NewMatcher(terms.Criteria, result.DecimalSeparator)
	for range rowCount {
		row := []string{g.drawCell(likely), g.drawCell(likely), g.drawCell(likely)}
		var eligible *bool
		if isEligible, err := matcher.MatchesRecord(func(i int) (string, error) { return row[slices.Index(names, terms.Criteria[i].Column)], nil }); err == nil {
			eligible = &isEligible
		}
		var values []float64
		if cleared, err := query.ClearMissingCells(map[string][]string{names[0]: row[:1]}, terms.Columns); err == nil {
			values, _ = result.Query.ComputeValues(cleared) // An error gives nil.
		}
		result.Rows, result.Eligible, result.Statistics = append(result.Rows, row), append(result.Eligible, eligible), append(result.Statistics, values)
	}
	return result
}

func main() {
	encoder := json.NewEncoder(os.Stdout)
	for seed := range uint64(tableCount) {
		if err := encoder.Encode(generateTable(seed)); err != nil {
			log.Fatal(err)
		}
	}
}
