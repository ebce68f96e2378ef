package audit

import (
	"bytes"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReceiptNamesTheRecordAndTheLastVersion(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct {
		patient     int
		name        string
		lastVersion uint64
	}{{1, "revoke 1", 1}, {3, "registrar revoke 3", 2}, {2, "rotate 2", 2}, {2, "revoke 2", 3}} {
		receipt := panicOnError(f.openDocument(f.issueReceipt(test.patient, test.name, nil))).Receipt
		require.Equal(t, f.positions[test.name], receipt.Record.GetPosition())
		require.Equal(t, f.patients[test.patient].id, receipt.Patient)
		require.Len(t, receipt.LastVersions, 1)
		require.Equal(t, test.lastVersion, receipt.LastVersions[0].GetVersion(), test.name)
	}
}

func TestReceiptHasTheC2SPLayout(t *testing.T) {
	f := newFixture(t)
	const hash, origin = `[A-Za-z0-9+/]{43}=\n`, `fedfence/[0-9a-f]{32}`
	require.Regexp(t, `^c2sp\.org/tlog-proof@v1\nextra [A-Za-z0-9+/]+=*\nindex 3\n(`+hash+`){5}\n`+origin+`\n32\n`+hash+`\n— `+origin+` [A-Za-z0-9+/]{91}=\n$`,
		string(f.issueReceipt(0, "grant 0", nil)))
}

func TestAlteredReceiptIsRejected(t *testing.T) {
	f := newFixture(t)
	receipt := f.issueReceipt(1, "revoke 1", nil)
	original := panicOnError(f.openDocument(receipt)).Receipt
	for i := range len(receipt) - 1 {
		altered := bytes.Clone(receipt)
		altered[i] ^= 1
		// The unused bits of the last base64 digit do not change the decoded bytes.
		if document, err := f.openDocument(altered); err == nil {
			require.EqualValues(t, '=', receipt[i+1], "byte %d", i)
			require.Equal(t, original.Checkpoint, document.Checkpoint)
		}
	}
	_, err := f.openDocument(f.issueReceipt(1, "revoke 1", func(content *fedfencev1.ReceiptContent) { content.Record = f.listLeaves()[0] }))
	require.ErrorContains(t, err, "inclusion proof")
	_, err = newForeignFixture(t).openDocument(receipt)
	require.ErrorContains(t, err, "not signed by the checkpoint key")

	// One key signs both kinds of note, and neither may pass for the other.
	proof, err := protocol.ParseProof(receipt)
	require.NoError(t, err)
	extra, checkpoint := proof.Extra, proof.SignedCheckpoint
	_, err = f.openDocument(extra)
	require.ErrorContains(t, err, "not a checkpoint")
	_, err = f.openDocument(bytes.Replace(receipt, base64.StdEncoding.AppendEncode(nil, extra), base64.StdEncoding.AppendEncode(nil, checkpoint), 1))
	require.ErrorContains(t, err, "extra line begins with")
}

func TestReceiptSurvivesMailAndEditors(t *testing.T) {
	f := newFixture(t)
	receipt := string(f.issueReceipt(1, "revoke 1", nil))
	for _, variant := range []string{
		strings.ReplaceAll(receipt, "\n", "\r\n"), strings.ReplaceAll(receipt, "\n", " \n"), "\ufeff" + receipt, "\n" + receipt + "\n\n", strings.TrimSpace(receipt),
		panicOnError(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(receipt)),
	} {
		document, err := f.openDocument([]byte(variant))
		require.NoError(t, err)
		require.Equal(t, f.positions["revoke 1"], document.Receipt.Record.GetPosition())
	}
	for expected, text := range map[string]string{
		"not a receipt, a checkpoint or a ledger export": "",
		"exceeds the limit":              strings.Repeat("x", maxTextBytes+1),
		"header of version 1":            strings.Replace(receipt, "@v1", "@v2", 1),
		`expected "fedfence/export/1\n"`: "fedfence/export/2\n",
		"frame length is 4294967295":     exportHeader + "\xff\xff\xff\xff",
	} {
		_, err := f.openDocument([]byte(text))
		require.ErrorContains(t, err, expected)
	}
}

func TestCheckConsistencyDetectsAFork(t *testing.T) {
	f := newFixture(t)
	earlier, later := Checkpoint{11, panicOnError(f.ledger.GetTreeHash(11))}, Checkpoint{29, panicOnError(f.ledger.GetTreeHash(29))}
	var proof [][]byte
	for _, hash := range panicOnError(f.ledger.ProveConsistency(11, 29)) {
		proof = append(proof, hash[:])
	}
	require.NoError(t, CheckConsistency(earlier, later, proof))
	require.NoError(t, CheckConsistency(later, later, nil))
	require.ErrorContains(t, CheckConsistency(later, earlier, proof), "lost or withheld")
	require.ErrorContains(t, CheckConsistency(earlier, later, nil), "was rewritten")
	require.ErrorContains(t, CheckConsistency(Checkpoint{11, later.Root}, later, proof), "was rewritten")
	require.ErrorContains(t, CheckConsistency(Checkpoint{29, earlier.Root}, later, nil), "was rewritten")
	require.ErrorContains(t, CheckConsistency(earlier, later, [][]byte{{1}}), "has 1 bytes")
}

func FuzzOpenDocument(fuzzer *testing.F) {
	f := newFixture(fuzzer)
	fuzzer.Add(f.issueReceipt(1, "revoke 1", nil))
	fuzzer.Add(panicOnError(SignTree(f.signer, f.ledger, f.getSize())))
	fuzzer.Add(f.writeExport(nil))
	fuzzer.Fuzz(func(t *testing.T, data []byte) {
		if document, err := f.openDocument(data); err == nil {
			require.Equal(t, f.getSize(), document.Checkpoint.Size, "no other size was signed")
		}
	})
}
