package audit

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// contentHeader is the first line of the note in a receipt's extra line. It
	// is no checkpoint's origin, so that note cannot pass for a checkpoint.
	contentHeader = "fedfence/receipt/1\n"
	// summaryHeader replaces contentHeader if the content has a record_hash.
	summaryHeader = "fedfence/receipt/2\n"
)

// Tree is the ledger's Merkle tree. Position p is leaf p-1.
type Tree interface {
	GetTreeHash(size uint64) (tlog.Hash, error)
	ProveInclusion(position, size uint64) (tlog.RecordProof, error)
}

// SignTree returns the signed checkpoint of the first size records.
func SignTree(signer note.Signer, tree Tree, size uint64) ([]byte, error) {
	root, err := tree.GetTreeHash(size)
	if err != nil {
		return nil, err
	}
	return SignCheckpoint(signer, Checkpoint{Size: size, Root: root})
}

// IssueReceipt returns a c2sp.org/tlog-proof file that proves content.Record at
// position in the tree of the first size records. The format does not
// authenticate its extra line, so that line holds a signed note.
func IssueReceipt(signer note.Signer, tree Tree, position, size uint64, content *fedfencev1.ReceiptContent) ([]byte, error) {
	proof, proofErr := tree.ProveInclusion(position, size)
	checkpoint, checkpointErr := SignTree(signer, tree, size)
	contentBytes, contentErr := proto.Marshal(content)
	header := contentHeader
	if content.GetRecordHash() != nil {
		header = summaryHeader
	}
	extra, extraErr := note.Sign(&note.Note{Text: header + base64.StdEncoding.EncodeToString(contentBytes) + "\n"}, signer)
	if err := errors.Join(proofErr, checkpointErr, contentErr, extraErr); err != nil {
		return nil, fmt.Errorf("issue receipt: %w", err)
	}
	out := fmt.Appendf(nil, "%sextra %s\nindex %d\n", protocol.ProofHeader, base64.StdEncoding.EncodeToString(extra), position-1)
	for _, hash := range proof {
		out = fmt.Appendf(out, "%s\n", hash)
	}
	return append(append(out, '\n'), checkpoint...), nil
}

// Receipt is a record that the tree of Checkpoint provably contains.
type Receipt struct {
	Checkpoint Checkpoint
	Entry
	StudyName string
	// Terms are those whose hash a grant signs. They are nil for a grant of format 1, and for other records.
	Terms *protocol.Terms
	// LastVersions is signed by the ledger. Only a replay can prove it.
	LastVersions []*fedfencev1.LastVersion
	LeafHash     tlog.Hash
	// Cosigning is nil if the Verifier has no witness.
	Cosigning *protocol.Cosigning
	// isSummary is set if Record is only the ledger's signed summary of a Publish record, which a replay can check.
	isSummary bool
	key       checkpointKey
}

// LacksPatient reports whether an earlier release issued the receipt for a restore. No replay can check its last versions.
func (r *Receipt) LacksPatient() bool {
	return r.Record.GetCommand().GetRestore() != nil && r.Patient == protocol.PatientID{}
}

// OpenReceipt verifies and parses a receipt.
func (v *Verifier) OpenReceipt(data []byte) (*Receipt, error) {
	proof, err := protocol.ParseProof(data)
	if err != nil {
		return nil, fmt.Errorf("receipt is malformed: %w", err)
	}
	checkpoint, key, err := v.openCheckpoint(proof.SignedCheckpoint)
	if err != nil {
		return nil, err
	}
	content, err := openContent(key, proof.Extra)
	if err != nil {
		return nil, err
	}
	leafHash, parseRecord := tlog.RecordHash(content.GetRecord()), parseEntry
	if content.GetRecordHash() != nil {
		leafHash, parseRecord = tlog.Hash(content.GetRecordHash()), parseSummary
	}
	if err := proof.CheckInclusion(leafHash, checkpoint.Size, checkpoint.Root); err != nil {
		return nil, err
	}
	entry, err := parseRecord(proof.Index+1, content.GetRecord())
	if err != nil {
		return nil, &PositionError{Position: proof.Index + 1, Err: err}
	}
	receipt := &Receipt{
		Checkpoint: checkpoint, Entry: entry, StudyName: content.GetStudyName(), LastVersions: content.GetLastVersions(),
		LeafHash: leafHash, isSummary: content.GetRecordHash() != nil, key: key,
	}
	if v.Witness != nil {
		receipt.Cosigning = new(v.Witness.CheckCosignatures(string(proof.SignedCheckpoint)))
	}
	if entry.Record.GetCommand().GetRestore() != nil {
		copy(receipt.Patient[:], content.GetPatientId())
	}
	if grant, isGrant := entry.Payload.(*protocol.Grant); isGrant && grant.TermsHash != (protocol.Hash{}) {
		if hash := protocol.ComputeTermsHash(content.GetTerms()); hash != grant.TermsHash {
			return nil, fmt.Errorf("receipt holds terms with the hash %x, but its grant signs %x", hash, grant.TermsHash)
		}
		receipt.Terms, err = protocol.ParseTerms(content.GetTerms())
	}
	return receipt, err
}

func openContent(key note.Verifier, signed []byte) (*fedfencev1.ReceiptContent, error) {
	opened, err := note.Open(signed, note.VerifierList(key))
	if err != nil {
		return nil, fmt.Errorf("extra line is not signed by the checkpoint key: %w", err)
	}
	encoded, hasHeader := strings.CutPrefix(opened.Text, contentHeader)
	hashSize := 0
	if !hasHeader {
		encoded, hasHeader = strings.CutPrefix(opened.Text, summaryHeader)
		hashSize = tlog.HashSize
	}
	if !hasHeader {
		return nil, fmt.Errorf("extra line begins with %.40q, expected %q or %q", opened.Text, contentHeader, summaryHeader)
	}
	data, err := base64.StdEncoding.DecodeString(encoded)
	content := new(fedfencev1.ReceiptContent)
	if err = errors.Join(err, proto.Unmarshal(data, content)); err != nil {
		return nil, fmt.Errorf("extra line: %w", err)
	}
	if size := len(content.GetRecordHash()); size != hashSize {
		return nil, fmt.Errorf("extra line has a record_hash of %d bytes, expected %d", size, hashSize)
	}
	return content, nil
}
