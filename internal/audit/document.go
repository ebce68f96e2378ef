package audit

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxTextBytes admits the receipt of the largest manifest.
const maxTextBytes = 16 << 20

// Document is a checkpoint, a receipt, or the header of an export.
type Document struct {
	Checkpoint Checkpoint
	// Receipt is nil unless the document is a receipt.
	Receipt *Receipt
	// records is the unread rest of an export.
	records *bufio.Reader
	key     checkpointKey
}

// HasRetiredKey reports whether a rotation has replaced the key that signed the document. Whoever
// stole that key can sign any tree up to its last size, so only consistency with a later checkpoint is proof.
func (d *Document) HasRetiredKey() bool { return d.key.isRetired }

// GetClusterID returns the cluster whose key signed the document.
func (d *Document) GetClusterID() protocol.ClusterID { return d.key.cluster }

// IsExport reports whether ReplayExport accepts the document.
func (d *Document) IsExport() bool { return d.records != nil }

// OpenDocument recognizes the kind of file in source, and verifies all of it
// except the records of an export.
func (v *Verifier) OpenDocument(source io.Reader) (document *Document, err error) {
	document = new(Document)
	reader := bufio.NewReaderSize(source, exportBufferBytes)
	// A read error recurs below.
	if prefix, _ := reader.Peek(len(exportHeaderPrefix)); string(prefix) == exportHeaderPrefix {
		document.records = reader
		document.Checkpoint, document.key, err = v.readExportHeader(reader)
		return document, err
	}
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), maxTextBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxTextBytes {
		return nil, fmt.Errorf("file is not an export, and exceeds the limit of %d bytes for a receipt", maxTextBytes)
	}
	// Mail programs and editors change line endings, and no signed line has outer spaces.
	var lines [][]byte
	for line := range bytes.Lines(bytes.TrimSpace(text)) {
		lines = append(lines, bytes.TrimSpace(line), []byte("\n"))
	}
	switch text = bytes.Join(lines, nil); {
	case bytes.HasPrefix(text, []byte(protocol.ProofHeaderPrefix)):
		if document.Receipt, err = v.OpenReceipt(text); err == nil {
			document.Checkpoint, document.key = document.Receipt.Checkpoint, document.Receipt.key
		}
	case bytes.HasPrefix(text, []byte("fedfence/")):
		document.Checkpoint, document.key, err = v.openCheckpoint(text)
	default:
		err = errors.New("file is not a receipt, a checkpoint or a ledger export")
	}
	return document, err
}
