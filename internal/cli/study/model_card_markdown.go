package study

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/cli/display"
	"github.com/vuong-health-commons/fedfence/internal/consent/privacy"
)

// markdownDocument has users' text only in code blocks, where no renderer interprets it.
type markdownDocument struct{ strings.Builder }

func (d *markdownDocument) addParagraph(format string, arguments ...any) {
	fmt.Fprintf(d, format+"\n\n", arguments...)
}

func (d *markdownDocument) addCodeBlock(text string) {
	fence := "```"
	for strings.Contains(text, fence) {
		fence += "`"
	}
	d.addParagraph("%stext\n%s\n%[1]s", fence, strings.TrimRight(text, "\n"))
}

// addTable aligns the tab-separated columns that printText writes.
func (d *markdownDocument) addTable(printText func(io.Writer)) {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	printText(table)
	_ = table.Flush() // A strings.Builder does not fail.
	d.addCodeBlock(text.String())
}

func (c *CardRecord) formatMarkdown() string {
	var d markdownDocument
	// A study's name has no backtick.
	d.addParagraph("# Model card: `%s`, version %d", c.Study.Name, c.Model.Version)
	d.addTable(c.printModel)

	d.addParagraph("## Privacy")
	switch {
	case c.Study.BenchmarkCluster:
		d.addParagraph("**None.** The study ran on a benchmark cluster, whose servers save their noise.")
	case c.Privacy == nil:
		d.addParagraph("**None.** No noise was added, so the model and the results may reveal patients' records.")
	default:
		d.addParagraph("**ε = %s at δ = %g** for each patient's records, over all versions and results of the study together. "+
			"That is the largest budget in the terms, and the ledger lets no patient exceed the one that they signed. "+
			"It does not hide who took part from the exchange, whose aggregators also see each update.", c.Privacy.FormatBudget(), privacy.Delta)
	}

	d.addParagraph("## Results of this model")
	if len(c.Results) == 0 {
		d.addParagraph("None: no query has run on these parameters.")
	}
	for _, result := range c.Results {
		d.addTable(result.printText)
	}
	if len(c.OtherResults) > 0 {
		d.addParagraph("## Other results of the study\n\nThese queries ran while the study had other parameters.")
	}
	for _, result := range c.OtherResults {
		d.addTable(result.printText)
	}

	d.addParagraph("## Settings\n\nThese are the study's when the card was written. An amendment may have changed them since a version.")
	d.addTable(c.Study.printSettings)

	d.addParagraph("## Terms\n\nThis version was published under terms version %d. A revocation ends a patient's contributions, and changes no earlier version.", max(c.Model.TermsVersion, 1))
	for _, terms := range c.Terms {
		d.addTable(terms.PrintAllLanguages)
	}

	d.addParagraph("## Receipt\n\nIt proves that the ledger has this version and its hash. Save it as a file, and run `fedfence verify FILE` with the exchange's `cluster.json`. " +
		"It does not prove the rest of this card.")
	d.addCodeBlock(c.Receipt)
	return strings.TrimSuffix(d.String(), "\n")
}

func (c *CardRecord) printModel(writer io.Writer) {
	fmt.Fprintf(writer, "Title:\t%s\nParameters:\t%d\n", c.Study.Title, c.Study.ParameterCount)
	if t := c.Training; t != nil {
		fmt.Fprintf(writer, "Task:\t%s\nLayers:\t%s\nDevice training:\tSGD, initial learning rate %v, batch size %d, epochs %d, holdout %v\n",
			t.Task, t.Architecture, t.LearningRate, t.BatchSize, t.EpochCount, t.HoldoutShare)
	}
	if c.TrainedVersion == 0 {
		fmt.Fprintln(writer, "Training:\tnone: these are the study's initial parameters")
	} else {
		fmt.Fprintf(writer, "Training:\tthrough version %d\n", c.TrainedVersion)
	}
	if c.Model.Version > 0 {
		fmt.Fprintf(writer, "Published:\t%s, at position %d\n", command.FormatTime(c.Model.PublishTimeMs), c.Model.PinnedPosition)
	}
	if c.Model.Version > 0 && c.Model.SourceVersion == nil {
		fmt.Fprintf(writer, "Contributors:\t%s in the round of this version\n", c.Model.formatContributors())
	}
	fmt.Fprintf(writer, "Hash in the ledger:\t%s\nHash from 'model get':\t%s\n", c.Model.ModelHash, c.Model.FileHash)
	display.PrintBenchmarkNotice(writer, c.Study.BenchmarkCluster)
}
