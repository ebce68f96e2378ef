package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// VerifyBackup checks every file in directory against its hash, without a key. It returns the summary of the latest backup there.
func VerifyBackup(ctx context.Context, directory string, startStage StartStage) (Summary, error) {
	clusters, err := logarchive.ListClusters(ctx, objectstore.NewDirectory(directory))
	if err != nil {
		return Summary{}, err
	}
	var summaries []Summary
	if _, err := LoadManifest(directory); len(clusters) == 0 || !errors.Is(err, fs.ErrNotExist) {
		manifest, err := verifyFiles(ctx, directory, startStage)
		if err != nil {
			return Summary{}, err
		}
		summaries = append(summaries, manifest.GetSummary())
	}
	for _, cluster := range clusters {
		summary, err := verifyObjects(ctx, directory, cluster, startStage)
		if err != nil {
			return Summary{}, err
		}
		summaries = slices.Insert(summaries, 0, summary)
	}
	return slices.MaxFunc(summaries, func(a, b Summary) int {
		return cmp.Or(cmp.Compare(a.TimeMs, b.TimeMs), cmp.Compare(a.Position, b.Position))
	}), nil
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
	}
	names := []string{"format", "cluster", fmt.Sprintf("heartbeats/%020d", 0)}
	for _, pack := range ranges {
		names = append(names, pack.Name)
	}
	for _, snapshot := range index.Snapshots {
		for _, hash := range snapshot.listHashes() {
			names = append(names, getSnapshotObjectName(hash))
		}
	}
	advance := startStage("files", len(names)+len(models))
	for _, name := range names {
		if err := cmp.Or(context.Cause(ctx), archive.CheckObject(ctx, name)); err != nil {
			return Summary{}, err
		}
		advance(1)
	}
	for hash := range models {
		if err := cmp.Or(context.Cause(ctx), archive.CheckModel(ctx, hash)); err != nil {
			return Summary{}, err
		}
		advance(1)
	}
	return index.Summary, nil
}
