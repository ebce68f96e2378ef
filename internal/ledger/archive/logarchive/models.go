package logarchive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const modelDirectory = "models"

func getModelName(hash protocol.Hash) string {
	return fmt.Sprintf("%s/%x/%x", modelDirectory, hash[:1], hash[:])
}

func getLossName(hash protocol.Hash) string { return fmt.Sprintf("lost-models/%x", hash[:]) }

// WriteModel stores a model under its SHA-256.
func (w *Writer) WriteModel(ctx context.Context, model []byte) error {
	return w.WriteObject(ctx, getModelName(sha256.Sum256(model)), model)
}

// MarkModelLost records that the source has no copy. A later WriteModel overrides that.
func (w *Writer) MarkModelLost(ctx context.Context, hash protocol.Hash) error {
	return w.WriteObject(ctx, getLossName(hash), nil)
}

// CheckModel is CheckObject for a model, and for the candidate that it refers to.
func (a *Archive) CheckModel(ctx context.Context, hash protocol.Hash) error {
	content, err := a.getContent(ctx, getModelName(hash))
	if candidateName, _, isReference := parseReference(content); isReference {
		return a.CheckObject(ctx, candidateName)
	}
	return err
}

// ListModels returns the set of models that have an object, intact or not.
func (a *Archive) ListModels(ctx context.Context) (map[protocol.Hash]bool, error) {
	names, err := a.ListNames(ctx, modelDirectory)
	hashes := make(map[protocol.Hash]bool, len(names))
	for _, name := range names {
		if hash, err := hex.DecodeString(path.Base(name)); err == nil && len(hash) == sha256.Size {
			hashes[protocol.Hash(hash)] = true
		}
	}
	return hashes, err
}

// ReadModel returns a verified model, or ErrLost for one that has only the mark of MarkModelLost.
func (r *Reader) ReadModel(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	model, err := r.readModelObject(ctx, getModelName(hash))
	if err == nil && sha256.Sum256(model) != hash {
		return nil, r.markDamaged(getModelName(hash), errors.New("content does not match the hash in its name"))
	}
	if IsAbsentOrDamaged(err) {
		if _, markErr := r.ReadObject(ctx, getLossName(hash)); markErr == nil {
			return nil, fmt.Errorf("model %x: %w", hash[:], ErrLost)
		} else if !IsAbsentOrDamaged(markErr) {
			return nil, markErr
		}
	}
	return model, err
}
