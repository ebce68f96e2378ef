package command

import (
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// NewProgressBar returns a bar on standard error, which is visible only on a
// terminal. A totalCount of -1 means unknown.
func NewProgressBar(description string, totalCount int) *progressbar.ProgressBar {
	return progressbar.NewOptions(totalCount, progressbar.OptionSetDescription(description), progressbar.OptionShowCount(),
		progressbar.OptionSetWriter(os.Stderr), progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionClearOnFinish(), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
}

// StageProgress shows one bar at a time.
type StageProgress struct{ bar *progressbar.ProgressBar }

func (p *StageProgress) StartStage(description string, totalCount int) (advance func(count int)) {
	p.FinishStage()
	bar := NewProgressBar(description, totalCount)
	p.bar = bar
	return func(count int) { _ = bar.Add(count) }
}

func (p *StageProgress) FinishStage() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
