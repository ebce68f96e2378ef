package backup

import (
	"context"
	"slices"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive/logarchive"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// findPreferredLeaders returns the targets of the latest leader preference that are a ledger of successor, or the site of one.
// It ignores damaged copies, as a replica does.
func (s *Sources) findPreferredLeaders(ctx context.Context, successor *protocol.Cluster) ([]string, error) {
	var latest *fedfencev1.LeaderPreference
	addPreference := func(preference *fedfencev1.LeaderPreference, _ error) {
		if preference.GetSequence() > latest.GetSequence() {
			latest = preference
		}
	}
	for _, log := range s.listArchives() {
		preference, err := log.archive.ReadLeaderPreference(ctx)
		if err != nil && !logarchive.IsAbsentOrDamaged(err) {
			return nil, err
		}
		addPreference(preference, err)
	}
	for _, config := range s.nodes {
		addPreference(node.LoadLeaderPreference(config.GetDirectory()))
	}
	for _, server := range s.Cluster.Ledgers {
		if s.ClusterDirectory != "" {
			addPreference(node.LoadLeaderPreference(provision.GetNodePath(s.ClusterDirectory, server.Name)))
		}
	}
	return slices.DeleteFunc(latest.GetTargets(), func(target string) bool {
		return !slices.ContainsFunc(successor.Ledgers, func(server protocol.Server) bool { return target == server.Name || target == server.Site })
	}), nil
}
