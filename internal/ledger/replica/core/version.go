package core

import peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"

// versionEntryPrefix begins the data of an entry that raises the cluster version. It is not
// a valid Protobuf tag, so a build of version 1, which ignores unknown fields, halts on it too.
const versionEntryPrefix = "\x00"

func encodeVersionEntry(clusterVersion uint32) []byte {
	return append([]byte(versionEntryPrefix), mustMarshalMessage(&peerv1.Batch{ClusterVersion: clusterVersion})...)
}

// findCommonVersion returns the highest cluster version that every member now advertises, or 0.
func (c *Core) findCommonVersion() uint32 {
	version := c.config.MaxClusterVersion
	for _, member := range c.membership.members {
		if member.Name != c.name {
			version = min(version, c.getFreshStatus(c.findPeer(member.Name)).GetMaxClusterVersion())
		}
	}
	return version
}

// advanceClusterVersion proposes a higher cluster version once every member can apply it.
func (c *Core) advanceClusterVersion() {
	l := c.leadership
	current := max(l.proposedVersion, c.config.Ledger.GetState().ClusterVersion)
	if current >= c.config.MaxClusterVersion || c.isMembershipChanging() {
		return
	}
	if version := c.findCommonVersion(); version > current && c.node.Propose(encodeVersionEntry(version)) == nil {
		c.config.Logger.Info("raising the cluster version", "version", version)
		l.proposedVersion = version
	}
}
