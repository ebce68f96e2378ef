package csvfile

import (
	"path"
	"slices"
	"strings"

	"github.com/vuong-health-commons/fedfence/model/cells"
)

// FoldName returns name in lower case, with an underscore for each run of white space.
func FoldName(name string) string {
	return strings.ToLower(strings.Join(strings.Fields(name), "_"))
}

// CollapseName is FoldName that also treats underscores as white space. It maps
// distinct columns, such as drug_1 and drug___1, to one name.
func CollapseName(name string) string { return FoldName(strings.ReplaceAll(name, "_", " ")) }

// MatchColumns returns the names that a column name or a path.Match pattern
// selects. It compares by FoldName only if nothing matches as written, so
// folding never adds columns to a match.
func (t *Table) MatchColumns(pattern string) []string {
	pattern = cells.CleanText(pattern)
	folded := FoldName(pattern)
	// Names precede patterns, because a name such as "mass [kg]" is also a pattern.
	if indexes, err := t.FindColumns([]string{pattern}); err == nil && pattern != "" {
		return []string{t.Names[indexes[0]]}
	}
	matches := t.filterNames(func(name string) bool { return matchPattern(pattern, name) })
	// Folding would turn the character class [A-Z] into another one.
	if len(matches) > 0 || strings.Contains(pattern, "[") || !strings.ContainsAny(pattern, "*?") {
		return matches
	}
	return t.filterNames(func(name string) bool { return matchPattern(folded, FoldName(name)) })
}

// ListSimilarNames returns the names that have the same FoldName as another, different name.
func (t *Table) ListSimilarNames() (names []string) {
	spellings := map[string][]string{}
	for _, name := range t.Names {
		spellings[FoldName(name)] = append(spellings[FoldName(name)], name)
	}
	for _, name := range t.Names {
		if slices.ContainsFunc(spellings[FoldName(name)], func(other string) bool { return other != name }) {
			names = append(names, name)
		}
	}
	return names
}

func (t *Table) filterNames(isMatch func(name string) bool) []string {
	return slices.DeleteFunc(slices.Clone(t.Names), func(name string) bool { return name == "" || !isMatch(name) })
}

func matchPattern(pattern, name string) bool {
	// To path.Match, a slash is a separator that no wildcard matches.
	isMatch, err := path.Match(strings.ReplaceAll(pattern, "/", "\x00"), strings.ReplaceAll(name, "/", "\x00"))
	return err == nil && isMatch
}
