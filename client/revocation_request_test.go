package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestMandatesSurviveOnlyAChainOfCompleteRestores(t *testing.T) {
	first, second := protocol.ClusterID{1}, protocol.ClusterID{2}
	for _, test := range []struct {
		previous                          protocol.ClusterID
		isSecondComplete, isThirdComplete bool
		expectedStudyCount                int
	}{{first, true, true, 1}, {first, false, true, 0}, {first, true, false, 0}, {second, false, true, 1}} {
		state := client.PatientState{Studies: []client.StudyConsent{{Study: 1, Position: 9}}, RevocationRequests: []client.RevocationRequest{{StudyName: "heart"}}}
		state.FollowRestore(test.previous, &protocol.Cluster{
			ID: protocol.ClusterID{3}, PreviousIDs: []protocol.ClusterID{first, second}, LogComplete: test.isThirdComplete,
			Predecessors: []protocol.Cluster{{ID: first}, {ID: second, LogComplete: test.isSecondComplete}},
		})
		require.Len(t, state.Studies, test.expectedStudyCount, "%+v", test)
		require.Len(t, state.RevocationRequests, 1)
	}
}
