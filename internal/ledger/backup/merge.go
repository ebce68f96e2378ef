package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

// ErrSourceDamaged means that a source has lost data that no other source has.
var ErrSourceDamaged = errors.New("a source is damaged")

// mergeInto writes the union of the sources to the empty directory, as an unencrypted backup. It changes no source.
// With ErrSourceDamaged, the manifest is valid, and lacks the damaged data.
func (s *Sources) mergeInto(ctx context.Context, directory string, startStage StartStage) (merged *Manifest, err error) {
	var steps []func() (*Manifest, error)
	if len(s.logs.logs) > 0 {
		steps = append(steps, func() (*Manifest, error) {
			return updateManifest(ctx, directory, s.Cluster, func(m *Manifest) error { return m.addLogs(ctx, directory, &s.logs, startStage) })
		})
	}
	for _, config := range s.nodes {
		if config.Role == pki.RoleLedger {
			steps = append(steps, func() (*Manifest, error) { return mergeReplica(ctx, directory, config, startStage) })
		}
	}
	if len(steps) == 0 {
		return nil, errors.New("no source has records: an aggregator has no Raft log, so also name a log archive, a backup or a replica")
	}
	for _, path := range s.bucketPaths {
		steps = append(steps, func() (*Manifest, error) { return mergeBucket(ctx, directory, path, startStage) })
	}
	// One source may close the gap in another, or have the parent of a model that another has only as a difference.
	for previous := (Summary{}); ; {
		for _, mergeSource := range steps {
			if merged, err = mergeSource(); err != nil {
				return nil, err
			}
		}
		summary := merged.GetSummary()
		lacksData := summary.LostModelCount+summary.LostSegmentCount > 0 || slices.ContainsFunc(s.logs.logs, func(log *storedLog) bool { return !log.isMerged })
		if !lacksData || summary == previous || len(steps) == 1 {
			break
		}
		previous = summary
	}
	merged.Cluster = mergeTrust(s.Cluster, merged.Cluster)
	if err := s.logs.findDamage(merged); err != nil {
		return merged, fmt.Errorf("%w: %w", ErrSourceDamaged, err)
	}
	return merged, nil
}
