package rules

import (
	"encoding/base64"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// checkProofs verifies the receipt files of revocations offline, and compares them with the model.
func (c *checker) checkProofs() {
	for _, proof := range c.Proofs {
		c.countCall("GetReceipt", proof.Call)
		content, err := c.verifyProof(proof)
		if !c.expectCondition("receipt/verifies", err == nil, "receipt of position %d: %v: %+v", proof.Position, err, proof.Call) {
			continue
		}
		p := c.patients[proof.Patient]
		index := slices.IndexFunc(p.changes, func(change change) bool { return change.position == proof.Position })
		revokedStudy := getElement(p.changes, uint64(index)).study
		lastVersions := map[uint32]uint64{}
		for _, m := range p.mandates {
			if m.record.GetPosition() < proof.Position && (revokedStudy == m.Study || revokedStudy == protocol.AllStudies) {
				last := getElement(m.contributions, uint64(len(m.contributions))-1)
				lastVersions[m.Study] = max(lastVersions[m.Study], last.GetVersion())
			}
		}
		var expected []*v1.LastVersion
		for _, id := range slices.Sorted(maps.Keys(lastVersions)) {
			expected = append(expected, &v1.LastVersion{StudyId: id, StudyName: c.studies[id].GetName(), Version: lastVersions[id]})
		}
		c.expectCondition("receipt/last-versions", areMessagesEqual(content.GetLastVersions(), expected),
			"receipt of position %d names %v, expected %v", proof.Position, content.GetLastVersions(), expected)
	}
}

// verifyProof checks a c2sp.org/tlog-proof file: both signatures, that the
// checkpoint is recent or cosigned, and that it includes the final log's record.
func (c *checker) verifyProof(proof trace.Proof) (*v1.ReceiptContent, error) {
	head, signedCheckpoint, _ := strings.Cut(proof.File, "\n\n")
	lines := strings.Split(head, "\n")
	if len(lines) < 3 || lines[2] != fmt.Sprintf("index %d", proof.Position-1) {
		return nil, fmt.Errorf("file has no index %d", proof.Position-1)
	}
	var failure error
	decode := func(text string) []byte {
		data, err := base64.StdEncoding.DecodeString(text)
		failure = errors.Join(failure, err)
		return data
	}
	var origin, root string
	var size uint64
	if _, err := fmt.Sscanf(signedCheckpoint, "%s\n%d\n%s\n", &origin, &size, &root); err != nil {
		return nil, err
	}
	isCosigned := c.Witness != nil && c.Witness.CheckCosignatures(signedCheckpoint).IsCosigned
	verifiers, err := c.listVerifiers(size, isCosigned, proof.Reply)
	if err != nil {
		return nil, err
	}
	extra, extraErr := note.Open(decode(strings.TrimPrefix(lines[1], "extra ")), verifiers)
	_, err = note.Open([]byte(signedCheckpoint), verifiers)
	if err := errors.Join(extraErr, err); err != nil {
		return nil, err
	}
	content, record := new(v1.ReceiptContent), new(v1.Record)
	contentErr := proto.Unmarshal(decode(strings.TrimPrefix(extra.Text, "fedfence/receipt/1\n")), content)
	isStale := size < c.getKnownPosition(proof.FirstSend) && !isCosigned
	if proto.Unmarshal(content.GetRecord(), record) != nil || !proto.Equal(record, c.getRecord(proof.Position)) || isStale {
		return nil, fmt.Errorf("file has another record than the log, or the stale tree size %d", size)
	}
	hashes := make([]tlog.Hash, len(lines)-2)
	for i, text := range append(lines[3:], root) {
		copy(hashes[i][:], decode(text))
	}
	path, rootHash := hashes[:len(hashes)-1], hashes[len(hashes)-1]
	return content, errors.Join(failure, contentErr, tlog.CheckRecord(path, int64(size), rootHash, int64(proof.Position-1), tlog.RecordHash(content.GetRecord())))
}

// listVerifiers returns the key of treeSize. A cosigned checkpoint can be older than the server's state, and may have any key that replaced that one before reply.
func (c *checker) listVerifiers(treeSize uint64, isCosigned bool, reply time.Duration) (note.Verifiers, error) {
	sizes := []uint64{treeSize}
	for _, rotation := range c.ledgerRotations {
		if position := rotation.GetPosition(); isCosigned && position > treeSize && c.mayPrecede(position, reply) {
			sizes = append(sizes, position)
		}
	}
	var verifiers []note.Verifier
	for _, size := range sizes {
		key, keyErr := c.getCheckpointKey(size)
		verifier, err := note.NewVerifier(key)
		if err := errors.Join(keyErr, err); err != nil {
			return nil, err
		}
		verifiers = append(verifiers, verifier)
	}
	return note.VerifierList(verifiers...), nil
}

func computeLeafHash(record *v1.Record) []byte {
	leaf, _ := proto.Marshal(record) // A record that was decoded always encodes.
	hash := tlog.RecordHash(leaf)
	return hash[:]
}
