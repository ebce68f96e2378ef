package audit

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// replayWithSavedStates saves and loads the state after every record, or after each fiftieth of a long export.
func (f *fixture) replayWithSavedStates(export []byte) error {
	document, cluster := panicOnError(f.openDocument(export)), f.getVerifier().firstCluster
	r := &replay{state: newState(cluster, nil), clusters: f.getVerifier().clusters}
	for size := document.Checkpoint.Size; r.tree.size < size; {
		if err := r.replayBatch(readBatch(document.records, min(1+size/50, size-r.tree.size))); err != nil {
			return err
		}
		data := panicOnError(savedState{State: r.state}.encodeState())
		r.state = newState(cluster, nil)
		require.NoError(f.t, (&savedState{State: r.state}).decodeState(data))
	}
	return nil
}

func TestSavedStateOmitsNoField(t *testing.T) {
	var checkType func(reflect.Type)
	checkType = func(checked reflect.Type) {
		switch kind := checked.Kind(); {
		case kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map:
			checkType(checked.Elem())
		case kind == reflect.Struct && checked != reflect.TypeFor[activeMandates]():
			for field := range checked.Fields() {
				if field.Name != "statement" {
					require.True(t, field.IsExported(), "encoding/gob omits %v.%s: export it, and change stateHeader", checked, field.Name)
					checkType(field.Type)
				}
			}
		}
	}
	checkType(reflect.TypeFor[savedState]())
}

func TestReplayAndExportContinueFromEarlierOnes(t *testing.T) {
	f := newFixture(t)
	leaves, size := f.listLeaves(), f.positions["version 2"]
	export, earlier := f.writeExport(leaves), f.forgeExport(leaves[:size])
	var saved []byte
	panicOnError(f.replayExport(earlier, ReplayOptions{SaveState: func(data []byte) error { saved = data; return nil }}))
	var recordCounts []int
	summary, err := f.replayExport(export, ReplayOptions{SavedState: saved, OnProgress: func(count int) { recordCounts = append(recordCounts, count) }})
	require.NoError(t, err)
	require.Equal(t, panicOnError(f.replayExport(export, ReplayOptions{})), summary)
	require.Equal(t, []int{int(size), len(leaves) - int(size)}, recordCounts)

	fork := f.forgeExport(f.alterLeaves("version 1", func(r *fedfencev1.Record) { r.Command.GetPublish().ModelHash[0]++ }))
	for _, invalid := range [][]byte{fork, f.forgeExport(leaves[:size-1])} {
		_, err = f.replayExport(invalid, ReplayOptions{SavedState: saved})
		require.Error(t, err)
	}
	saved[len(saved)/2] ^= 1
	_, err = f.replayExport(export, ReplayOptions{SavedState: saved})
	require.ErrorContains(t, err, "not an intact replay state")

	var extended bytes.Buffer
	writer := NewExportWriter(&extended, panicOnError(SignTree(f.signer, f.ledger, f.getSize())))
	require.NoError(t, panicOnError(f.openDocument(earlier)).ReadLeaves(writer.AppendLeaf))
	for _, leaf := range leaves[size:] {
		require.NoError(t, writer.AppendLeaf(leaf))
	}
	require.NoError(t, writer.FinishExport(panicOnError(f.openDocument(export)).Checkpoint))
	require.Equal(t, export, extended.Bytes())
}
