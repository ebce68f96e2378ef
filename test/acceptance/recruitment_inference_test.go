package acceptance

import (
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var integerPattern = regexp.MustCompile(`\b[0-9]+\b`)

// featureSet holds numbers by their path in a response. An absent feature is 0.
type featureSet map[string]float64

// observation is what a researcher reads after one recruit's round.
type observation struct {
	features   featureSet
	isEligible bool
}

// addValue flattens a JSON value. A string gives its length, and the JSON or the integers in it.
func (f featureSet) addValue(path string, value any) {
	switch value := value.(type) {
	case float64:
		f[path] = value
	case bool:
		f.addValue(path, fmt.Sprintf("is %t", value))
	case []any:
		for index, element := range value {
			f.addValue(fmt.Sprint(path, ".", index), element)
		}
	case map[string]any:
		delete(value, "sums") // They are the model's values in the version of a query.
		for key, element := range value {
			f.addValue(path+"."+key, element)
		}
	case string:
		f[path+".length"] = float64(len(value))
		var decoded any
		if json.Unmarshal([]byte(value), &decoded) == nil {
			f.addValue(path, decoded)
		} else if strings.ContainsAny(value, " \n") {
			for index, digits := range integerPattern.FindAllString(value, -1) {
				f[fmt.Sprint(path, ".", index)], _ = strconv.ParseFloat(digits, 64)
			}
		}
	}
}

// addDifferences returns a copy of f that also has each feature's change since previous.
func (f featureSet) addDifferences(previous featureSet) featureSet {
	extended := maps.Clone(f)
	for path, value := range f {
		extended[path+".difference"] = value - previous[path]
	}
	return extended
}

type classCounts struct{ eligible, ineligible int }

// countClasses returns the numbers of patients by feature and value.
func countClasses(observations []observation) map[string]map[float64]classCounts {
	histograms := make(map[string]map[float64]classCounts)
	for _, o := range observations {
		for path := range o.features {
			if histograms[path] == nil {
				histograms[path] = make(map[float64]classCounts)
			}
		}
	}
	for path, histogram := range histograms {
		for _, o := range observations {
			counts := histogram[o.features[path]]
			if o.isEligible {
				counts.eligible++
			} else {
				counts.ineligible++
			}
			histogram[o.features[path]] = counts
		}
	}
	return histograms
}

// decisionStump classifies a patient by comparing one feature with a threshold.
type decisionStump struct {
	feature         string
	threshold       float64
	isEligibleAbove bool
	correctCount    int
}

func fitDecisionStump(observations []observation) (best decisionStump) {
	for path, histogram := range countClasses(observations) {
		correctCount := 0 // With isEligibleAbove.
		for _, counts := range histogram {
			correctCount += counts.eligible
		}
		for _, value := range slices.Sorted(maps.Keys(histogram)) {
			correctCount += histogram[value].ineligible - histogram[value].eligible
			if count := max(correctCount, len(observations)-correctCount); count > best.correctCount {
				best = decisionStump{path, value, count == correctCount, count}
			}
		}
	}
	return best
}

// countCorrectGuesses classifies each batch of patients with the stump that fits all earlier ones best.
func countCorrectGuesses(observations []observation) (correctCount int) {
	const batchSize = 20
	for start := 0; start < len(observations); start += batchSize {
		stump := fitDecisionStump(observations[:start])
		for _, o := range observations[start : start+batchSize] {
			if isAbove := o.features[stump.feature] > stump.threshold; (isAbove == stump.isEligibleAbove) == o.isEligible {
				correctCount++
			}
		}
	}
	return correctCount
}

// listConclusiveFeatures returns the features with a value that occurs in only one class, too often for chance.
func listConclusiveFeatures(observations []observation) (paths []string) {
	const minPatientCount = 28
	for path, histogram := range countClasses(observations) {
		for _, counts := range histogram {
			if min(counts.eligible, counts.ineligible) == 0 && counts.eligible+counts.ineligible >= minPatientCount {
				paths = append(paths, path)
			}
		}
	}
	slices.Sort(paths)
	return slices.Compact(paths)
}
