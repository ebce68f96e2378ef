package bench

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/config"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/faults"
	"github.com/vuong-health-commons/fedfence/internal/harness/bench/setup"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const pauseTimeout = 30 * time.Second

// CollectOptions configure the last step of a run on many machines.
type CollectOptions struct {
	ShardCount int
	// HistoryPath receives the file that completes the shards' history files.
	HistoryPath string
	// UsagePaths are the outputs of the recorders on the server machines.
	UsagePaths []string
	// NoiseSeedPaths are copies of the aggregators' seed files, taken after the generators ended.
	NoiseSeedPaths []string
	// FaultsPath lists the faults that were injected. It may be empty.
	FaultsPath string
}

// CollectEvidence completes the history of a run whose generators have all ended.
func CollectEvidence(ctx context.Context, run *config.Run, options CollectOptions) (err error) {
	if options.ShardCount < 1 {
		return fmt.Errorf("--shard-count is %d, expected at least 1", options.ShardCount)
	}
	var injected []*history.Fault
	if options.FaultsPath != "" {
		if injected, err = faults.LoadExternalFaults(options.FaultsPath, run.Cluster); err != nil {
			return err
		}
	} else if count := len(run.Workload.Faults); count > 0 {
		return fmt.Errorf("workload has %d faults, which shards do not inject: list what you injected with --faults", count)
	}
	clock, err := run.MeasureClock(ctx)
	if err != nil {
		return err
	}
	history.AdjustClock(clock.Offset)
	recorder, err := run.CreateHistory(config.HistoryFile{
		Path: options.HistoryPath, Index: options.ShardCount, Count: options.ShardCount + 1, ClockUncertainty: clock.Uncertainty, FollowsClockSteps: true,
	})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recorder.Close()) }()
	for _, fault := range injected {
		recorder.RecordEvent(fault)
	}
	for _, path := range options.UsagePaths {
		measured, err := history.OpenShards(path)
		if err != nil {
			return err
		}
		if measured.Cluster != run.Cluster.ID {
			return fmt.Errorf("usage file %s is from cluster %v, expected %v", path, measured.Cluster, run.Cluster.ID)
		}
		if err := copyEvents(measured, recorder, history.RunSection); err != nil {
			return err
		}
	}
	if err := evidence.RecordNoiseSeeds(recorder, options.NoiseSeedPaths); err != nil {
		return err
	}
	return collectEvidence(ctx, run, recorder)
}

// collectEvidence declares the run's studies and pauses them, and then records the ledger and the models.
func collectEvidence(ctx context.Context, run *config.Run, recorder *history.Recorder) error {
	slog.Info("exporting the ledger and the models")
	studyIDs, err := pauseStudies(ctx, run)
	if err != nil {
		return err
	}
	recorder.RecordEvent(new(run.GetTimedPhase()))
	groupSizes := make(map[string]uint32)
	for _, study := range run.Workload.ListStudies() {
		recorder.RecordEvent(&history.Study{ID: studyIDs[study.Index], Group: study.Name, GroupIndex: groupSizes[study.Name], MaxContributions: uint32(study.MaxContributions)})
		groupSizes[study.Name]++
	}
	auditor, err := run.NewClient(pki.RoleAuditor, client.Options{})
	if err != nil {
		return err
	}
	defer auditor.Close()
	return evidence.RecordStudies(ctx, recorder, auditor, studyIDs)
}

func pauseStudies(ctx context.Context, run *config.Run) ([]uint32, error) {
	researcher, err := run.NewClient(pki.RoleResearcher, client.Options{})
	if err != nil {
		return nil, err
	}
	defer researcher.Close()
	ctx, cancel := context.WithTimeout(ctx, pauseTimeout)
	defer cancel()
	studies, err := setup.FindStudies(ctx, researcher, run.Workload)
	if err != nil {
		return nil, err
	}
	var studyIDs []uint32
	var calls errgroup.Group
	calls.SetLimit(setup.MaxStudyCallCount)
	for _, study := range studies {
		studyIDs = append(studyIDs, study.ID)
		calls.Go(func() error {
			if _, err := researcher.SetStudyState(ctx, study.ID, fedfencev1.StudyState_STUDY_STATE_PAUSED, 0); err != nil {
				return fmt.Errorf("pause study %d: %w", study.ID, err)
			}
			return nil
		})
	}
	return studyIDs, calls.Wait()
}

// mergeHistory writes all files of h as a history of one file.
func mergeHistory(h *history.History, path string) error {
	header := h.Header
	header.ShardCount = 1
	recorder, err := history.CreateShard(path, header)
	if err != nil {
		return err
	}
	err = copyEvents(h, recorder, history.RunSection, history.ControlSection, history.DeviceSection, history.LedgerSection, history.ModelSection)
	return errors.Join(err, recorder.Close())
}

func copyEvents(source *history.History, recorder *history.Recorder, sections ...history.Section) error {
	for _, section := range sections {
		if err := source.ScanEvents(section, func(_ *history.Shard, event history.Event) { recorder.RecordEvent(event) }); err != nil {
			return err
		}
	}
	return nil
}
