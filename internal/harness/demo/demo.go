// Package demo runs the whole exchange on one machine: real server processes,
// three studies that simulated devices train, a revocation storm, and a crash of
// the ledger leader. It records what the clients see, and has the record checked.
package demo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/fleet"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	serverCount = 3
	// stepTimeout bounds each step that does not depend on the number of rounds.
	stepTimeout = time.Minute
	// recoveryBound is the time after a fault in which the size of a cohort is not checked.
	recoveryBound    = 4 * time.Second
	minRoundDuration = 100 * time.Millisecond
	// maxAbortCount is the number of consecutive aborted rounds of a study that ends the demo.
	maxAbortCount = 10
)

// Options configure RunScenario.
type Options struct {
	// Executable is the fedfence binary. Empty selects the running one.
	Executable string
	// TrainDataPath and TestDataPath are beat tables. Both empty selects synthetic beats.
	TrainDataPath, TestDataPath string
	// RoundCount is the number of versions that the main study publishes.
	RoundCount int
	// RoundDuration 0 selects a duration in which this machine can simulate a cohort.
	RoundDuration time.Duration
	Seed          uint64
	// ServerOptimizer names the optimizer of the main study. Empty selects FedAdam.
	ServerOptimizer string
	// WithoutPrivacy makes the studies add no noise.
	WithoutPrivacy bool
	// Output receives the progress.
	Output io.Writer
}

// Result is the outcome of a demo. It marshals to the JSON report.
type Result struct {
	ViolationCount        int                 `json:"violation_count"`
	Violations            []checker.Violation `json:"violations"`
	PublishedVersionCount int                 `json:"published_version_count"`
	ExcludedUpdateCount   int                 `json:"excluded_update_count"`
	// Epsilon is the most that any patient spent, in all studies together. It is nil without privacy.
	Epsilon *float64 `json:"epsilon"`
	// F1ByClass scores the main study's last version on the test data.
	F1ByClass map[string]float64 `json:"f1_by_class"`
	// Audit is that of RevokedPatient, who contributed and then revoked.
	RevokedPatient protocol.PatientID           `json:"-"`
	Audit          *fedfencev1.GetAuditResponse `json:"-"`
}

type demo struct {
	options                                Options
	data                                   *dataset
	cluster                                *localcluster.Cluster
	recorder                               *history.Recorder
	devices, researcher, reviewer, auditor *client.Client
	fleet                                  *fleet.Fleet
	storm                                  *storm
	// studyIDs has the main study first.
	studyIDs []uint32
	// parameterCounts has an element for each of studyIDs.
	parameterCounts []int
	result          Result
	spending        spending

	outputMutex sync.Mutex
}

func (o Options) validateOptions() error {
	switch {
	case (o.TrainDataPath == "") != (o.TestDataPath == ""):
		return errors.New("--train-data and --test-data must be given together")
	case o.RoundCount < 1:
		return fmt.Errorf("--rounds is %d, expected at least 1", o.RoundCount)
	case o.RoundDuration != 0 && o.RoundDuration < minRoundDuration || o.RoundDuration > time.Hour:
		return fmt.Errorf("--round-duration is %v, expected %v to 1h", o.RoundDuration, minRoundDuration)
	}
	return nil
}

// chooseRoundDuration allows for devices and servers that share this machine's cores, and do their work in the first half of a round.
func chooseRoundDuration(deviceCount int) time.Duration {
	const coreTimePerDevice = 10 * time.Millisecond
	return max(2*time.Second, (coreTimePerDevice * time.Duration(min(deviceCount, maxCohortSize)/runtime.GOMAXPROCS(0))).Round(time.Second))
}

// RunScenario runs the demo in a temporary directory, and leaves neither files nor
// processes behind. A violation is a result, not an error.
func RunScenario(ctx context.Context, options Options) (_ *Result, err error) {
	if err := options.validateOptions(); err != nil {
		return nil, err
	}
	plans, err := planStudies(options)
	if err != nil {
		return nil, err
	}
	d := &demo{options: options}
	if d.data, err = loadDataset(options, plans[0].spec); err != nil {
		return nil, err
	}
	d.options.RoundDuration = cmp.Or(options.RoundDuration, chooseRoundDuration(d.data.deviceCount))
	d.storm = newStorm(options.Seed, d.data.deviceCount)
	d.printProgress("Data: %s.\n", d.data.description)
	directory, err := os.MkdirTemp("", "fedfence-demo-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if ctx.Err() == nil && (err != nil || d.result.ViolationCount > 0) {
			err = errors.Join(err, evidence.KeepFiles(directory))
		}
		err = errors.Join(err, os.RemoveAll(directory))
	}()
	historyPath := filepath.Join(directory, "demo.history")
	if err := d.runCluster(ctx, plans, filepath.Join(directory, "cluster"), historyPath); err != nil {
		return nil, err
	}
	recorded, err := history.OpenShards(historyPath)
	if err != nil {
		return nil, err
	}
	verdict, err := checker.CheckHistory(recorded)
	if err != nil {
		return nil, err
	}
	d.result.ViolationCount, d.result.Violations = verdict.ViolationCount, verdict.Violations
	d.result.PublishedVersionCount, d.result.ExcludedUpdateCount = verdict.CountPublishedVersions(), verdict.CountExcludedUpdates()
	return &d.result, nil
}

func (d *demo) runCluster(ctx context.Context, plans []studyPlan, directory, historyPath string) (err error) {
	d.cluster, err = localcluster.StartNodes(ctx, localcluster.Options{
		Executable: d.options.Executable, Directory: directory, LedgerCount: serverCount, AggregatorCount: serverCount,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.cluster.StopNodes()) }()
	// Without its servers the fleet would wait forever. StopNodes reports which one exited.
	ctx, cancel := d.cluster.CancelOnFailure(ctx)
	defer cancel()
	d.printProgress("Cluster: %d ledger replicas and %d aggregators, each its own process.\n", serverCount, serverCount)
	d.recorder, err = history.CreateShard(historyPath, history.Header{
		Cluster: d.cluster.Description.ID, Seed: d.options.Seed, ShardCount: 1,
		LedgerCount: serverCount, AggregatorCount: serverCount, RecoveryBound: recoveryBound, RecordedUpdates: true,
		// Devices and servers share this machine's cores, so how full a cohort gets measures only the machine's speed.
		CohortRule: &history.CohortRule{MinFraction: 0, AvailabilityFraction: 1},
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, d.recorder.Close()) }()
	run := &config.Run{Cluster: d.cluster.Description}
	clock, err := run.MeasureClock(ctx)
	if err != nil {
		return err
	}
	clock.Offset = 0                                           // The demo records history.ReadClock, so an earlier step is recorded too.
	go func() { _ = run.TrackClock(ctx, clock, d.recorder) }() // It cannot fail on loopback without a start time.
	var registrar, operator *client.Client
	for role, target := range map[pki.Role]**client.Client{
		"": &d.devices, pki.RoleRegistrar: &registrar, pki.RoleResearcher: &d.researcher, pki.RoleAuditor: &d.auditor,
		pki.RoleReviewer: &d.reviewer, pki.RoleOperator: &operator,
	} {
		if *target, err = d.newClient(role); err != nil {
			return err
		}
		defer (*target).Close()
	}
	if err := d.enrollPatients(ctx, operator, registrar, plans); err != nil {
		return err
	}
	if err := d.trainStudies(ctx); err != nil {
		return err
	}
	return d.collectEvidence(ctx)
}

// newClient returns a client with the role's credential, or with none for the empty role.
func (d *demo) newClient(role pki.Role) (*client.Client, error) {
	var options client.Options
	if role != "" {
		credential, err := d.cluster.LoadCredential(role)
		if err != nil {
			return nil, err
		}
		options.Credential = &credential
	}
	options.StateDirectory = client.InMemory
	return client.New(d.cluster.Description, options)
}

func (d *demo) enrollPatients(ctx context.Context, operator, registrar *client.Client, plans []studyPlan) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// The checker needs the noise seeds.
	if err := operator.MarkBenchmarkCluster(ctx); err != nil {
		return fmt.Errorf("mark benchmark cluster: %w", err)
	}
	d.fleet, err = fleet.EnrollDevices(ctx, fleet.Config{
		DeviceClient: d.devices, Registrar: registrar, Reader: d.auditor, Algorithm: protocol.Ed25519,
		Seed: d.options.Seed, DropoutFraction: dropoutFraction, MaxConnectionCount: fleet.ChooseConnectionCount(),
		OnGrant: d.recordGrant, OnParticipation: d.recordParticipation,
	}, d.data.deviceCount)
	if err != nil {
		return err
	}
	for index, plan := range plans {
		study, err := d.createStudy(ctx, index, plan)
		if err != nil {
			return err
		}
		d.studyIDs, d.parameterCounts = append(d.studyIDs, study.GetId()), append(d.parameterCounts, int(study.GetParameterCount()))
	}
	d.spending = d.newSpending()
	return nil
}

// trainStudies runs every study to its last version. The storm begins after a quarter of the rounds.
func (d *demo) trainStudies(ctx context.Context) error {
	start := history.ReadClock()
	startCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for _, id := range d.studyIDs {
		if _, err := d.researcher.SetStudyState(startCtx, id, fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0); err != nil {
			return fmt.Errorf("start study %d: %w", id, err)
		}
	}
	tasks, ctx := errgroup.WithContext(ctx)
	stormVersion := uint64(d.options.RoundCount / 4)
	if stormVersion == 0 {
		tasks.Go(func() error { return d.runStorm(ctx) })
	}
	abortCounts := make(map[uint32]int)
	tasks.Go(func() error {
		return d.fleet.RunTraining(ctx, func(result *fleet.RoundResult) error {
			d.recordResult(result)
			d.printRound(result)
			id := result.Study.GetId()
			if result.Version == nil {
				if abortCounts[id]++; abortCounts[id] == maxAbortCount {
					return fmt.Errorf("%d rounds of study %s in a row were aborted: try a longer --round-duration", maxAbortCount, result.Study.GetName())
				}
				return nil
			}
			abortCounts[id] = 0
			if err := d.spending.addVersion(result.Version); err != nil {
				return err
			}
			if id == d.studyIDs[0] {
				d.result.F1ByClass = result.Metrics.F1ByClass
				if result.Version.GetNumber() == stormVersion {
					tasks.Go(func() error { return d.runStorm(ctx) })
				}
			}
			return nil
		})
	})
	err := tasks.Wait()
	d.recorder.RecordEvent(&history.TimedPhase{Start: start, End: history.ReadClock()})
	return err
}

func (d *demo) printRound(result *fleet.RoundResult) {
	line := fmt.Sprintf("%-10s  %s", result.Study.GetName(), result.FormatCounts())
	if metrics := result.Metrics; metrics != nil {
		name, value := metrics.ComputeSummary()
		if f1, ok := metrics.F1ByClass[ventricularClass]; ok {
			name, value = "F1 of class "+ventricularClass, f1
		}
		line += fmt.Sprintf("  %s %.3f", name, value)
	}
	d.printProgress("%s\n", line)
}

func (d *demo) collectEvidence(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var patient *client.Patient
	d.result.RevokedPatient, patient = d.fleet.GetPatient(d.storm.findMostActiveRevoked())
	audit := &history.Audit{Patient: d.result.RevokedPatient}
	if audit.Response, err = patient.GetAudit(ctx, evidence.StartRequest(&audit.Request)); err != nil {
		return fmt.Errorf("read a revoked patient's audit: %w", err)
	}
	d.recorder.RecordEvent(audit)
	d.result.Audit = audit.Response
	if !d.options.WithoutPrivacy {
		d.result.Epsilon = new(d.spending.computeMaxEpsilon())
	}
	if err := evidence.RecordStudies(ctx, d.recorder, d.auditor, d.studyIDs); err != nil {
		return err
	}
	return evidence.RecordNoiseSeeds(d.recorder, d.cluster.ListNoiseSeedFiles())
}

func (d *demo) printProgress(format string, arguments ...any) {
	d.outputMutex.Lock()
	defer d.outputMutex.Unlock()
	fmt.Fprintf(d.options.Output, format, arguments...)
}
