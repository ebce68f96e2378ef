package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
)

func newExclusion(index uint32, credential *fedfencev1.Credential) *fedfencev1.Command {
	return &fedfencev1.Command{Credential: credential, Kind: &fedfencev1.Command_ExcludeMandates{
		ExcludeMandates: &fedfencev1.ExcludeMandates{StudyId: fixtureStudyID, Indexes: []uint32{index}, Reason: "test"},
	}}
}

func TestReplayNamesViolationsOfConfigRollbackAndExclusion(t *testing.T) {
	f := newPrivateFixture(t)
	f.commitCommand("exclude as owner", newExclusion(1, nil))
	f.clusterVersion = quotaFormatVersion
	f.commitCommand("regrant 3", f.signGrant(f.patients[3], f.positions["grant 3"], newScope(5, "USD"), distantExpiryMs))
	// The study has paid 30, and a round costs up to 10.
	config := &fedfencev1.RoundConfig{DurationMs: 5, CohortSize: 1, ClipNorm: 2, CompensationBudget: 40}
	f.commitCommand("submit", &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{
		AmendTerms: &fedfencev1.AmendTerms{StudyId: fixtureStudyID, Config: config},
	}})
	f.commitCommand("approve config", &fedfencev1.Command{Kind: &fedfencev1.Command_Review{Review: client.NewApproval(f.getStudy())}})
	f.openRound("open aborted")
	f.commitCommand("rollback", &fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{
		Rollback: &fedfencev1.Rollback{StudyId: fixtureStudyID, ModelHash: make([]byte, 32)},
	}})
	f.commitCommand("exclude", newExclusion(0, &fedfencev1.Credential{SerialNumber: []byte{9}, Holder: "reviewer/actor", ExpiryMs: distantExpiryMs}))
	f.openRound("open 5")
	f.publishVersion("version 5", 7)
	f.reviewStudy("last", suspend, false)
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)

	type record = fedfencev1.Record
	for _, test := range []struct {
		name, faultName string
		alter           func(*record)
		expected        string
	}{
		{"create", "approve", func(r *record) { r.Command.GetCreateStudy().Config.CompensationBudget = 1e9 }, "compensation_budget 1000000000"},
		{"submit", "approve config", func(r *record) { r.Command.GetAmendTerms().Config.ClipNorm++ }, "does not name the submitted"},
		{"rollback", "rollback", func(r *record) { r.Command.GetRollback().ModelHash[0]++ }, "not that of an earlier version 0"},
		{"rollback", "rollback", func(r *record) { r.Version++ }, "version is 5, expected 4"},
		{"exclude as owner", "exclude as owner", func(r *record) { r.Command.Actor = "other" }, "actor is other"},
		{"exclude", "exclude", func(r *record) { r.Command.Credential.Holder = "researcher/actor" }, "is researcher, expected reviewer"},
		{"exclude", "version 5", func(r *record) { r.Command.GetExcludeMandates().Indexes[0] = 3 }, "mandate 7, whose patient was excluded"},
		{"last", "last", func(r *record) {
			open := &fedfencev1.OpenRound{StudyId: fixtureStudyID, Epoch: 1, Round: f.getStudy().GetLastRound().GetNumber() + 1}
			r.Command.Kind = &fedfencev1.Command_OpenRound{OpenRound: open}
		}, "total paid to 45, above the compensation budget of 40"},
	} {
		f.requireFault(f.forgeExport(f.alterLeaves(test.name, test.alter)), f.positions[test.faultName], test.expected)
	}
}

func TestReplayAcceptsAnExclusionFromTheOpenRoundOfAClosedStudy(t *testing.T) {
	f := newPrivateFixture(t)
	f.clusterVersion = archiveFormatVersion
	f.commitCommand("regrant 3", f.signGrant(f.patients[3], f.positions["grant 3"], newScope(5, "USD"), distantExpiryMs))
	f.openRound("open last")
	f.commitCommand("close", &fedfencev1.Command{Kind: &fedfencev1.Command_SetStudyState{
		SetStudyState: &fedfencev1.SetStudyState{StudyId: fixtureStudyID, State: fedfencev1.StudyState_STUDY_STATE_CLOSED},
	}})
	f.commitCommand("exclude", newExclusion(0, &fedfencev1.Credential{SerialNumber: []byte{9}, Holder: "reviewer/actor", ExpiryMs: distantExpiryMs}))
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)
}
