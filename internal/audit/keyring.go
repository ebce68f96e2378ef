package audit

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/mod/sumdb/note"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// certificateLineName names the signature line of a checkpoint that holds the certificate of its key.
	// With it, a cluster file from before a rotation verifies later checkpoints. Other verifiers ignore the line.
	certificateLineName = "fedfence/key-certificate/1"
	keyHashSize         = 4
)

// certificateLine is a note.Signer whose signature is a DER certificate.
type certificateLine []byte

func (certificateLine) Name() string                  { return certificateLineName }
func (certificateLine) KeyHash() uint32               { return 0 }
func (c certificateLine) Sign([]byte) ([]byte, error) { return c, nil }

// listSigners adds the certificate line if signer has a certificate.
func listSigners(signer note.Signer) []note.Signer {
	if certified, ok := signer.(interface{ GetCertificate() []byte }); ok && len(certified.GetCertificate()) > 0 {
		return []note.Signer{signer, certificateLine(certified.GetCertificate())}
	}
	return []note.Signer{signer}
}

type checkpointKey struct {
	note.Verifier
	cluster     protocol.ClusterID
	isRetired   bool
	maxTreeSize uint64
}

func (k checkpointKey) checkTreeSize(size uint64) error {
	if k.isRetired && size > k.maxTreeSize {
		return fmt.Errorf("checkpoint of size %d is forged: its key was retired at size %d", size, k.maxTreeSize)
	}
	return nil
}

// keyring holds the checkpoint keys of a cluster file, and those of its predecessors.
type keyring struct {
	description *protocol.Cluster
	keys        []checkpointKey
}

func newKeyring(description *protocol.Cluster) (*keyring, error) {
	ring := &keyring{description: description}
	for _, cluster := range append([]protocol.Cluster{*description}, description.Predecessors...) {
		last, err := note.NewVerifier(cluster.CheckpointKey)
		if err != nil {
			return nil, fmt.Errorf("checkpoint_key in the cluster file: %w", err)
		}
		// A predecessor may have signed records that the restore lost.
		ring.keys = append(ring.keys, checkpointKey{last, cluster.ID, cluster.ID != description.ID, math.MaxUint64})
		for _, retired := range cluster.RetiredCheckpointKeys {
			verifier, err := note.NewVerifier(retired.Key)
			if err != nil {
				return nil, fmt.Errorf("retired_checkpoint_keys in the cluster file: %w", err)
			}
			ring.keys = append(ring.keys, checkpointKey{verifier, cluster.ID, true, retired.MaxTreeSize})
		}
	}
	return ring, nil
}

// openNote returns the text of a checkpoint and its key. That is one of the cluster file, or else a later one with a certificate.
func (r *keyring) openNote(signed []byte) (text string, key checkpointKey, err error) {
	_, err = note.Open(signed, note.VerifierList())
	unverified, isWellFormed := errors.AsType[*note.UnverifiedNoteError](err)
	if !isWellFormed {
		return "", key, fmt.Errorf("checkpoint: %w", err)
	}
	if key = r.findKey(unverified.Note.UnverifiedSigs); key.Verifier == nil {
		origin, _, _ := bytes.Cut(signed, []byte("\n"))
		return "", key, fmt.Errorf("checkpoint of %.80q is not signed by the checkpoint key of cluster %v: is this the right cluster file?",
			origin, r.description.ID)
	}
	opened, err := note.Open(signed, note.VerifierList(key))
	if err != nil {
		return "", key, fmt.Errorf("checkpoint: %w", err)
	}
	return opened.Text, key, nil
}

// findKey returns the zero key if no line names or certifies a trusted one.
func (r *keyring) findKey(lines []note.Signature) checkpointKey {
	for _, key := range r.keys {
		if slices.ContainsFunc(lines, func(line note.Signature) bool { return line.Name == key.Name() && line.Hash == key.KeyHash() }) {
			return key
		}
	}
	for _, line := range lines {
		data, _ := base64.StdEncoding.DecodeString(line.Base64) // note.Open has checked the encoding and the length.
		if encoded, err := parseCertifiedKey(r.description, data[keyHashSize:]); err == nil && line.Name == certificateLineName {
			verifier, _ := note.NewVerifier(encoded)
			return checkpointKey{Verifier: verifier, cluster: r.description.ID}
		}
	}
	return checkpointKey{}
}

// parseCertifiedKey returns the signed-note verifier key in a DER certificate from the cluster's certificate authority.
func parseCertifiedKey(description *protocol.Cluster, encoded []byte) (string, error) {
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return "", err
	}
	if err := description.VerifyAuthoritySignature(certificate.RawTBSCertificate, certificate.Signature); err != nil {
		return "", err
	}
	origin := "fedfence/" + description.ID.String()
	key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey)
	if !isEd25519 || certificate.Subject.CommonName != origin {
		return "", fmt.Errorf("certificate is that of %q, expected an Ed25519 key of %q", certificate.Subject.CommonName, origin)
	}
	return note.NewEd25519VerifierKey(origin, key)
}

// UpdateCheckpointKeys applies those of all the ledger's rotations that description lacks. A retired authority may have certified the others.
func UpdateCheckpointKeys(description *protocol.Cluster, rotations []*fedfencev1.CheckpointKey) (err error) {
	current, retired := description.CheckpointKey, slices.Clip(description.RetiredCheckpointKeys)
	for _, rotation := range rotations[min(len(retired), len(rotations)):] {
		retired = append(retired, protocol.RetiredKey{Key: current, MaxTreeSize: rotation.GetPosition() - 1})
		if current, err = parseCertifiedKey(description, rotation.GetCertificate()); err != nil {
			return fmt.Errorf("checkpoint key of position %d: %w", rotation.GetPosition(), err)
		}
	}
	description.CheckpointKey, description.RetiredCheckpointKeys = current, retired
	return nil
}
