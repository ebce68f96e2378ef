// Command promisecheck records what real clients send and receive while nodes
// fail, and checks the record against fedfence's documented promises. It calls
// the product only through the public packages, and shares no checking code with it.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/faults"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/rules"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/workload"
)

type options struct {
	outputDirectory string
	patientCount    int
	printJSON       bool
}

func main() {
	var o options
	root := &cobra.Command{Use: "promisecheck", Short: "Check fedfence's promises under faults", SilenceUsage: true}
	root.PersistentFlags().StringVar(&o.outputDirectory, "output", os.TempDir(), "existing `directory` for the evidence of failed runs")
	root.PersistentFlags().IntVar(&o.patientCount, "patients", 200, "`count` of patients, each with a device in each study (at least 100)")
	root.PersistentFlags().BoolVar(&o.printJSON, "json", false, "print each report as one line of JSON")
	root.PersistentPreRunE = func(*cobra.Command, []string) error {
		if o.patientCount < 100 {
			return fmt.Errorf("--patients is %d, expected at least 100", o.patientCount)
		}
		return nil
	}
	root.AddCommand(o.newLocalCommand(), o.newRemoteCommand(), &cobra.Command{
		Use: "verify TRACE", Short: "Check a saved trace again", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			t, err := trace.LoadFile(arguments[0])
			if err != nil {
				return err
			}
			return o.checkTrace(arguments[0], t)
		},
	})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

// localOptions are the flags of the command local.
type localOptions struct {
	*options
	program, releasedProgram, objectStorePath, filter string
	gatewayCount, passCount, shardIndex, shardCount   int
	siteRoundTrip                                     time.Duration
	endsWithRestore                                   bool
}

func (o *options) newLocalCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "local", Short: "Start clusters on this machine, and inject every kind of fault", Args: cobra.NoArgs}
	local := localOptions{options: o}
	cmd.Flags().StringVar(&local.program, "fedfence", "", "`path` of the fedfence binary (default: build it from this module)")
	cmd.Flags().StringVar(&local.releasedProgram, "upgrade-from", "", "`path` of release 1716145b: start it, without a log archive and a witness, and upgrade under load and faults")
	cmd.Flags().StringVar(&local.objectStorePath, "object-store", "", "`path` of an object-store.json that names an empty bucket, for a single run")
	ledgerCounts := cmd.Flags().IntSlice("ledgers", []int{3, 5}, "replica `counts`")
	seeds := cmd.Flags().UintSlice("seeds", []uint{1}, "`seeds` of the fault schedule and the clients; one run for each seed and replica count")
	cmd.Flags().IntVar(&local.passCount, "passes", 1, "how often each fault is injected in a run")
	cmd.Flags().StringVar(&local.filter, "faults", "", "inject only the faults whose names match this regular `expression`")
	cmd.Flags().IntVar(&local.gatewayCount, "gateways", 1, "`count` of gateways; above 3, writes avoid the voters")
	cmd.Flags().IntVar(&local.shardCount, "shard-count", 1, "`count` of runs that divide the faults among them")
	cmd.Flags().IntVar(&local.shardIndex, "shard-index", 0, "`index` of this run, below --shard-count")
	cmd.Flags().DurationVar(&local.siteRoundTrip, "site-round-trip", 0, "divide the nodes among three sites, with this round trip between them")
	cmd.Flags().BoolVar(&local.endsWithRestore, "restore", false, "end with the loss of every ledger disk and a restore, instead of the revocation of nodes")
	cmd.MarkFlagsMutuallyExclusive("upgrade-from", "restore")
	cmd.MarkFlagsMutuallyExclusive("upgrade-from", "site-round-trip")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if local.shardIndex < 0 || local.shardIndex >= local.shardCount {
			return fmt.Errorf("--shard-index is %d, expected 0 to %d", local.shardIndex, local.shardCount-1)
		}
		ctx := cmd.Context()
		if local.program == "" {
			directory, err := os.MkdirTemp("", "promisecheck-build-")
			if err != nil {
				return err
			}
			defer os.RemoveAll(directory)
			if local.program, err = buildProgram(ctx, directory); err != nil {
				return err
			}
		}
		for _, seed := range *seeds {
			for _, ledgerCount := range *ledgerCounts {
				err = errors.Join(err, o.recordAndCheck(fmt.Sprintf("ledgers-%d-seed-%d", ledgerCount, seed), func(t *trace.Trace, directory string) error {
					return local.recordRun(ctx, t, filepath.Join(directory, "cluster"), ledgerCount, uint64(seed))
				}))
			}
		}
		return err
	}
	return cmd
}

func (o localOptions) recordRun(ctx context.Context, t *trace.Trace, directory string, ledgerCount int, seed uint64) (err error) {
	schedule := faults.Schedule{Seed: seed, PassCount: o.passCount, ShardIndex: o.shardIndex, ShardCount: o.shardCount, EndsWithRestore: o.endsWithRestore}
	if schedule.Filter, err = regexp.Compile(o.filter); err != nil {
		return fmt.Errorf("--faults: %w", err)
	}
	var cluster *faults.Cluster
	clusterOptions := faults.Options{Program: cmp.Or(o.releasedProgram, o.program), Directory: directory, LedgerCount: ledgerCount, GatewayCount: o.gatewayCount, SiteRoundTrip: o.siteRoundTrip}
	load := workload.Options{ClusterDirectory: directory, PatientCount: o.patientCount, Seed: seed, CreatesSegments: true}
	if o.releasedProgram != "" {
		load.UpgradeCluster = func() error { return cluster.UpgradeNodes(ctx, o.program, seed) }
	} else {
		clusterOptions.HasWitness = true
		if clusterOptions.ArchiveDirectory, err = filepath.Abs(directory + "-archive"); err != nil {
			return err
		}
	}
	t.HasFaultSchedule = true
	if cluster, err = faults.StartCluster(ctx, t, clusterOptions); err != nil {
		return err
	}
	defer cluster.KillNodesAndCheckLogs()
	if o.objectStorePath != "" {
		if err := cluster.UseObjectStore(ctx, o.objectStorePath); err != nil {
			return err
		}
	}
	return workload.ApplyLoad(ctx, t, load, func(setPeak func(bool)) error {
		return cluster.InjectFaults(ctx, schedule, setPeak)
	})
}

func (o *options) newRemoteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "remote CLUSTER_DIRECTORY", Short: "Check a running cluster while another program injects faults", Args: cobra.ExactArgs(1),
		Long: "Check a running test cluster, to which it adds patients and studies. All nodes must run again when the duration ends.\n" +
			"The last 15 s of each minute have peak traffic.",
	}
	duration := cmd.Flags().Duration("duration", 2*time.Minute, "duration of the load")
	seed := cmd.Flags().Uint64("seed", 1, "seed of the clients")
	clockTolerance := cmd.Flags().Duration("clock-tolerance", 100*time.Millisecond, "bound on the offset between this machine's clock and the servers'")
	cmd.RunE = func(cmd *cobra.Command, arguments []string) error {
		return o.recordAndCheck("remote", func(t *trace.Trace, _ string) error {
			t.ClockTolerance = *clockTolerance
			load := workload.Options{ClusterDirectory: arguments[0], PatientCount: o.patientCount, Seed: *seed, CreatesSegments: true}
			return workload.ApplyLoad(cmd.Context(), t, load, func(setPeak func(bool)) error {
				fmt.Fprintln(os.Stderr, "load started")
				defer setPeak(false)
				for start := time.Now(); time.Since(start) < *duration && cmd.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
					setPeak(time.Since(start)%time.Minute >= 45*time.Second)
				}
				return cmd.Context().Err()
			})
		})
	}
	return cmd
}

func buildProgram(ctx context.Context, directory string) (string, error) {
	program := filepath.Join(directory, "fedfence")
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", program, "github.com/vuong-health-commons/fedfence/cmd/fedfence").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build fedfence: %w: %s", err, output)
	}
	return program, nil
}

// recordAndCheck keeps the trace and the run's directory only after a failure.
func (o *options) recordAndCheck(name string, record func(t *trace.Trace, directory string) error) error {
	directory, err := os.MkdirTemp(o.outputDirectory, "promisecheck-"+name+"-")
	if err != nil {
		return err
	}
	t := trace.New()
	if err = record(t, directory); len(t.Log) > 0 {
		err = errors.Join(err, o.checkTrace(name, t))
	}
	if err != nil {
		return errors.Join(fmt.Errorf("%s failed, with evidence in %s: %w", name, directory, err), t.SaveFile(filepath.Join(directory, "trace.gob.gz")))
	}
	return os.RemoveAll(directory)
}

func (o *options) checkTrace(name string, t *trace.Trace) (err error) {
	report := rules.CheckTrace(t)
	if report.ViolationCount > 0 {
		err = fmt.Errorf("%d violations", report.ViolationCount)
	}
	if o.printJSON {
		return errors.Join(err, json.NewEncoder(os.Stdout).Encode(map[string]any{"run": name, "report": report}))
	}
	for _, key := range slices.Sorted(maps.Keys(report.Counts)) {
		fmt.Printf("%-45s %9d\n", key, report.Counts[key])
	}
	for _, key := range slices.Sorted(maps.Keys(report.Rules)) {
		rule := report.Rules[key]
		fmt.Printf("%-45s %9d checks %6d violations\n", key, rule.CheckCount, rule.ViolationCount)
		for _, example := range rule.Examples {
			fmt.Printf("    %s\n", example)
		}
	}
	fmt.Printf("%s (started %s): %d violations\n\n", name, t.Start.UTC().Format(time.RFC3339Nano), report.ViolationCount)
	return err
}
