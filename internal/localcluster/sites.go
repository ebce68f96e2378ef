package localcluster

import (
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/harness/workload"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
)

// siteLink is one direction of the link between two sites.
type siteLink struct {
	slowlink.Transmitter
	roundTrip time.Duration
}

// connectSites must precede startProxy. siteNames maps each node's name to its site.
func (n *network) connectSites(siteNames map[string]string, links []workload.SiteLink) {
	n.siteNames, n.siteLinks = siteNames, make(map[direction]*siteLink)
	for _, link := range links {
		for i, sender := range link.Sites {
			n.siteLinks[direction{sender, link.Sites[1-i]}] = &siteLink{slowlink.Transmitter{KilobitsPerSecond: 1000 * link.MegabitsPerSecond}, link.GetRoundTrip()}
		}
	}
}

// getSiteLink returns the link that carries the bytes of path.
func (n *network) getSiteLink(path direction) *siteLink {
	if link, ok := n.siteLinks[direction{n.siteNames[path.sender], n.siteNames[path.receiver]}]; ok {
		return link
	}
	return &n.localLink
}

// GetSiteName returns the site of a node, or "" if Options.Topology has no sites.
func (c *Cluster) GetSiteName(name string) string { return c.siteNames[name] }

// CountLinkBytes returns the bytes, TLS included, that the nodes of receiverSite have
// received from those of senderSite. It is 0 if the sites have no link.
func (c *Cluster) CountLinkBytes(senderSite, receiverSite string) uint64 {
	if c.network != nil {
		if link, ok := c.network.siteLinks[direction{senderSite, receiverSite}]; ok {
			return link.DeliveredByteCount.Load()
		}
	}
	return 0
}

// configureSites tells the nodes their sites, of which the first is preferred for the leader.
func (c *Cluster) configureSites() (err error) {
	if c.siteNames, err = c.options.Topology.AssignServers(c.Description); err != nil || len(c.options.Topology.Sites) < 2 {
		return err
	}
	labels := make([]string, len(c.options.Topology.Sites))
	for index, site := range c.options.Topology.Sites {
		// A workload may name a site in any script.
		if labels[index] = site.Name; node.ValidateSiteName(site.Name) != nil {
			labels[index] = fmt.Sprint("site-", index)
		}
		for _, s := range c.nodes {
			if c.siteNames[s.name] == site.Name {
				s.routeArguments = append(s.routeArguments, "--site", labels[index])
			}
		}
	}
	return provision.SaveInitialPreference(c.Directory, c.Description, labels[:1])
}
