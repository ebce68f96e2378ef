package protocol

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	// ProofHeaderPrefix begins a c2sp.org/tlog-proof file of any version, and ProofHeader one of the version of receipts.
	ProofHeaderPrefix = "c2sp.org/tlog-proof@"
	ProofHeader       = ProofHeaderPrefix + "v1\n"
)

// FormatOrigin returns the first line of the checkpoints of a cluster.
func FormatOrigin(cluster ClusterID) string { return "fedfence/" + cluster.String() }

// FormatCheckpoint returns the text of a c2sp.org/tlog-checkpoint note.
func FormatCheckpoint(origin string, size uint64, root tlog.Hash) string {
	return fmt.Sprintf("%s\n%d\n%s\n", origin, size, root)
}

// ParseCheckpoint is the inverse of FormatCheckpoint. It returns false for any other text.
func ParseCheckpoint(text string) (origin string, size uint64, root tlog.Hash, ok bool) {
	lines := strings.Split(text, "\n")
	if len(lines) != 4 {
		return "", 0, root, false
	}
	size, sizeErr := strconv.ParseUint(lines[1], 10, 62)
	root, rootErr := tlog.ParseHash(lines[2])
	return lines[0], size, root, sizeErr == nil && rootErr == nil && FormatCheckpoint(lines[0], size, root) == text
}

// Proof holds the unverified parts of a receipt.
type Proof struct {
	// Extra is a signed note with the receipt's content.
	Extra []byte
	// Index is the record's position minus 1.
	Index            uint64
	Hashes           tlog.RecordProof
	SignedCheckpoint []byte
}

// ParseProof splits a receipt, which is a c2sp.org/tlog-proof file with an extra line.
func ParseProof(data []byte) (proof Proof, err error) {
	body, hasHeader := bytes.CutPrefix(data, []byte(ProofHeader))
	body, proof.SignedCheckpoint, _ = bytes.Cut(body, []byte("\n\n"))
	lines := strings.Split(string(body), "\n")
	if !hasHeader || proof.SignedCheckpoint == nil || len(lines) < 2 {
		return proof, errors.New("expected the header of version 1, an extra line, an index line, hashes, an empty line and a checkpoint")
	}
	encodedExtra, hasExtra := strings.CutPrefix(lines[0], "extra ")
	if proof.Extra, err = base64.StdEncoding.DecodeString(encodedExtra); err != nil || !hasExtra {
		return proof, errors.New(`line 2 is not "extra" and base64 data`)
	}
	digits, hasIndex := strings.CutPrefix(lines[1], "index ")
	if proof.Index, err = strconv.ParseUint(digits, 10, 62); err != nil || !hasIndex {
		return proof, errors.New(`line 3 is not "index" and a decimal number`)
	}
	for i, line := range lines[2:] {
		hash, err := tlog.ParseHash(line)
		if err != nil {
			return proof, fmt.Errorf("line %d is not a base64 SHA-256 hash", i+4)
		}
		proof.Hashes = append(proof.Hashes, hash)
	}
	return proof, nil
}

// CheckInclusion returns an error unless the tree of that size and root has leafHash at Index.
func (p Proof) CheckInclusion(leafHash tlog.Hash, size uint64, root tlog.Hash) error {
	if tlog.CheckRecord(p.Hashes, int64(size), root, int64(p.Index), leafHash) != nil {
		return fmt.Errorf("inclusion proof does not place the record at position %d in the checkpoint of size %d", p.Index+1, size)
	}
	return nil
}
