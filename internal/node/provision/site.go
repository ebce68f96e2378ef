package provision

import (
	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// SaveInitialPreference gives each ledger of a cluster directory that has no leader preference one for targets, which are sites or ledgers.
func SaveInitialPreference(directory string, cluster *protocol.Cluster, targets []string) error {
	for _, server := range cluster.Ledgers {
		nodeDirectory := GetNodePath(directory, server.Name)
		stored, err := node.LoadLeaderPreference(nodeDirectory)
		if err == nil && stored == nil && len(targets) > 0 {
			err = node.SaveLeaderPreference(nodeDirectory, &fedfencev1.LeaderPreference{Sequence: 1, Targets: targets})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
