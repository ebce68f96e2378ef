package reader

import (
	"encoding/binary"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// newTerms gives versions 1 and 2 no position, as cluster version 1 did.
func newTerms(version uint32) *fedfencev1.Terms {
	return &fedfencev1.Terms{Version: version, ApprovalPosition: 10 * uint64(max(version, 2)-2)}
}

type termsReader struct {
	pebble.Reader
	readCount int
}

func (r *termsReader) Get(k []byte) ([]byte, io.Closer, error) {
	r.readCount++
	return schema.AppendMessage(nil, newTerms(binary.BigEndian.Uint32(k[5:]))), io.NopCloser(nil), nil
}

func TestSignedTermsAreFoundWithoutReadingEveryAmendment(t *testing.T) {
	study := &fedfencev1.Study{Id: 1, Terms: newTerms(100)}
	for position := range uint64(1000) {
		rows := new(termsReader)
		terms, err := findTermsAt(rows, study, position)
		require.NoError(t, err)
		require.EqualValues(t, min(position/10+2, 100), terms.Version)
		require.LessOrEqual(t, rows.readCount, 7)
	}
}
