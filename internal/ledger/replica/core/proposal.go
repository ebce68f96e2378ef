package core

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// MaxProposalBytes limits the encoded commands of one proposal.
const MaxProposalBytes = 8 << 20

const (
	priorityRound = peerv1.Priority_PRIORITY_UNSPECIFIED
	priorityCount = peerv1.Priority_PRIORITY_STUDY + 1
)

// NewProposal returns the request that commits commands in one entry. It may wait
// for an apply, so the host must call it without blocking the core's inputs.
func NewProposal(state *statemachine.Ledger, commands []*v1.Command) (*peerv1.Request, error) {
	proposal := &peerv1.Proposal{Commands: make([][]byte, len(commands))}
	sizeBytes, revocationCount := 0, 0
	for i, command := range commands {
		data, err := proto.Marshal(command)
		if err != nil {
			return nil, fmt.Errorf("encode command %d: %w", i, err)
		}
		proposal.Commands[i] = data
		sizeBytes += len(data)
		if patient, isConsentWrite := statemachine.GetPatient(command); isConsentWrite {
			ended := state.FindEndedMandates(command)
			proposal.PatientIds, proposal.EndedMandates = append(proposal.PatientIds, patient[:]), append(proposal.EndedMandates, ended...)
			if len(ended) > 0 && command.GetGrant() == nil {
				revocationCount++
			}
		}
	}
	switch {
	case sizeBytes > MaxProposalBytes:
		return nil, fmt.Errorf("proposal has %d bytes, above the limit of %d", sizeBytes, MaxProposalBytes)
	case len(commands) == 1 && commands[0].GetReview().GetDecision() == v1.ReviewDecision_REVIEW_DECISION_SUSPEND:
		proposal.Priority = peerv1.Priority_PRIORITY_REVOCATION
	case slices.ContainsFunc(commands, statemachine.IsStudyCall):
		proposal.Priority = peerv1.Priority_PRIORITY_STUDY
	case slices.ContainsFunc(commands, func(command *v1.Command) bool {
		return command.GetRejectGrant() != nil || command.GetStoreDeviceReports() != nil
	}):
		proposal.Priority = peerv1.Priority_PRIORITY_BULK
	case len(proposal.PatientIds) == 0:
		proposal.Priority = priorityRound
	case 2*revocationCount >= len(commands):
		proposal.Priority = peerv1.Priority_PRIORITY_REVOCATION
	case len(commands) == 1:
		proposal.Priority = peerv1.Priority_PRIORITY_CONSENT
	default:
		proposal.Priority = peerv1.Priority_PRIORITY_BULK
	}
	return &peerv1.Request{Kind: &peerv1.Request_Proposal{Proposal: proposal}}, nil
}

// getPriority returns the class of a proposal. One that only a newer build knows is the lowest.
func getPriority(request *peerv1.Request) peerv1.Priority {
	return min(request.GetProposal().GetPriority(), priorityCount-1)
}

// getProposalCost returns the work of a proposal, in units of one small command.
func getProposalCost(request *peerv1.Request) int {
	const bytesPerUnit = 512
	return max(1, len(request.GetProposal().GetCommands()), getRequestBytes(request)/bytesPerUnit)
}
