// Package config holds the settings that all processes of one benchmark run
// share, and creates the clients and history files that depend on them.
package config

import (
	"encoding/json"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Flags are the command-line flags that every step of a run must repeat.
type Flags struct {
	Scale        float64
	Connections  string
	KeyAlgorithm string
	Train        bool
	ColdStart    bool
}

// AddFlags defines the flags on set.
func AddFlags(set *pflag.FlagSet) *Flags {
	f := new(Flags)
	set.Float64Var(&f.Scale, "scale", 1, "multiply every patient, enrollment and cohort count by `factor`")
	set.StringVar(&f.Connections, "connections", client.PerDevice.String(), "connection `mode`: per-device or pooled")
	set.StringVar(&f.KeyAlgorithm, "key-algorithm", protocol.Ed25519.String(), "`algorithm` of the patients' keys: ed25519 or p256")
	set.BoolVar(&f.Train, "train", false, "compute updates with SGD instead of deriving them from the seed")
	set.BoolVar(&f.ColdStart, "cold-start", false, "start every device at time 0, without its first appointment")
	return f
}

// Run is the validated configuration of a run.
type Run struct {
	// Workload is scaled.
	Workload     *workload.Workload
	Scale        float64
	Connections  client.ConnectionMode
	KeyAlgorithm protocol.Algorithm
	Train        bool
	ColdStart    bool
	// Cluster is nil until LoadCluster is called.
	Cluster *protocol.Cluster
	// StartTimeMs is time 0 of the workload in ledger time. It is 0 during setup.
	StartTimeMs int64
	// DevicesHoldPatientKeys is set by a state file of format version 2, whose grants name the patients' own keys.
	DevicesHoldPatientKeys bool

	unscaled         *workload.Workload
	clusterDirectory string
}

// LoadRun reads the workload file and validates the flags.
func (f *Flags) LoadRun(workloadPath string) (*Run, error) {
	run := &Run{Scale: f.Scale, Train: f.Train, ColdStart: f.ColdStart}
	var err error
	if run.Connections, err = client.ParseConnectionMode(f.Connections); err != nil {
		return nil, err
	}
	if run.KeyAlgorithm, err = protocol.ParseAlgorithm(f.KeyAlgorithm); err != nil {
		return nil, err
	}
	if run.unscaled, err = workload.LoadFile(workloadPath); err != nil {
		return nil, err
	}
	if run.Workload, err = run.unscaled.ScaleCounts(f.Scale); err != nil {
		return nil, fmt.Errorf("scale workload %s: %w", workloadPath, err)
	}
	return run, nil
}

// LoadCluster selects the cluster directory whose servers and credentials the run uses.
func (r *Run) LoadCluster(directory string) (err error) {
	r.clusterDirectory = directory
	r.Cluster, err = protocol.LoadCluster(provision.GetClusterPath(directory))
	return err
}

// FormatArguments returns the flags that give a child process the same configuration.
func (r *Run) FormatArguments() []string {
	return []string{
		"--scale=" + strconv.FormatFloat(r.Scale, 'g', -1, 64),
		"--connections=" + r.Connections.String(),
		"--key-algorithm=" + r.KeyAlgorithm.String(),
		"--train=" + strconv.FormatBool(r.Train),
		"--cold-start=" + strconv.FormatBool(r.ColdStart),
		"--cluster=" + r.clusterDirectory,
		"--start-time-ms=" + strconv.FormatInt(r.StartTimeMs, 10),
	}
}

// EncodeWorkload returns the workload document before scaling.
func (r *Run) EncodeWorkload() ([]byte, error) { return json.Marshal(r.unscaled) }

// GetTimedPhase returns the timed phase in ledger time.
func (r *Run) GetTimedPhase() history.TimedPhase {
	start := history.ConvertLedgerTime(r.StartTimeMs)
	return history.TimedPhase{Start: start, End: start.Add(r.Workload.DurationSeconds.ConvertToDuration())}
}

// NewClient returns a client with the cluster directory's credential for role.
func (r *Run) NewClient(role pki.Role, options client.Options) (_ *client.Client, err error) {
	if options.Credential, err = client.LoadCredential(provision.GetCredentialPath(r.clusterDirectory, role)); err != nil {
		return nil, err
	}
	return client.New(r.Cluster, options)
}

// HistoryFile describes one file of a history that has Count files.
type HistoryFile struct {
	Path         string
	Index, Count int
	// ClockUncertainty and FollowsClockSteps are those of history.Header.
	ClockUncertainty  time.Duration
	FollowsClockSteps bool
}

// CreateHistory creates one file of the run's history.
func (r *Run) CreateHistory(file HistoryFile) (*history.Recorder, error) {
	document, err := r.EncodeWorkload()
	if err != nil {
		return nil, err
	}
	return history.CreateShard(file.Path, history.Header{
		Cluster:           r.Cluster.ID,
		Seed:              uint64(r.Workload.Seed),
		ShardIndex:        file.Index,
		ShardCount:        file.Count,
		ClockUncertainty:  file.ClockUncertainty,
		FollowsClockSteps: file.FollowsClockSteps,
		LedgerCount:       len(r.Cluster.Ledgers),
		AggregatorCount:   len(r.Cluster.Aggregators),
		RecoveryBound:     r.Workload.Expectations.MaxRecoverySeconds.ConvertToDuration(),
		MaxSiteRoundTrip:  r.Workload.GetMaxSiteRoundTrip(),
		RecordedUpdates:   r.Train,
		CohortRule: &history.CohortRule{
			MinFraction: r.Workload.Expectations.MinCohortFraction, AvailabilityFraction: r.Workload.DeviceBehavior.AvailabilityFraction,
		},
		WakePatterns:   r.Workload.DeviceBehavior.WakePatterns,
		Workload:       document,
		ConnectionMode: r.Connections.String(),
		Scale:          r.Scale,
	})
}
