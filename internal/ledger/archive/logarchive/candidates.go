package logarchive

// A candidate's command may be rejected, and its difference from the published model is then a revoked patient's update.
// A store need not delete anything, so each candidate has its own key, which leaves the writer's memory only after the commit.

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"slices"

	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/objectstore"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A reference is the candidate's name, which begins with candidatePrefix, a newline, and the content of WriteObject for its key.
	candidatePrefix  = "candidates/"
	candidateKeySize = 32
)

// Candidate is the name and the key of one upload.
type Candidate struct {
	name      string
	key       []byte
	modelHash protocol.Hash
}

// NewCandidate performs no I/O. The name is random, because the model's hash would confirm a guess of an update.
func NewCandidate(model []byte) *Candidate {
	candidate := &Candidate{candidatePrefix + rand.Text(), make([]byte, candidateKeySize), sha256.Sum256(model)}
	rand.Read(candidate.key)
	return candidate
}

// WriteCandidate stores the model of NewCandidate. No reader can decrypt it before CommitCandidate.
func (w *Writer) WriteCandidate(ctx context.Context, candidate *Candidate, model []byte) error {
	cipher, err := objectstore.NewCipher(candidate.key)
	if err != nil {
		return err
	}
	return w.putContent(ctx, candidate.name, cipher.Seal(nil, nil, model, nil))
}

// CommitCandidate is WriteModel for a stored candidate whose record is committed. It writes only a reference.
func (w *Writer) CommitCandidate(ctx context.Context, candidate *Candidate) error {
	name := getModelName(candidate.modelHash)
	encryptedKey, err := w.encryptContent(name, candidate.key)
	if err != nil {
		return err
	}
	return w.putContent(ctx, name, slices.Concat([]byte(candidate.name+"\n"), encryptedKey))
}

// DeleteCandidate frees the space of a candidate for which CommitCandidate was never called.
func (w *Writer) DeleteCandidate(ctx context.Context, candidate *Candidate) error {
	return w.DeleteObject(ctx, candidate.name)
}

// parseReference accepts only the alphabet of rand.Text, because the name is not authenticated and becomes a path.
func parseReference(content []byte) (candidateName string, encryptedKey []byte, isReference bool) {
	rest, hasPrefix := bytes.CutPrefix(content, []byte(candidatePrefix))
	id, encryptedKey, hasNewline := bytes.Cut(rest, []byte("\n"))
	if !hasPrefix || !hasNewline || len(id) == 0 || len(bytes.TrimLeft(id, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567")) > 0 {
		return "", nil, false
	}
	return candidatePrefix + string(id), encryptedKey, true
}

// readModelObject is ReadObject that follows a reference. The caller must verify the model's hash.
func (r *Reader) readModelObject(ctx context.Context, name string) ([]byte, error) {
	content, err := r.getContent(ctx, name)
	if err != nil {
		return nil, err
	}
	candidateName, encryptedKey, isReference := parseReference(content)
	if !isReference {
		return r.decryptContent(name, content)
	}
	key, err := r.decryptContent(name, encryptedKey)
	if err != nil {
		return nil, err
	}
	cipher, err := objectstore.NewCipher(key)
	if err != nil {
		return nil, r.markDamaged(name, err)
	}
	ciphertext, err := r.getContent(ctx, candidateName)
	if err != nil {
		return nil, err
	}
	model, err := cipher.Open(nil, nil, ciphertext, nil)
	return model, r.markDamaged(candidateName, err)
}
