package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestQueryNeedsTheOwnerAndSignedTerms(t *testing.T) {
	s := newScript(t)
	foreign, unsigned := s.newQueryRequest(), s.newQueryRequest()
	foreign.command.Actor, foreign.command.Credential = "another-researcher", nil
	s.requireRejected(foreign, reasonNotOwner, "does not own")
	unsigned.command.GetRequestQuery().StudyId = 1
	s.requireRejected(unsigned, reasonInvalidArgument, "have signed no terms")
}

func TestDeviceRevocationOfASupersededGrantEndsNoLaterMandate(t *testing.T) {
	s := newScript(t)
	newDeviceRevocation := func() operation {
		revocation := s.newWrite(t, 0, privateStudy, nil, 0)
		changePayload(t, func(r *protocol.Revocation) { r.GrantPosition = uint64(len(s.log)) })(revocation.command)
		revocation.command.GetRevocation().SignerKey = s.key
		return revocation
	}
	outdated := newDeviceRevocation()
	index := s.grantMandate()
	s.requireRejected(outdated, reasonNotFound, "has already ended")
	require.Equal(t, index, s.commitOperation(newDeviceRevocation()).GetEnded()[0].GetIndex())
}
