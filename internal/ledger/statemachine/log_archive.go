package statemachine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

func validateLogArchiveEvent(event *fedfencev1.LogArchiveEvent) error {
	if kind := event.GetKind(); kind < fedfencev1.LogArchiveEvent_KIND_ATTACHED || kind > fedfencev1.LogArchiveEvent_KIND_VERIFIED {
		return fmt.Errorf("kind is %v, expected attached, detached or verified", kind)
	}
	return nil
}

// checkLogArchiveEvent keeps a deposed leader's decision, which its replica forwards, from contradicting the successor's heartbeats.
// A replay has no terms, and no leader precedes ReplayTerm.
func (r rules) checkLogArchiveEvent(event *fedfencev1.LogArchiveEvent) *fedfencev1.Rejection {
	if event.GetKind() != fedfencev1.LogArchiveEvent_KIND_VERIFIED && r.AppliedTerm != ReplayTerm && event.GetTerm() != r.AppliedTerm {
		return newRejection(reasonStaleEpoch, "event names term %d, but the leader has term %d", event.GetTerm(), r.AppliedTerm)
	}
	return nil
}

// isUnused reports whether every record is a LogArchiveEvent, which a leader commits without a caller.
func (r rules) isUnused() bool { return r.Position == r.LogArchive.GetEventCount() }

func (t *transaction) applyLogArchiveEvent(event *fedfencev1.LogArchiveEvent) {
	state := cmp.Or(proto.CloneOf(t.LogArchive), new(fedfencev1.LogArchiveState))
	if state.EventCount++; event.Kind == fedfencev1.LogArchiveEvent_KIND_VERIFIED {
		state.VerifiedPosition, state.VerifiedTimeMs = event.Position, t.TimeMs
	} else {
		state.Attached, state.ChangePosition, state.ChangeTimeMs = event.Kind == fedfencev1.LogArchiveEvent_KIND_ATTACHED, t.Position, t.TimeMs
	}
	t.LogArchive = state
	t.setMessage(schema.LogArchiveTable.NewKey(), state)
}

func (t *transaction) resetLogArchive() {
	t.LogArchive = nil
	t.deleteRow(schema.LogArchiveTable.NewKey())
}

func loadLogArchive(reader pebble.Reader) (*fedfencev1.LogArchiveState, error) {
	state := new(fedfencev1.LogArchiveState)
	err := schema.ReadRow(reader, schema.LogArchiveTable.NewKey(), func(value []byte) error { return schema.ParseMessage(schema.LogArchiveTable, value, state) })
	if errors.Is(err, schema.ErrNotFound) {
		return nil, nil
	}
	return state, err
}
