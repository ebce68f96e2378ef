package statemachine

import (
	"testing"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestStudyOfTheInitialVersionRefusesATargetClippedShare(t *testing.T) {
	s := newScript(t)
	amend := &fedfencev1.AmendTerms{StudyId: 1, Config: proto.CloneOf(s.ledger.ListStudies()[0].Config)}
	amend.Config.TargetClippedShare = 0.5
	s.requireRejected(s.newRequest(1, &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: amend}}), reasonInvalidArgument, "target_clipped_share is 0.5")
}
