package study

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"gonum.org/v1/gonum/stat"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/training/simulation"
	"github.com/vuong-health-commons/fedfence/model/query"
)

const plotWidth = 50

var scoredRowsNames = map[string]string{"test_data": "the test data", "holdout": "the held-out rows", "training_data": "the training rows (--test-data takes others)"}

func listScoreNames(scores simulation.Scores) []string {
	return slices.DeleteFunc(slices.Clone(simulation.ScoreNames), func(name string) bool { _, isSet := scores[name]; return !isSet })
}

func formatScores(scores simulation.Scores) (text string) {
	for _, name := range listScoreNames(scores) {
		text += fmt.Sprintf("  %s %#.4g", name, scores[name])
	}
	return text
}

func (r SimulatedRound) formatLine() string {
	line := fmt.Sprintf("round %3d  version %3d  included %3d  excluded %3d  dropped out %3d", r.Number, r.Version, r.IncludedCount, r.ExcludedCount, r.DroppedCount)
	switch {
	case r.AbortReason != "":
		line = fmt.Sprintf("round %3d  aborted: %s", r.Number, r.AbortReason)
	case r.QueryKind != "":
		line += "  (" + query.FormatKind(r.QueryKind) + ")"
	case r.ClippedShare != nil:
		line += fmt.Sprintf("  clipped %3.0f%%", 100**r.ClippedShare)
	}
	if line += formatScores(r.Scores); r.FailureCount > 0 {
		line += fmt.Sprintf("  (%d devices failed, one with: %s)", r.FailureCount, r.FirstFailure)
	}
	return line
}

func printTrials(output io.Writer, trialsBySetting [][]*TrialRecord, isComparison bool) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if first := trialsBySetting[0][0]; isComparison {
		printComparison(writer, trialsBySetting)
	} else {
		fmt.Fprintf(writer, "%d versions from %d devices in %.2f s. Training ended: %s.\nOn %s:%s\n",
			first.VersionCount, first.DeviceCount, first.ElapsedSeconds, first.StopReason, scoredRowsNames[first.ScoredOn], formatScores(first.Scores))
	}
	for _, trials := range trialsBySetting {
		if trials[0].Refusal != "" {
			fmt.Fprintf(writer, "\n'study create' would refuse %s: %s\n", getSettingLabel(trials), trials[0].Refusal)
		}
		if failure := findFailure(trials); isComparison && failure != "" {
			fmt.Fprintf(writer, "\nDevices of %s failed, one with: %s\n", getSettingLabel(trials), command.UserText(failure))
		}
		if stop := slices.MinFunc(trials, func(a, b *TrialRecord) int { return cmp.Compare(a.VersionCount, b.VersionCount) }); isComparison && stop.EndedEarly {
			fmt.Fprintf(writer, "\nA trial of %s ended after %d versions: %s.\n", getSettingLabel(trials), stop.VersionCount, stop.StopReason)
		}
		printSimulatedResults(writer, trials)
	}
	return writer.Flush()
}

func findFailure(trials []*TrialRecord) (failure string) {
	for _, trial := range trials {
		for _, round := range trial.Rounds {
			failure = cmp.Or(failure, round.FirstFailure)
		}
	}
	return failure
}

func getSettingLabel(trials []*TrialRecord) command.UserText {
	return command.UserText(cmp.Or(trials[0].label, "the study file"))
}

func listScores(trials []*TrialRecord, name string) (values []float64) {
	for _, trial := range trials {
		if value, isSet := trial.Scores[name]; isSet {
			values = append(values, value)
		}
	}
	return values
}

func formatMean(values []float64) string {
	switch mean, deviation := stat.MeanStdDev(values, nil); len(values) {
	case 0:
		return "-"
	case 1:
		return fmt.Sprintf("%#.4g", mean)
	default:
		return fmt.Sprintf("%#.4g ± %.2g", mean, deviation)
	}
}

// printComparison prints a pooled fit once for the consecutive settings that share it.
func printComparison(writer io.Writer, trialsBySetting [][]*TrialRecord) {
	first, allScores := trialsBySetting[0][0], simulation.Scores{}
	for _, trials := range trialsBySetting {
		maps.Copy(allScores, trials[0].PooledScores)
	}
	names := listScoreNames(allScores)
	fmt.Fprintf(writer, "\nMean and standard deviation of %d trials, on %s:\n\nSETTING\tDEVICES\tVERSIONS\t%s\n",
		len(trialsBySetting[0]), scoredRowsNames[first.ScoredOn], strings.ToUpper(strings.Join(names, "\t")))
	for i, trials := range trialsBySetting {
		var versionTotal uint64
		var cells, pooledCells []string
		for _, trial := range trials {
			versionTotal += trial.VersionCount
		}
		for _, name := range names {
			cells = append(cells, formatMean(listScores(trials, name)))
			pooledCells = append(pooledCells, formatMean(listScores([]*TrialRecord{{Scores: trials[0].PooledScores}}, name)))
		}
		fmt.Fprintf(writer, "%s\t%d\t%.4g\t%s\n", getSettingLabel(trials), trials[0].DeviceCount, float64(versionTotal)/float64(len(trials)), strings.Join(cells, "\t"))
		if i+1 == len(trialsBySetting) || !maps.Equal(trials[0].PooledScores, trialsBySetting[i+1][0].PooledScores) {
			fmt.Fprintf(writer, "pooled fit\t\t\t%s\n", strings.Join(pooledCells, "\t"))
		}
	}
	if len(names) > 0 {
		plotScore(writer, trialsBySetting, names[0])
	}
}

// plotScore draws one line for each setting, on a common axis.
func plotScore(writer io.Writer, trialsBySetting [][]*TrialRecord, name string) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, trials := range trialsBySetting {
		for _, value := range listScores(append(slices.Clip(trials), &TrialRecord{Scores: trials[0].PooledScores}), name) {
			low, high = min(low, value), max(high, value)
		}
	}
	findColumn := func(value float64) int { return int(math.Round((value - low) / cmp.Or(high-low, 1) * (plotWidth - 1))) }
	fmt.Fprintf(writer, "\n%s of each trial (o, or O for several) and of the pooled fit (|):\n\n", name)
	for _, trials := range trialsBySetting {
		line := []rune(strings.Repeat("·", plotWidth))
		for _, value := range listScores(trials, name) {
			if column := findColumn(value); line[column] == '·' {
				line[column] = 'o'
			} else {
				line[column] = 'O'
			}
		}
		if pooled, isSet := trials[0].PooledScores[name]; isSet {
			// The mark is between two columns, so it hides no trial.
			line = slices.Insert(line, findColumn(pooled)+1, '|')
		}
		fmt.Fprintf(writer, "%s\t%s\n", getSettingLabel(trials), string(line))
	}
	fmt.Fprintf(writer, "\t%#-*.4g%#*.4g\n", plotWidth/2, low, plotWidth/2+1, high)
}
