package benchmark

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/usage"
)

func newBenchRecordCommand() *cobra.Command {
	var nodeDirectories []string
	var historyPath string
	step := newBenchStep("record", "Record the CPU time and memory of this machine's servers", func(ctx context.Context, run *config.Run) error {
		if delay := time.Since(time.UnixMilli(run.StartTimeMs)); delay > 0 {
			return fmt.Errorf("--start-time-ms %d passed %v ago: the recorder must run for the whole timed phase", run.StartTimeMs, delay)
		}
		sample, err := usage.NewMachineSampler(nodeDirectories)
		if err != nil {
			return err
		}
		recorder, err := run.CreateHistory(config.HistoryFile{Path: historyPath, Count: 1})
		if err != nil {
			return err
		}
		return errors.Join(usage.RecordUsage(ctx, run.GetTimedPhase(), sample, recorder), recorder.Close())
	})
	step.getClusterDirectory = func() string { return nodeDirectories[0] }
	step.addStartTimeFlag()
	step.Flags().StringArrayVar(&nodeDirectories, "node", nil, "node `directory` of a server on this machine (repeatable)")
	step.Flags().StringVar(&historyPath, "history", "", "write the usage to `file`, for 'fedfence bench collect --usage'")
	step.requireFlags("node", "history")
	return step.Command
}
