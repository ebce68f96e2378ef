package audit

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestReplayAcceptsTheLedger(t *testing.T) {
	f := newFixture(t)
	summary, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	require.Equal(t, Summary{SignatureCount: 9, VersionCount: 4, ContributionCount: 10}, summary)
	_, err = f.replayExport(f.writeExportWithCheckpoint(nil, panicOnError(SignTree(f.signer, f.ledger, 0))), ReplayOptions{})
	require.NoError(t, err)
}

func TestReplayNamesEveryAlteredRemovedOrReorderedRecord(t *testing.T) {
	testprogram.SkipIfShort(t)
	f := newFixture(t)
	leaves := f.listLeaves()
	export := f.writeExport(leaves)
	for i, leaf := range leaves {
		position, start := uint64(i+1), bytes.Index(export, leaf)
		for _, offset := range []int{-1, 0, len(leaf) / 2, len(leaf) - 1, len(leaf) + tlog.HashSize - 1} {
			altered := bytes.Clone(export)
			altered[start+offset] ^= 1
			f.requireFault(altered, position, "")
		}
		f.requireFault(export[:start+1], position, "truncated")
		if i+1 < len(leaves) {
			swapped := slices.Clone(leaves)
			swapped[i], swapped[i+1] = swapped[i+1], swapped[i]
			f.requireFault(f.writeExport(swapped), position, "reordered")
			f.requireFault(f.writeExport(slices.Delete(slices.Clone(leaves), i, i+1)), position, "removed")
		}
	}
	f.requireFault(f.writeExport(leaves[:len(leaves)-1]), f.getSize(), "truncated")
	f.requireFault(f.writeExport(append(leaves, leaves[0])), f.getSize()+1, "past its checkpoint")

	// A valid record with a recomputed leaf hash is detected only by the root.
	_, err := f.replayExport(f.writeExport(f.alterLeaves("version 1", func(r *fedfencev1.Record) { r.Command.GetPublish().ModelHash[0]++ })), ReplayOptions{})
	require.ErrorContains(t, err, "but the signed checkpoint")
}

func setManifest(mandates ...uint32) func(*fedfencev1.Record) {
	return func(r *fedfencev1.Record) {
		r.Command.GetPublish().Manifest = consent.MarshalBitmap(roaring.BitmapOf(mandates...))
	}
}

func TestReplayNamesTheViolationOfADishonestLedger(t *testing.T) {
	f, foreign := newFixture(t), newForeignFixture(t)
	type record = fedfencev1.Record
	setCommand := func(command *fedfencev1.Command) func(*record) { return func(r *record) { r.Command = command } }
	earlierRevocation := panicOnError(parseEntry(f.positions["revoke 1"], f.listLeaves()[f.positions["revoke 1"]-1])).Record.Command
	oldKey, stranger := *f.patients[2], *f.patients[0]
	oldKey.keyGeneration, stranger.id = 1, protocol.NewID()
	for _, test := range []struct {
		name     string
		alter    func(*record)
		expected string
	}{
		{"version 2", setManifest(0, 1, 2, 3), fmt.Sprint("version 2 includes mandate 1, which was revoked or superseded at position ", f.positions["revoke 1"])},
		{"version 3", setManifest(0, 2), "mandate 2, which was revoked"},
		{"version 3", setManifest(0, 3), "mandate 3, which was revoked"},
		{"version 3", setManifest(0, 4), "mandate 4, which has expired"},
		{"version 4", setManifest(5, 6), "mandate 5, which has expired, was granted after the round opened, or does not permit its terms"},
		{"version 1", setManifest(0, 5), "mandate 5, which was never granted"},
		{"version 1", setManifest(), "has 0 contributors"},
		{"version 3", func(r *record) { r.Command.GetPublish().ParentVersion = 1 }, "parent_version is 1, expected 2"},
		{"version 3", func(r *record) { r.Command.GetPublish().Epoch = 0 }, "epoch is 0"},
		{"version 3", func(r *record) { r.Command.GetPublish().StudyId = 2 }, "study 2 does not exist"},
		{"version 3", func(r *record) { r.Command.Actor = "other" }, "actor is other"},
		{"abort", func(r *record) { r.Command.GetAbortRound().Round = 3 }, "round is 3, expected 4"},
		{"abort", func(r *record) {
			r.Command.Kind = &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1}}
		}, "still open"},
		{"open 2", func(r *record) {
			r.Command.Kind = &fedfencev1.Command_AbortRound{AbortRound: &fedfencev1.AbortRound{StudyId: 1, Reason: "test"}}
		}, "no round is open"},
		{"amend", func(r *record) { r.Command.Actor = "other" }, "actor is other"},
		{"amend", func(r *record) { r.Command.GetAmendTerms().Terms.Version = 7 }, "terms.version is 7"},
		{"amend", func(r *record) { r.Command.GetAmendTerms().Terms.Scope.Currency = "=A1" }, "ISO 4217"},
		{"acquire", func(r *record) { r.Command.GetAcquireEpoch().CurrentEpoch = 3 }, "current_epoch is 3"},
		{"create", func(r *record) { r.StudyId = 2 }, "study_id 2"},
		{"create", func(r *record) { r.FormatVersion = 5 }, "format_version 5"},
		{"open 3", func(r *record) { r.TimeMs = 1 }, "before that of the previous record"},
		{"grant 0", func(r *record) { r.Command.GetGrant().Signature[0]++ }, "signature is not from"},
		{"grant 1", func(r *record) { r.Command.GetGrant().Signature[0]++ }, "signature is not from"},
		{"revoke 2", func(r *record) { r.Command.GetRevocation().Signature[0]++ }, "signature is not from"},
		{"grant 2", func(r *record) { r.Granted.Index = 0 }, "record grants [mandate 0 of study 1]"},
		{"revoke 1", func(r *record) { r.Ended = nil }, "expected [mandate 1 of study 1]"},
		{"rotate 2", func(r *record) { r.GetCommand().GetRotateKey().KeyGeneration = 3 }, "key generation 3, expected 2"},
		{"rotate 2", func(r *record) { r.KeyGeneration = 1 }, "key_generation 1"},
		{"enroll 1", func(r *record) { r.Command.GetEnroll().PatientId = f.patients[0].id[:] }, "already enrolled"},
		{"regrant 2", setCommand(f.signGrant(f.patients[1], f.positions["grant 1"], newScope(5, "USD"), distantExpiryMs)), "grant names previous position"},
		{"regrant 2", setCommand(f.signGrant(f.patients[1], 0, newScope(5, "USD"), distantExpiryMs)), "grant names previous position"},
		{"revoke 2", setCommand(f.signRevocation(&oldKey, 1)), "key generation 1, expected 2"},
		{"revoke 2", setCommand(f.signRevocation(&stranger, 1)), "not enrolled"},
		{"revoke 2", setCommand(f.signRevocation(f.patients[2], 2)), "study 2 does not exist"},
		{"revoke 2", setCommand(foreign.signRevocation(f.patients[2], 0)), "names cluster"},
		{"revoke 2", setCommand(earlierRevocation), "repeats an earlier record"},
	} {
		f.requireFault(f.forgeExport(f.alterLeaves(test.name, test.alter)), f.positions[test.name], test.expected)
	}
	_, err := f.replayExport(foreign.writeExport(foreign.listLeaves()), ReplayOptions{})
	require.ErrorContains(t, err, "not signed by the checkpoint key")
}

func TestReplayNamesTheFirstFaultOfALaterBatch(t *testing.T) {
	f := newFixture(t)
	for f.getSize() < maxBatchRecordCount+4*chunkLength {
		f.commitCommand(fmt.Sprint(f.getSize()+1), f.signRevocation(f.patients[0], protocol.AllStudies))
	}
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
	position := uint64(maxBatchRecordCount + 2*chunkLength + 3)
	leaves := f.alterLeaves(fmt.Sprint(position), func(r *fedfencev1.Record) { r.Command.GetRevocation().Signature[0]++ })
	f.requireFault(f.forgeExport(slices.Delete(leaves, int(position)+5, int(position)+6)), position, "signature")
}

func TestReplayChecksEarlierCheckpointsAndReceipts(t *testing.T) {
	f := newFixture(t)
	replaySince := func(export, earlier []byte) error {
		_, err := f.replayExport(export, ReplayOptions{Earlier: []*Document{panicOnError(f.openDocument(earlier))}})
		return err
	}
	export := f.writeExport(f.listLeaves())
	rewritten := f.forgeExport(f.alterLeaves("version 1", func(r *fedfencev1.Record) { r.Command.GetPublish().ModelHash[0]++ }))
	for size := range f.getSize() + 1 {
		checkpoint := panicOnError(SignTree(f.signer, f.ledger, size))
		require.NoError(t, replaySince(export, checkpoint))
		if err := replaySince(rewritten, checkpoint); size < f.positions["version 1"] {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "was rewritten")
		}
	}
	require.ErrorContains(t, replaySince(f.forgeExport(f.listLeaves()[:9]), export), "lost or withheld")
	for name, patient := range map[string]int{"grant 4": 4, "revoke 1": 1, "rotate 2": 2, "revoke 2": 2, "registrar revoke 3": 3} {
		require.NoError(t, replaySince(export, f.issueReceipt(patient, name, nil)), name)
	}
	understated := f.issueReceipt(2, "revoke 2", func(content *fedfencev1.ReceiptContent) { content.LastVersions[0].Version = 2 })
	require.ErrorContains(t, replaySince(export, understated), "but the manifests give map[1:3]")
}

func TestRestoreSuspendsMandatesInReplayAndAudit(t *testing.T) {
	f := newFixture(t)
	f.commitCommand("resume", &fedfencev1.Command{Kind: &fedfencev1.Command_SetStudyState{SetStudyState: &fedfencev1.SetStudyState{StudyId: fixtureStudyID, State: fedfencev1.StudyState_STUDY_STATE_ACTIVE}}})
	f.description.ID, f.description.PreviousIDs = protocol.NewID(), []protocol.ClusterID{f.description.ID}
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.ErrorContains(t, err, "a restore record is missing")
	f.restoreAndReopen(0)
	f.commitCommand("regrant 1", f.signGrant(f.patients[1], 0, newScope(70, "VND"), distantExpiryMs))
	f.openRound("open 5")
	f.publishVersion("version 5", 7)

	receipt := panicOnError(f.openDocument(f.issueReceipt(0, "restore", nil)))
	require.EqualValues(t, 4, receipt.Receipt.LastVersions[0].GetVersion())
	summary, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{Earlier: []*Document{receipt}})
	require.NoError(t, err)
	require.EqualValues(t, 1, summary.RestoreCount)
	f.requireFault(f.forgeExport(f.alterLeaves("version 5", setManifest(6, 7))), f.positions["version 5"], "mandate 6")

	audit := panicOnError(f.ledger.GetAudit(t.Context(), f.patients[0].id, 0, 0, nil))
	require.Equal(t, fedfencev1.MandateState_MANDATE_STATE_SUSPENDED, audit.GetMandates()[1].GetState())
	require.Equal(t, fedfencev1.RevocationKind_REVOCATION_KIND_RESTORE, audit.GetRevocations()[0].GetKind())
	require.Len(t, audit.GetRevocations()[0].GetEnded(), 1)
	require.EqualValues(t, 6, audit.GetRevocations()[0].GetEnded()[0].GetIndex())
	require.Contains(t, audit.GetNotice(), "restored from a backup")
	require.NotContains(t, panicOnError(f.ledger.GetAudit(t.Context(), f.enrollPatient(protocol.Ed25519).id, 0, 0, nil)).GetNotice(), "restored")
}

// FuzzReplay replaces one record under a valid checkpoint, so that every rule sees arbitrary input.
func FuzzReplay(fuzzer *testing.F) { fuzzRecords(fuzzer, newFixture(fuzzer)) }

func FuzzPrivateReplay(fuzzer *testing.F) { fuzzRecords(fuzzer, newPrivateFixture(fuzzer)) }

func fuzzRecords(fuzzer *testing.F, f *fixture) {
	leaves := f.listLeaves()
	for i, leaf := range leaves {
		fuzzer.Add(uint8(i), leaf)
	}
	fuzzer.Fuzz(func(t *testing.T, index uint8, leaf []byte) {
		local, altered := *f, slices.Clone(leaves)
		local.t, altered[int(index)%len(leaves)] = t, leaf
		if _, err := local.replayExport(local.forgeExport(altered), ReplayOptions{Statement: NewStatement(0, distantExpiryMs)}); err != nil {
			var fault *PositionError
			require.ErrorAs(t, err, &fault)
			require.Greater(t, fault.Position, uint64(int(index)%len(leaves)))
		}
	})
}
