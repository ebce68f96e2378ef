package replica

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// knownMembers is what the replica has last written to Config.KnownMembersPath.
type knownMembers struct {
	voterNames atomic.Pointer[[]string]
	// memberCount includes learners, whose admission must clear node.KnownMembers.AddedNames.
	memberCount atomic.Int64
	// mutex guards the file and the remaining fields.
	mutex                                sync.Mutex
	isDamaged, isWritten, hasWriteFailed bool
}

// loadKnownMembers ignores a damaged file, which storeKnownMembers replaces. A read error may be transient, and
// the file may be the only evidence of a rollback, so that counts as damage only while the others are a majority.
func loadKnownMembers(config Config) (known node.KnownMembers, isDamaged bool, err error) {
	if known, err = node.LoadKnownMembers(config.KnownMembersPath, config.Cluster); err == nil {
		return known, false, nil
	}
	known = node.KnownMembers{}
	_, isReadError := errors.AsType[*fs.PathError](err)
	if isReadError && (config.DetectOtherMajority == nil || !config.DetectOtherMajority(listPeerAddresses(config, known))) {
		if errors.Is(err, fs.ErrPermission) {
			return known, false, fmt.Errorf("%w; give the node directory and all its files to the user of this process", err)
		}
		return known, false, fmt.Errorf("%w; if the error persists and the data directory is not an older copy, delete that file", err)
	}
	config.Logger.Error("ignoring the damaged names of the voters", "error", err)
	return known, true, nil
}

func listPeerAddresses(config Config, known node.KnownMembers) []string {
	addresses := slices.Clone(known.VoterAddresses)
	for _, seed := range config.Seeds {
		addresses = append(addresses, seed.Address)
	}
	slices.Sort(addresses)
	return slices.DeleteFunc(slices.Compact(addresses), func(address string) bool { return address == config.Address })
}

// hasPeers reports whether another replica holds the ledger. The seeds predate all changes of the membership.
func hasPeers(config Config, known node.KnownMembers) bool {
	if len(known.VoterNames) > 0 {
		return !slices.Equal(known.VoterNames, []string{config.Name})
	}
	return slices.ContainsFunc(config.Seeds, func(seed *v1.Member) bool { return seed.Name != config.Name })
}

func (k *knownMembers) listVoters(members []*v1.Member) (names, addresses []string, hasChanged bool) {
	previousNames := *k.voterNames.Load()
	for _, member := range members {
		if member.Voter || slices.Contains(previousNames, member.Name) {
			names, addresses = append(names, member.Name), append(addresses, member.Address)
		}
	}
	return names, addresses, !slices.Equal(names, previousNames) || int64(len(members)) != k.memberCount.Load()
}

// storeKnownMembers follows the applied membership. Until the replica serves, that may be an old one.
// With isPeriodic it also writes the file once in each process, and after a failure.
func (r *Replica) storeKnownMembers(isPeriodic bool) {
	known := &r.knownMembers
	if _, _, hasChanged := known.listVoters(r.ListMembers()); r.config.KnownMembersPath == "" || !r.IsServing() || !hasChanged && !isPeriodic {
		return
	}
	known.mutex.Lock()
	defer known.mutex.Unlock()
	state := r.ledger.GetState()
	names, addresses, hasChanged := known.listVoters(state.Membership.GetMembers())
	if !hasChanged && known.isWritten {
		r.clearOwnIncarnation(state.Membership.GetMembers())
		return
	}
	if known.isDamaged {
		_ = os.Remove(r.config.KnownMembersPath) // The update fails if the file remains.
	}
	err := node.UpdateKnownMembers(r.config.KnownMembersPath, r.config.Cluster, func(stored *node.KnownMembers) {
		stored.VoterNames, stored.VoterAddresses, stored.AppliedIndex, stored.AddedNames, stored.Incarnation = names, addresses, state.AppliedIndex, nil, 0
		stored.IsLowerBound = false
	})
	if err != nil && !known.hasWriteFailed {
		r.config.Logger.Error("storing the names of the voters failed", "error", err)
	}
	known.voterNames.Store(&names)
	known.memberCount.Store(int64(len(state.Membership.GetMembers())))
	known.isDamaged, known.isWritten, known.hasWriteFailed = known.isDamaged && err != nil, err == nil, err != nil
}

// clearOwnIncarnation removes the incarnation that `member add` stored in the serving directory without changing the membership.
// After a downgrade, an earlier release would replace that incarnation without a record, and the directory would seem superseded.
func (r *Replica) clearOwnIncarnation(members []*v1.Member) {
	isOwn := func(known *node.KnownMembers) bool {
		return known.Incarnation != 0 && slices.ContainsFunc(members, func(member *v1.Member) bool {
			return member.GetName() == r.config.Name && member.GetIncarnation() == known.Incarnation
		})
	}
	if known, err := node.LoadKnownMembers(r.config.KnownMembersPath, r.config.Cluster); err != nil || !isOwn(&known) {
		return
	}
	// The next period repeats a failed update.
	_ = node.UpdateKnownMembers(r.config.KnownMembersPath, r.config.Cluster, func(stored *node.KnownMembers) {
		if isOwn(stored) {
			stored.Incarnation, stored.IsLowerBound = 0, false
		}
	})
}
