package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/segment"
	"github.com/vuong-health-commons/fedfence/internal/ledger/auditindex"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

const (
	fileCheckTimeout = 2 * time.Minute
	// maxAttemptCount ends the calls to one replica that is down.
	maxAttemptCount = 30
)

// RepairCounts are numbers of segments and models.
type RepairCounts struct {
	RepairedCount int `json:"repaired_count"`
	// RemainingCount counts those that the backup could not supply.
	RemainingCount int `json:"remaining_count"`
}

type repairer struct {
	*Manifest
	*LostHistory
	directory     string
	repairedItems map[statemachine.HistoryItem]bool
	// recipients has the names of the replicas that repairItem has sent data to.
	recipients map[string]bool
}

// RepairCluster gives the members of a running cluster the history that they
// report as lost, from the sources that options name.
func RepairCluster(ctx context.Context, options SourceOptions, operator *client.Client, startStage StartStage) (counts RepairCounts, err error) {
	sources, err := OpenSources(ctx, options)
	if err != nil {
		return counts, err
	}
	directory, err := os.MkdirTemp("", "fedfence-repair-")
	if err != nil {
		return counts, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	r := &repairer{directory: directory, repairedItems: make(map[statemachine.HistoryItem]bool), recipients: make(map[string]bool)}
	if r.Manifest, err = sources.mergeInto(ctx, directory, startStage); err != nil && !errors.Is(err, ErrSourceDamaged) {
		return counts, err
	}
	// The first pass may repair the only segments that list further lost models.
	for range 2 {
		if r.LostHistory, err = ListLostHistory(ctx, operator); len(r.reporters) > 0 {
			err = errors.Join(err, r.repairModels(ctx, startStage))
		}
		clear(r.recipients) // A repaired model reveals no other loss.
		if len(r.reporters) > 0 && len(r.segmentTimes) > 0 {
			err = errors.Join(err, r.repairStateSegments(ctx, startStage))
		}
		if err == nil {
			err = r.awaitFileChecks(ctx)
		}
		if err != nil || len(r.recipients) == 0 {
			break
		}
	}
	return RepairCounts{len(r.repairedItems), len(r.reporters)}, err
}

// awaitFileChecks returns once each of r.recipients has checked its files, and lacks only lost history.
func (r *repairer) awaitFileChecks(ctx context.Context) error {
	deadline := time.Now().Add(fileCheckTimeout)
	for name := range r.recipients {
		for { // Each call waits at the replica.
			status, err := r.operator.CheckHistory(ctx, name, time.Time{}, client.MaxAttempts(maxAttemptCount))
			if err != nil {
				return fmt.Errorf("check the history of %s after its repair: %w", name, err)
			}
			if archive.HasAllHistory(status) {
				break
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("%s is still checking or copying history %v after its repair: repeat the command if 'fedfence status' reports further losses", name, fileCheckTimeout)
			}
		}
	}
	return nil
}

// repairItem does nothing unless item is lost and readContent succeeds.
func (r *repairer) repairItem(ctx context.Context, item statemachine.HistoryItem, readContent func() ([]byte, error)) error {
	request := new(fedfencev1.RepairHistoryRequest)
	if r.reporters[item] != nil {
		var err error
		if request.Data, err = readContent(); durable.IsAccessError(err) {
			return err
		}
	}
	if request.Data == nil {
		return nil
	}
	if item.StudyID != 0 {
		request.Model = &fedfencev1.LostModel{StudyId: item.StudyID, Version: item.Version}
	}
	for _, name := range r.reporters[item] {
		if err := r.operator.RepairHistory(ctx, name, request, client.MaxAttempts(maxAttemptCount)); err != nil {
			return fmt.Errorf("repair %s: %w", name, err)
		}
		r.recipients[name] = true
	}
	delete(r.reporters, item)
	r.repairedItems[item] = true
	return nil
}

// repairModels sends single models and segments of models, which need no replay.
func (r *repairer) repairModels(ctx context.Context, startStage StartStage) error {
	models, err := r.listModels(ctx, r.directory, startStage)
	chains := make(map[uint32][]modelReference)
	for ; err == nil && len(models) > 0; models = models[1:] {
		model := models[0]
		chains[model.studyID] = append(chains[model.studyID], model)
		chain := chains[model.studyID]
		err = r.repairItem(ctx, statemachine.HistoryItem{StudyID: model.studyID, Version: model.version}, func() ([]byte, error) { return readModel(r.directory, model) })
		if len(chain) > auditindex.BlockSize && model.version%auditindex.BlockSize == 0 && r.segmentTimes[model.publishTimeMs] {
			err = errors.Join(err, r.repairModelSegment(ctx, chain[len(chain)-auditindex.BlockSize:]))
		}
	}
	return err
}

func (r *repairer) repairModelSegment(ctx context.Context, block []modelReference) error {
	var entries []segment.Entry
	for _, model := range block {
		data, err := readModel(r.directory, model) // Without a model, the segment has a hash that no replica reports.
		if durable.IsAccessError(err) {
			return err
		}
		entries = append(entries, segment.Entry{Key: model.version, Value: data})
	}
	reference, data := segment.EncodeSegment(entries, 0)
	return r.repairItem(ctx, statemachine.HistoryItem{Hash: reference.Hash}, func() ([]byte, error) { return data, nil })
}

// repairStateSegments rebuilds the backup's ledger, which archives the same segments as the replicas did.
func (r *repairer) repairStateSegments(ctx context.Context, startStage StartStage) error {
	lock, err := lockDirectory(r.directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	return runWithState(r.directory, r.getInitialCluster(), func(state *statemachine.Ledger) error {
		_, err := r.rebuildState(ctx, r.directory, filepath.Join(r.directory, replicaCopyName), state, startStage)
		if err == nil {
			err = state.ArchiveCompleteSegments(ctx)
		}
		for references := state.ListSegments(); err == nil && len(references) > 0; references = references[1:] {
			err = r.repairItem(ctx, statemachine.HistoryItem{Hash: references[0].Hash}, func() ([]byte, error) { return state.GetSegmentStore().ReadSegment(references[0]) })
		}
		return err
	})
}
