package backup

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const archiveEndMs = 100_000

func newCompleteEvidence() evidence {
	e := evidence{archiveEnd: &logarchive.End{Position: 50, TimeMs: archiveEndMs, IsAttached: true}, position: 50, timeMs: archiveEndMs}
	e.addContact("aggregator-0", &fedfencev1.LedgerContact{Position: 50, TimeMs: archiveEndMs + 900, SilenceMs: 4000}, nil)
	return e
}

func TestLogIsCompleteOnlyIfEveryConditionHolds(t *testing.T) {
	addContact := func(contact *fedfencev1.LedgerContact, discarded ...protocol.ClusterID) func(*evidence) {
		return func(e *evidence) { e.addContact("gateway-0", contact, discarded) }
	}
	successor := protocol.NewID()
	for name, test := range map[string]struct {
		change func(*evidence)
		// expectedReason is empty for a complete log.
		expectedReason string
	}{
		"unreachable node":            {addContact(nil), ""},
		"node that was cut off early": {addContact(&fedfencev1.LedgerContact{Position: 9, TimeMs: 1, SilenceMs: 1e6}), ""},
		"unacknowledged records":      {func(e *evidence) { e.position, e.timeMs = 53, archiveEndMs+1999 }, ""},
		"earlier detachment":          {func(e *evidence) { e.detachmentPosition = 40 }, ""},
		"discarded successor":         {addContact(&fedfencev1.LedgerContact{SuccessorId: successor[:]}, successor), ""},
		"no archive":                  {func(e *evidence) { e.archiveEnd = nil }, "No source is a log archive"},
		"detached":                    {func(e *evidence) { e.archiveEnd.IsAttached = false }, "was detached"},
		"later detachment":            {func(e *evidence) { e.position, e.detachmentPosition = 51, 51 }, "detached it at position 51"},
		"damaged":                     {func(e *evidence) { e.position = 49 }, "intact records end at position 49"},
		"later record":                {func(e *evidence) { e.timeMs = archiveEndMs + 2000 }, "another source continues"},
		"later position":              {addContact(&fedfencev1.LedgerContact{Position: 51}), "gateway-0 saw position 51"},
		"later answer":                {addContact(&fedfencev1.LedgerContact{TimeMs: archiveEndMs + 2000}), "still answered gateway-0"},
		"successor":                   {addContact(&fedfencev1.LedgerContact{SuccessorId: successor[:]}), "has already replaced"},
		"no survivor":                 {func(e *evidence) { e.contacts = nil }, "No surviving node"},
		"witness stopped too":         {func(e *evidence) { e.contacts[0].SilenceMs = 3999 }, "No surviving node"},
		"witness was cut off early":   {func(e *evidence) { e.contacts[0].TimeMs, e.contacts[0].SilenceMs = archiveEndMs-2000, 1e6 }, "No surviving node"},
	} {
		e := newCompleteEvidence()
		test.change(&e)
		verdict := e.judgeCompleteness()
		require.Equal(t, test.expectedReason == "", verdict.IsComplete, name)
		require.Contains(t, strings.Join(verdict.Reasons, " "), test.expectedReason, name)
	}
}

func TestGapIncludesWhatSurvivorsSawDespiteALowerBound(t *testing.T) {
	findings := Findings{evidence: newCompleteEvidence()}
	require.Greater(t, findings.newRecord(ReplaceIncomplete, RestoreOptions{}).GetGapDurationMs(), uint64(time.Hour.Milliseconds()))
	for name, version := range map[string]uint64{"aggregator-1": 9, "aggregator-2": 7} {
		findings.evidence.addContact(name, &fedfencev1.LedgerContact{TimeMs: archiveEndMs + 5000, HeadVersions: []*fedfencev1.LostModel{{StudyId: 1, Version: version}}}, nil)
	}
	record := findings.newRecord(ReplaceIncomplete, RestoreOptions{MaxGap: new(time.Second)})
	require.EqualValues(t, 5000, record.GetGapDurationMs())
	require.Len(t, record.GetSeenVersions(), 1)
	require.EqualValues(t, 9, record.GetSeenVersions()[0].GetVersion())
}

func TestCompleteRestoreRequiresTheArchivedMerkleRoot(t *testing.T) {
	require.NoError(t, runWithState(t.TempDir(), &protocol.Cluster{ID: protocol.NewID()}, func(state *statemachine.Ledger) error {
		mark := &fedfencev1.Command{
			RequestId: new(protocol.NewID())[:], Actor: "operator",
			Kind: &fedfencev1.Command_MarkBenchmarkCluster{MarkBenchmarkCluster: new(fedfencev1.MarkBenchmarkCluster)},
		}
		_, err := state.ApplyEntry(statemachine.Entry{Index: 1, Term: 1, ClusterVersion: statemachine.MaxClusterVersion, Commands: []*fedfencev1.Command{mark}})
		require.NoError(t, err)
		log := &storedLog{archive: new(logarchive.Reader), end: logarchive.End{Heartbeat: logarchive.Heartbeat{Position: 1}}}
		builder := replicaBuilder{sources: &Sources{logs: logSet{logs: []*storedLog{log}}}, restore: &fedfencev1.Restore{LogComplete: true}}
		require.ErrorContains(t, builder.checkArchivedRoots(state), "differ from those that the ledger wrote")
		log.end.Heartbeat.TreeHash, err = state.GetTreeHash(1)
		return errors.Join(err, builder.checkArchivedRoots(state))
	}))
}
