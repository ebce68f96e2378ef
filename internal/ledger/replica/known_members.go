package replica

import (
	"slices"
	"sync"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// knownMembers is what the replica has last written to Config.KnownMembersPath.
type knownMembers struct {
	mutex sync.Mutex
	node.KnownMembers
	hasWriteFailed bool
}

// hasPeers reports whether another replica holds the ledger. The seeds predate all changes of the membership.
func hasPeers(config Config, known node.KnownMembers) bool {
	if len(known.VoterNames) > 0 {
		return !slices.Equal(known.VoterNames, []string{config.Name})
	}
	return slices.ContainsFunc(config.Seeds, func(seed *v1.Member) bool { return seed.Name != config.Name })
}

// storeKnownMembers follows the applied membership. Until the replica serves, that may be an old one.
func (r *Replica) storeKnownMembers(retriesFailure bool) {
	if r.config.KnownMembersPath == "" || !r.IsServing() {
		return
	}
	known := &r.knownMembers
	known.mutex.Lock()
	defer known.mutex.Unlock()
	var names []string
	for _, member := range r.ListMembers() {
		if member.Voter || slices.Contains(known.VoterNames, member.Name) {
			names = append(names, member.Name)
		}
	}
	if slices.Equal(names, known.VoterNames) && len(known.AddedNames) == 0 && (!known.hasWriteFailed || !retriesFailure) {
		return
	}
	setNames := func(stored *node.KnownMembers) { stored.VoterNames, stored.AddedNames = names, nil }
	setNames(&known.KnownMembers)
	err := node.UpdateKnownMembers(r.config.KnownMembersPath, r.config.Cluster, setNames)
	if err != nil && !known.hasWriteFailed {
		r.config.Logger.Error("storing the names of the voters failed", "error", err)
	}
	known.hasWriteFailed = err != nil
}
