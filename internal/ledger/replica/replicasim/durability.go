package replicasim

import (
	"fmt"
	"slices"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// durabilityChecker verifies that a majority of the configured members has synced each
// write before any replica applies it, and so before any replica can acknowledge it.
type durabilityChecker struct {
	// holders names the replicas that have synced an entry, even if they lost it later.
	holders map[entryKey][]string
	// A member that an operator added counts as configured from its first promotion.
	configured map[string]bool
}

type entryKey struct{ term, index uint64 }

func newDurabilityChecker() durabilityChecker {
	return durabilityChecker{holders: map[entryKey][]string{}, configured: map[string]bool{}}
}

func (d durabilityChecker) recordWrite(name string, record *peerv1.LogRecord) {
	for _, entry := range record.Entries {
		if key := (entryKey{entry.Term, entry.Index}); !slices.Contains(d.holders[key], name) {
			d.holders[key] = append(d.holders[key], name)
		}
	}
}

// checkEntry returns an error if entry, which follows the given membership, has too few holders.
func (d durabilityChecker) checkEntry(entry statemachine.Entry, members []*v1.Member) error {
	holders, memberCount, holderCount := d.holders[entryKey{entry.Term, entry.Index}], 0, 0
	for _, member := range members {
		if d.configured[member.Name] = d.configured[member.Name] || member.Voter; !d.configured[member.Name] {
			continue
		}
		memberCount++
		if slices.Contains(holders, member.Name) {
			holderCount++
		}
	}
	if len(entry.Commands) == 0 || 2*holderCount > memberCount {
		return nil
	}
	return fmt.Errorf("entry %d of term %d is committed on %v, expected a majority of %d members", entry.Index, entry.Term, holders, memberCount)
}
