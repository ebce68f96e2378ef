package audit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestReceiptWithoutManifestIsBoundToItsRecord(t *testing.T) {
	f := newFixture(t)
	position := f.positions["version 1"]
	verifyReceipt := func(alter func(*fedfencev1.ReceiptContent, *fedfencev1.Record)) error {
		content, summary := &fedfencev1.ReceiptContent{Record: f.listLeaves()[position-1]}, new(fedfencev1.Record)
		require.NoError(t, WithholdManifest(content))
		require.NoError(t, proto.Unmarshal(content.GetRecord(), summary))
		alter(content, summary)
		content.Record = panicOnError(proto.Marshal(summary))
		document, err := f.openDocument(panicOnError(IssueReceipt(f.signer, f.ledger, position, f.getSize(), content)))
		if err == nil {
			_, err = f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{Earlier: []*Document{document}})
		}
		return err
	}
	require.NoError(t, verifyReceipt(func(*fedfencev1.ReceiptContent, *fedfencev1.Record) {}))
	for expected, alter := range map[string]func(*fedfencev1.ReceiptContent, *fedfencev1.Record){
		"inclusion proof":        func(c *fedfencev1.ReceiptContent, _ *fedfencev1.Record) { c.RecordHash[0]++ },
		"record_hash of 5 bytes": func(c *fedfencev1.ReceiptContent, _ *fedfencev1.Record) { c.RecordHash = c.RecordHash[:5] },
		"not the summary":        func(_ *fedfencev1.ReceiptContent, r *fedfencev1.Record) { r.Command = nil },
		"but the record differs": func(_ *fedfencev1.ReceiptContent, r *fedfencev1.Record) { r.Command.GetPublish().ModelHash[0]++ },
	} {
		require.ErrorContains(t, verifyReceipt(alter), expected)
	}
}
