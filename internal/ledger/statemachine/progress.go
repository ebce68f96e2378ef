package statemachine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

const progressRowSize = 4 + 4*8

func appendProgress(out []byte, state State) []byte {
	out = binary.BigEndian.AppendUint32(out, state.ClusterVersion)
	for _, value := range []uint64{state.AppliedIndex, state.AppliedTerm, state.Position, uint64(state.TimeMs)} {
		out = binary.BigEndian.AppendUint64(out, value)
	}
	return out
}

func parseProgress(value []byte, state *State) error {
	if len(value) >= 4 && binary.BigEndian.Uint32(value) > MaxClusterVersion {
		return fmt.Errorf("%w: ledger state has format version %d, expected at most %d", ErrUnsupported, binary.BigEndian.Uint32(value), MaxClusterVersion)
	}
	if len(value) != progressRowSize || binary.BigEndian.Uint32(value) < initialClusterVersion {
		return schema.NewMalformedRowError(schema.ProgressTable)
	}
	state.ClusterVersion = binary.BigEndian.Uint32(value)
	state.AppliedIndex, state.AppliedTerm = binary.BigEndian.Uint64(value[4:]), binary.BigEndian.Uint64(value[12:])
	state.Position, state.TimeMs = binary.BigEndian.Uint64(value[20:]), int64(binary.BigEndian.Uint64(value[28:]))
	return nil
}

func readState(reader pebble.Reader) (State, error) {
	state := State{Membership: new(fedfencev1.Membership), ClusterVersion: initialClusterVersion}
	err := schema.ReadRow(reader, schema.ProgressTable.NewKey(), func(value []byte) error { return parseProgress(value, &state) })
	if errors.Is(err, schema.ErrNotFound) {
		// Every entry writes the row, so the database must be empty.
		return state, schema.ScanRows(reader, nil, nil, func(schema.Key, []byte) error { return schema.NewRowError(schema.ProgressTable, "missing") })
	}
	if err != nil {
		return state, err
	}
	return state, schema.ScanRows(reader, schema.MembershipTable.NewKey(), schema.BenchmarkTable.NewKey().GetPrefixEnd(), func(k schema.Key, value []byte) error {
		switch schema.Table(k[0]) {
		case schema.MembershipTable:
			return schema.ParseMessage(schema.MembershipTable, value, state.Membership)
		case schema.MetadataTable:
			state.Metadata = bytes.Clone(value)
		default:
			state.IsBenchmark = true
		}
		return nil
	})
}
