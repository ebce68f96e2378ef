package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
	"github.com/vuong-health-commons/fedfence/internal/ledger/modelstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// modelConcurrency stays below a replica's limit on the downloads of one role.
const modelConcurrency = 3

// addModels copies those of models of which the backup has no intact file, and sets m.LostModels to those that origin lacks too.
func (m *Manifest) addModels(ctx context.Context, directory string, origin modelSource, models []modelReference, advance func(int)) error {
	var mutex sync.Mutex
	// Versions can share a hash, and the model of any of them serves all.
	isStored := make(map[protocol.Hash]bool)
	err := forEachModel(ctx, models, advance, func(ctx context.Context, model modelReference) error {
		err := ensureModel(ctx, directory, origin, model)
		// One lost model must not prevent every later backup of consent.
		if err != nil && !errors.Is(err, modelstore.ErrMissing) {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		isStored[model.hash] = isStored[model.hash] || err == nil
		return nil
	})
	m.LostModels = nil
	for hash, found := range isStored {
		if !found {
			m.LostModels = append(m.LostModels, hex.EncodeToString(hash[:]))
		}
	}
	slices.Sort(m.LostModels)
	return err
}

func forEachModel(ctx context.Context, models []modelReference, advance func(int), run func(context.Context, modelReference) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(modelConcurrency)
	for _, model := range models {
		if groupCtx.Err() != nil {
			break
		}
		group.Go(func() error {
			defer advance(1)
			return run(groupCtx, model)
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

// ensureModel returns modelstore.ErrMissing only if both the backup and origin are known to lack the model.
func ensureModel(ctx context.Context, directory string, origin modelSource, model modelReference) error {
	_, readErr := readModel(directory, model)
	if readErr == nil {
		return nil
	}
	err := copyModel(ctx, directory, origin, model)
	if errors.Is(err, modelstore.ErrMissing) && durable.IsAccessError(readErr) {
		return readErr
	}
	return err
}

func copyModel(ctx context.Context, directory string, origin modelSource, model modelReference) error {
	data, err := origin.fetchModel(ctx, model)
	if err != nil {
		return fmt.Errorf("fetch %v: %w", model, err)
	}
	if sha256.Sum256(data) != model.hash {
		return fmt.Errorf("fetched %v does not match the hash in its record", model)
	}
	return writeModel(directory, model.hash, data)
}

func writeModel(directory string, hash protocol.Hash, data []byte) error {
	path := getModelPath(directory, hash)
	if err := durable.MkdirAll(filepath.Dir(path), directoryMode); err != nil {
		return err
	}
	return durable.WriteFile(path, data, fileMode)
}
