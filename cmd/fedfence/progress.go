package main

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// newProgressBar returns a bar on standard error, which is visible only on a
// terminal. A totalCount of -1 means unknown.
func newProgressBar(description string, totalCount int) *progressbar.ProgressBar {
	return progressbar.NewOptions(totalCount, progressbar.OptionSetDescription(description), progressbar.OptionShowCount(),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
}

// stageProgress shows one bar at a time.
type stageProgress struct{ bar *progressbar.ProgressBar }

func (p *stageProgress) startStage(description string, totalCount int) (advance func(count int)) {
	p.finishStage()
	bar := newProgressBar(description, totalCount)
	p.bar = bar
	return func(count int) { _ = bar.Add(count) }
}

func (p *stageProgress) finishStage() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
