package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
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

// runUntilStalled shows a progress bar with one step per call of reportProgress,
// and ends the context of run once there has been no call for --timeout.
func runUntilStalled(cmd *cobra.Command, description string, stepCount int, run func(ctx context.Context, reportProgress func()) error) error {
	timeout, err := cmd.Flags().GetDuration(timeoutFlag)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("no progress for the --%s of %s", timeoutFlag, timeout)) })
	defer timer.Stop()
	var progress stageProgress
	defer progress.finishStage()
	advance := progress.startStage(description, stepCount)
	return run(ctx, func() {
		timer.Reset(timeout)
		advance(1)
	})
}
