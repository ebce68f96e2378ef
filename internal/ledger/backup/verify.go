package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// VerifyBackup checks every file in directory against its hash, and returns the summary of the latest backup there.
// It then replays that backup as a restore would, unless directory has an encrypted one and rootPath is empty.
func VerifyBackup(ctx context.Context, directory, rootPath string, startStage StartStage) (_ Summary, isReplayed bool, _ error) {
	summary, isEncrypted, err := verifyHashes(ctx, directory, startStage)
	if err != nil || isEncrypted && rootPath == "" {
		return summary, false, err
	}
	scratchDirectory, err := os.MkdirTemp("", "fedfence-replay-")
	if err != nil {
		return summary, false, err
	}
	_, _, err = ReplaySources(ctx, SourceOptions{Locations: []string{directory}, RootPath: rootPath, ClusterID: summary.ClusterID}, scratchDirectory, startStage)
	return summary, true, errors.Join(err, os.RemoveAll(scratchDirectory))
}

func verifyHashes(ctx context.Context, directory string, startStage StartStage) (_ Summary, isEncrypted bool, _ error) {
	clusters, err := logarchive.ListClusters(ctx, objectstore.NewDirectory(directory))
	if err != nil {
		return Summary{}, false, err
	}
	var summaries []Summary
	if _, err := LoadManifest(directory); len(clusters) == 0 || !errors.Is(err, fs.ErrNotExist) {
		manifest, err := verifyFiles(ctx, directory, startStage)
		if err != nil {
			return Summary{}, false, err
		}
		summaries = append(summaries, manifest.GetSummary())
	}
	for _, cluster := range clusters {
		summary, err := verifyObjects(ctx, directory, cluster, startStage)
		if err != nil {
			return Summary{}, false, err
		}
		summaries = slices.Insert(summaries, 0, summary)
	}
	return slices.MaxFunc(summaries, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Position, b.Position))
	}), len(clusters) > 0, nil
}

func verifyObjects(ctx context.Context, directory string, cluster protocol.ClusterID, startStage StartStage) (Summary, error) {
	index, err := loadBackupIndex(directory, cluster)
	if err != nil {
		return Summary{}, fmt.Errorf("%s holds no complete backup of cluster %v: %w", directory, cluster, err)
	}
	archive := logarchive.New(objectstore.NewDirectory(directory), cluster)
	ranges, rangeErr := archive.ListRanges(ctx)
	models, modelErr := archive.ListModels(ctx)
	switch err, end := cmp.Or(rangeErr, modelErr), index.findEnd(ranges); {
	case err != nil:
		return Summary{}, err
	case end < index.Position:
		return Summary{}, fmt.Errorf("%w: it lacks the record at position %d, although it reached position %d", errDamaged, end+1, index.Position)
	case len(models) < index.ModelObjectCount:
		return Summary{}, fmt.Errorf("%w: it has %d of its %d models", errDamaged, len(models), index.ModelObjectCount)
	case len(models) == index.ModelObjectCount && index.ModelSetID != "" && identifyModelSet(models) != index.ModelSetID:
		return Summary{}, fmt.Errorf("%w: its %d models are not those of its last run", errDamaged, len(models))
	}
	names := []string{"format", "cluster", fmt.Sprintf("heartbeats/%020d", 0)}
	for _, snapshot := range index.Snapshots {
		for _, hash := range snapshot.listHashes() {
			names = append(names, getSnapshotObjectName(hash))
		}
	}
	for _, name := range names {
		if err := archive.CheckObject(ctx, name); err != nil {
			return Summary{}, err
		}
	}
	return index.Summary, checkObjects(ctx, archive, startStage, func(_ string, damage error) error { return damage })
}
