package main

import (
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// loseAllUpdates empties every manifest, in a run without a fault that would permit it.
func (a alteration) loseAllUpdates() {
	a.HasFaultSchedule = true
	for _, record := range a.Log {
		if publish := record.GetCommand().GetPublish(); publish != nil {
			publish.Manifest, publish.Counts = nil, nil
		}
	}
}

// abortAllRounds replaces every Publish with an AbortRound.
func (a alteration) abortAllRounds() {
	a.HasFaultSchedule = true
	for _, record := range a.Log {
		if publish := record.GetCommand().GetPublish(); publish != nil {
			record.Command.Kind = &v1.Command_AbortRound{AbortRound: &v1.AbortRound{StudyId: publish.GetStudyId(), Epoch: publish.GetEpoch(), Round: publish.GetRound()}}
		}
	}
}

var durabilityAlterations = map[string]func(a alteration){
	"P9/round-is-published": alteration.abortAllRounds,
	"P10/no-update-lost":    alteration.loseAllUpdates,
	"P10/loss-is-counted":   alteration.loseAllUpdates,
	"P11/log-is-complete": func(a alteration) {
		a.appendCommand(&v1.Command{Kind: &v1.Command_Restore{Restore: &v1.Restore{}}})
	},
	"witness/confirms-after-faults": func(a alteration) { a.Witness, a.findProof().IsFinal = &protocol.Witness{}, true },
}
