package cli

import (
	"log/slog"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/internal/base/ioqueue"
)

// serverCommandPaths are the commands that must keep serving whatever happens to the reader of their output.
var serverCommandPaths = []string{"fedfence ledger", "fedfence aggregator", "fedfence witness", "fedfence portal", "fedfence up", "fedfence study dashboard"}

// configureOutput queues the output of a server. Any other command keeps the back pressure and the SIGPIPE of a pipeline.
// The process must call flush before it exits, with its last message for standard error.
func configureOutput(root *cobra.Command, arguments []string) (flush func(lastMessage string)) {
	if cmd, _, err := root.Find(arguments); err != nil || !slices.Contains(serverCommandPaths, cmd.CommandPath()) {
		return func(lastMessage string) {
			if lastMessage != "" {
				_, _ = os.Stderr.WriteString(lastMessage) // No other destination exists for the error.
			}
		}
	}
	// A write then fails with EPIPE. Child processes would inherit signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	output := &ioqueue.Writer{Destination: os.Stdout}
	errorOutput := &ioqueue.Writer{Destination: os.Stderr, ReportDrops: func(recordCount int64) {
		slog.Warn("log records were dropped, because standard error did not accept them", "record_count", recordCount)
	}}
	root.SetOut(output)
	root.SetErr(errorOutput)
	root.PersistentPreRunE = newLoggingHook(errorOutput)
	return func(lastMessage string) {
		output.FlushRecords("")
		errorOutput.FlushRecords(lastMessage)
	}
}
