package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// A study without criteria publishes from exactly min_contributors, so at that count the device's absence shows that it has no record.
func TestKnownBugDeviceWithoutRecordsIsAbsentFromAPrivateStudy(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	p.IsEligible = func(*protocol.Terms) (bool, error) { return false, nil }
	_, err := p.Participate(t.Context())
	const message = "if the device now takes part, update public-threshold-discloses-absence.md"
	require.ErrorIs(t, err, client.ErrNotEligible, message)
	require.Zero(t, p.countCheckIns(), message)
}

func TestKnownBugLinkedParticipantOfOneStudyReadsNoMandateAtItsStart(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(mockStudy)
	linked, participant := p.startProcess(nil)
	participant.AllStudies, participant.Study = false, mockStudy
	require.ErrorIs(t, participant.Run(t.Context()), client.ErrNoMandate, "if it now trains, update restarted-participant-misses-new-grant.md")
	require.Len(t, mustSucceed(linked.SyncMandates(t.Context())), 1)
}
