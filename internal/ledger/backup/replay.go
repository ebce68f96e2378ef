package backup

import (
	"context"
	"errors"
	"path/filepath"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// ReplaySources does in the empty scratchDirectory what a restore does first: it decrypts every record and
// model, checks their hashes, and applies the records. It returns the Merkle root after the last one.
func ReplaySources(ctx context.Context, options SourceOptions, scratchDirectory string, startStage StartStage) (_ Summary, treeHash tlog.Hash, _ error) {
	sources, err := OpenSources(ctx, options)
	if err != nil {
		return Summary{}, treeHash, err
	}
	merged, err := sources.mergeInto(ctx, scratchDirectory, startStage)
	if err != nil {
		return Summary{}, treeHash, err
	}
	err = runWithState(scratchDirectory, merged.getInitialCluster(), func(state *statemachine.Ledger) (hashErr error) {
		_, err := merged.rebuildState(ctx, scratchDirectory, filepath.Join(scratchDirectory, replicaCopyName), state, startStage)
		treeHash, hashErr = state.GetTreeHash(merged.Position)
		return errors.Join(err, hashErr)
	})
	return merged.GetSummary(), treeHash, err
}
