package audit

import (
	"fmt"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// nodeState holds the rotations of secrets and the revocations of nodes since the last restore.
type nodeState struct {
	// Generations is by role.
	Generations  map[string]uint32
	RevokedNames []string
}

func (n *nodeState) rotateSecret(rotation *fedfencev1.RotateSecret) error {
	if n.Generations == nil {
		n.Generations = make(map[string]uint32)
	}
	n.Generations[rotation.GetRole()]++
	if revocation := rotation.GetRevocation(); revocation != nil {
		n.RevokedNames = append(n.RevokedNames, revocation.GetName())
	}
	for _, sealed := range rotation.GetSealedSecrets() {
		if slices.Contains(n.RevokedNames, sealed.GetNodeName()) {
			return fmt.Errorf("the secret is encrypted to the revoked node %q", sealed.GetNodeName())
		}
	}
	return compareField("generation of the secret", uint64(rotation.GetGeneration()), uint64(n.Generations[rotation.GetRole()]))
}

// checkCoordinator returns an error for a command that a revoked aggregator made.
func (n *nodeState) checkCoordinator(command *fedfencev1.Command) error {
	isOfCoordinator := command.GetAcquireEpoch() != nil || command.GetOpenRound() != nil ||
		command.GetPublish() != nil || command.GetAbortRound() != nil
	if isOfCoordinator && slices.Contains(n.RevokedNames, command.GetActor()) {
		return fmt.Errorf("the coordinator %q is a revoked node", command.GetActor())
	}
	return nil
}
