package faults

import (
	"fmt"
	"slices"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
)

// siteScenarios fail every node of the leader's site, or of that of a random aggregator.
var siteScenarios = []scenario{
	{"kill-leader-site", func(f *injection) { f.killNodes(f.listSiteNodes(f.ledgers[0])...); f.sustainSiteLoss() }},
	{"pause-leader-site", func(f *injection) { f.pauseNodes(f.listSiteNodes(f.ledgers[0])...); f.sustainSiteLoss() }},
	{"partition-leader-site", func(f *injection) { f.partitionSite(f.ledgers[0]) }},
	{"partition-any-site", func(f *injection) { f.partitionSite(f.aggregators[0]) }},
	{"wipe-any-site", func(f *injection) {
		f.restartWithChange(f.wipeData, f.listSiteNodes(f.aggregators[0])...)
		f.sustainFault(nil)
	}},
}

// newTopology gives each site one aggregator, and the first one the gateways.
func (o Options) newTopology() (topology workload.Topology) {
	if o.SiteRoundTrip == 0 {
		return topology
	}
	for index := range aggregatorCount {
		site := workload.Site{Name: fmt.Sprint("site-", index), LedgerReplicaCount: (o.LedgerCount + index) / aggregatorCount, AggregatorCount: 1}
		for _, other := range topology.Sites {
			topology.SiteLinks = append(topology.SiteLinks, workload.SiteLink{
				Sites: []string{other.Name, site.Name}, RoundTripMs: float64(o.SiteRoundTrip.Milliseconds()), MegabitsPerSecond: 1000,
			})
		}
		topology.Sites = append(topology.Sites, site)
	}
	topology.Sites[0].GatewayCount = o.GatewayCount
	return topology
}

func (c *Cluster) listSiteNodes(member *node) []*node {
	return slices.DeleteFunc(c.getNodes(), func(n *node) bool { return c.GetSiteName(n.Name) != c.GetSiteName(member.Name) })
}

func (f *injection) partitionSite(member *node) {
	site := f.listSiteNodes(member)
	f.partitionNodes(site, slices.DeleteFunc(f.getNodes(), func(n *node) bool { return slices.Contains(site, n) }))
	f.sustainFault(site)
	f.sustainSiteLoss()
}

func (f *injection) sustainSiteLoss() { f.sustainLastingFault(0, func() { time.Sleep(time.Second) }) }
