package schema

import (
	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/mod/sumdb/tlog"
)

// MinStoredLevel is the lowest tree level that has rows. That takes one row per
// eight records, and a lower hash is computed from at most eight records.
const MinStoredLevel = 4

func GetTreeHashKey(level int, offset uint64) Key {
	return TreeHashTable.NewKey().AddUint64(uint64(tlog.StoredHashIndex(level, int64(offset))))
}

// ReadSubtreeHash returns the hash of the 2^level leaves from offset*2^level.
func ReadSubtreeHash(reader pebble.Reader, level int, offset uint64) (hash tlog.Hash, err error) {
	switch {
	case level >= MinStoredLevel:
		err = ReadRequiredRow(reader, GetTreeHashKey(level, offset), func(value []byte) error {
			if len(value) != tlog.HashSize {
				return NewMalformedRowError(TreeHashTable)
			}
			hash = tlog.Hash(value)
			return nil
		})
		return hash, err
	case level == 0:
		err = ReadRequiredRow(reader, GetRecordKey(offset+1), func(value []byte) error {
			hash = RecordRow(value).getLeafHash()
			return nil
		})
		return hash, err
	}
	left, err := ReadSubtreeHash(reader, level-1, 2*offset)
	if err != nil {
		return hash, err
	}
	right, err := ReadSubtreeHash(reader, level-1, 2*offset+1)
	return tlog.NodeHash(left, right), err
}
