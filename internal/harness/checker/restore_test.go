package checker

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

var restoredCluster = protocol.ClusterID{1}

const restoreMs = readMs + 1000

func newRestoredFixture(t *testing.T) *fixture {
	f := newFixture(t, newCorrectBehavior())
	f.commitCommand(restoreMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Restore{Restore: &fedfencev1.Restore{
		PreviousClusterId: make([]byte, len(restoredCluster)), ClusterId: restoredCluster[:],
	}}})
	return f
}

func (f *fixture) commitGrantAfterRestore(cluster protocol.ClusterID) {
	header := newHeader(0)
	header.Cluster = cluster
	grant := &protocol.Grant{Header: header, Study: 1, Scope: scope, ExpiryMs: expiryMs, DeviceKeys: []protocol.PublicKey{append([]byte{1}, make([]byte, 32)...)}}
	f.commitWrite(restoreMs, grant).Granted = &fedfencev1.MandateRef{StudyId: 1, Index: patientCount}
}

func TestGrantAfterRestorePasses(t *testing.T) {
	f := newRestoredFixture(t)
	f.commitGrantAfterRestore(restoredCluster)
	require.Empty(t, f.checkEvents().Violations)
}

func TestRevivedConsentIsCaught(t *testing.T) {
	for description, revive := range map[string]func(*fixture){
		"was signed before the restore": func(f *fixture) { f.commitGrantAfterRestore(protocol.ClusterID{}) },
		"misstates the mandate": func(f *fixture) {
			getLastEvent[*history.Audit](f).Response.Position = uint64(len(f.records))
		},
		"mandate 0, which was revoked": func(f *fixture) {
			manifest := f.records[len(f.records)-2].GetCommand().GetPublish().GetManifest()
			f.commitCommand(restoreMs, &fedfencev1.Command{Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Round: 2}}})
			f.commitCommand(restoreMs, &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: &fedfencev1.Publish{StudyId: 1, Round: 2, ParentVersion: 1, Manifest: manifest}}})
		},
	} {
		f := newRestoredFixture(t)
		revive(f)
		var descriptions []string
		for violation := range slices.Values(f.checkEvents().Violations) {
			descriptions = append(descriptions, violation.Description)
		}
		require.Regexp(t, description, descriptions)
	}
}
