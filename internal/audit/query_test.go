package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestReplayAllowsOnlyTheRoundOfAQueryInAPausedStudy(t *testing.T) {
	f := newPrivateFixture(t)
	f.commitCommand("regrant 3", f.signGrant(f.patients[3], f.positions["grant 3"], newScope(5, "USD"), distantExpiryMs))
	pause := &fedfencev1.Command_SetStudyState{
		SetStudyState: &fedfencev1.SetStudyState{StudyId: fixtureStudyID, State: fedfencev1.StudyState_STUDY_STATE_PAUSED},
	}
	f.commitCommand("pause", &fedfencev1.Command{Kind: pause})
	f.commitCommand("query", &fedfencev1.Command{Kind: &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{
		StudyId: fixtureStudyID, Query: &fedfencev1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 1},
	}}})
	f.openRound("open query")
	f.publishVersion("result", 7)
	_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
	require.NoError(t, err)

	withoutQuery := f.alterLeaves("query", func(r *fedfencev1.Record) { r.Command.Kind = pause })
	f.requireFault(f.forgeExport(withoutQuery), f.positions["open query"], "state is STUDY_STATE_PAUSED")
	trained := f.alterLeaves("result", func(r *fedfencev1.Record) { r.Command.GetPublish().QueryPosition = 0 })
	f.requireFault(f.forgeExport(trained), f.positions["result"], "query_position is 0")
}

func TestReplayFollowsARollbackDuringAPendingQuery(t *testing.T) {
	for _, clusterVersion := range []uint32{reviewFormatVersion, quotaFormatVersion} {
		for _, isPersistent := range []bool{false, true} {
			f := newPrivateFixture(t)
			f.clusterVersion = clusterVersion
			f.commitCommand("regrant 3", f.signGrant(f.patients[3], f.positions["grant 3"], newScope(5, "USD"), distantExpiryMs))
			rollBack := func(name string, source uint64, hash []byte) {
				f.commitCommand(name, &fedfencev1.Command{Kind: &fedfencev1.Command_Rollback{
					Rollback: &fedfencev1.Rollback{StudyId: fixtureStudyID, SourceVersion: source, ModelHash: hash},
				}})
			}
			trained := f.getStudy()
			rollBack("to initial", 0, make([]byte, 32))
			f.commitCommand("query", &fedfencev1.Command{Kind: &fedfencev1.Command_RequestQuery{RequestQuery: &fedfencev1.RequestQuery{
				StudyId: fixtureStudyID, Query: &fedfencev1.Query{Kind: "statistics/1", Definition: []byte("{}"), ValueCount: 1, Persistent: isPersistent},
			}}})
			rollBack("to trained", trained.GetHeadVersion(), trained.GetHeadModelHash())
			require.Equal(t, isPersistent && clusterVersion == quotaFormatVersion, f.getStudy().GetPendingQuery() == nil)
			f.openRound("open next")
			f.publishVersion("next", 7)
			_, err := f.replayExport(f.writeExport(f.listLeaves()), ReplayOptions{})
			require.NoError(t, err)
		}
	}
}
