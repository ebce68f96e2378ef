package logarchive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"path"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	modelDirectory   = "models"
	pendingDirectory = "pending-models"
)

// PendingModel is the mark of a model that may reach the archive after its record, which is at Position.
type PendingModel struct {
	Position uint64
	Hash     protocol.Hash
}

// GetName returns that of the mark's object.
func (m PendingModel) GetName() string {
	return fmt.Sprintf("%s/%020d-%x", pendingDirectory, m.Position, m.Hash[:])
}

// MarkModelPending lets the model's record precede it. Until WriteModel, the model counts as lost, and not as damage.
func (w *Writer) MarkModelPending(ctx context.Context, mark PendingModel) error {
	return w.WriteObject(ctx, mark.GetName(), nil)
}

// ListPendingModels returns the marks after afterPosition, in order. Their models may be stored already.
func (a *Archive) ListPendingModels(ctx context.Context, afterPosition uint64) (marks []PendingModel, _ error) {
	names, err := a.listNamesAfter(ctx, pendingDirectory, fmt.Sprintf("%020d", afterPosition+1))
	for _, name := range names {
		positionText, hashText, _ := strings.Cut(name, "-")
		position, positionErr := strconv.ParseUint(positionText, 10, 63)
		if hash, err := hex.DecodeString(hashText); positionErr == nil && position > 0 && err == nil && len(hash) == sha256.Size {
			marks = append(marks, PendingModel{position, protocol.Hash(hash)})
		}
	}
	return marks, err
}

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

// CheckModel is CheckObject for a model.
func (a *Archive) CheckModel(ctx context.Context, hash protocol.Hash) error {
	return a.CheckObject(ctx, getModelName(hash))
}

// ListModels returns the set of models that have an object, intact or not.
func (a *Archive) ListModels(ctx context.Context) (map[protocol.Hash]bool, error) {
	return a.listModelsBelow(ctx, modelDirectory)
}

// ListModelsWithPrefix is ListModels for the hashes with that first byte.
func (a *Archive) ListModelsWithPrefix(ctx context.Context, prefix byte) (map[protocol.Hash]bool, error) {
	return a.listModelsBelow(ctx, fmt.Sprintf("%s/%02x", modelDirectory, prefix))
}

func (a *Archive) listModelsBelow(ctx context.Context, directory string) (map[protocol.Hash]bool, error) {
	names, err := a.ListNames(ctx, directory)
	hashes := make(map[protocol.Hash]bool, len(names))
	for _, name := range names {
		if hash, err := hex.DecodeString(path.Base(name)); err == nil && len(hash) == sha256.Size {
			hashes[protocol.Hash(hash)] = true
		}
	}
	return hashes, err
}

// ReadModel returns a verified model, or ErrLost for one that has only a mark of MarkModelLost or MarkModelPending.
func (r *Reader) ReadModel(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	model, err := r.readModelObject(ctx, hash)
	if !IsAbsentOrDamaged(err) {
		return model, err
	}
	markNames := []string{getLossName(hash)}
	if errors.Is(err, ErrAbsent) {
		marks, err := r.ListPendingModels(ctx, 0)
		if err != nil {
			return nil, err
		}
		for _, mark := range marks {
			if mark.Hash == hash {
				markNames = append(markNames, mark.GetName())
			}
		}
	}
	for _, name := range markNames {
		if _, err := r.ReadObject(ctx, name); err == nil {
			return nil, fmt.Errorf("model %x: %w", hash[:], ErrLost)
		} else if !IsAbsentOrDamaged(err) {
			return nil, err
		}
	}
	return r.readModelObject(ctx, hash) // The leader may have replaced a mark with the model meanwhile.
}

func (r *Reader) readModelObject(ctx context.Context, hash protocol.Hash) ([]byte, error) {
	model, err := r.ReadObject(ctx, getModelName(hash))
	if err == nil && sha256.Sum256(model) != hash {
		return nil, r.markDamaged(getModelName(hash), errors.New("content does not match the hash in its name"))
	}
	return model, err
}
