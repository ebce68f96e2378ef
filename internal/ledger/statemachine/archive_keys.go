package statemachine

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

// ArchiveKeySize is the length of an archive key in bytes.
const ArchiveKeySize = 32

func validateArchiveKey(key *fedfencev1.ArchiveKey) error {
	if len(key.GetKey()) != ArchiveKeySize {
		return fmt.Errorf("key has %d bytes, expected %d", len(key.GetKey()), ArchiveKeySize)
	}
	return nil
}

func (t *transaction) addArchiveKey(key *fedfencev1.ArchiveKey) {
	t.ArchiveKeys = append(slices.Clip(t.ArchiveKeys), key)
	t.setMessage(schema.ArchiveKeyTable.NewKey().AddUint64(t.Position), key)
}

func loadArchiveKeys(reader pebble.Reader) (keys []*fedfencev1.ArchiveKey, err error) {
	err = schema.ScanPrefix(reader, schema.ArchiveKeyTable.NewKey(), func(_ schema.Key, value []byte) error {
		keys = append(keys, new(fedfencev1.ArchiveKey))
		return schema.ParseMessage(schema.ArchiveKeyTable, value, keys[len(keys)-1])
	})
	return keys, err
}

// ListArchiveKeys returns State.ArchiveKeys.
func (l *Ledger) ListArchiveKeys() []*fedfencev1.ArchiveKey { return l.GetState().ArchiveKeys }
