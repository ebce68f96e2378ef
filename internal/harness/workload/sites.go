package workload

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	maxSiteCount     = 32
	maxGatewayCount  = 64
	siteTargetPrefix = "site:"
)

// Topology describes the sites of a cluster. The zero value is one unnamed site.
// Its keys are omitted when empty, because a state file must match the encoded workload.
type Topology struct {
	Sites []Site `json:"sites,omitempty" default:"[]"`
	// SiteLinks is empty, or has one entry for each pair of sites.
	SiteLinks []SiteLink `json:"site_links,omitempty" default:"[]"`
}

// Site is a location whose servers and patients reach each other without delay.
type Site struct {
	Name               string  `json:"name"`
	LedgerReplicaCount int     `json:"ledger_replica_count"`
	AggregatorCount    int     `json:"aggregator_count"`
	GatewayCount       int     `json:"gateway_count"`
	PatientFraction    float64 `json:"patient_fraction"`
}

func (s Site) countServers() int { return s.LedgerReplicaCount + s.AggregatorCount + s.GatewayCount }

// SiteLink connects two sites.
type SiteLink struct {
	Sites       []string `json:"sites"`
	RoundTripMs float64  `json:"round_trip_ms"`
	// MegabitsPerSecond applies to each direction, and is shared by all servers.
	MegabitsPerSecond float64 `json:"megabits_per_second"`
}

// GetRoundTrip returns RoundTripMs as a time.Duration.
func (l SiteLink) GetRoundTrip() time.Duration {
	return Seconds(l.RoundTripMs / 1000).ConvertToDuration()
}

// GetSiteName returns NAME if t is "site:NAME", and otherwise "".
func (t FaultTarget) GetSiteName() string {
	if name, isSite := strings.CutPrefix(string(t), siteTargetPrefix); isSite {
		return name
	}
	return ""
}

// LoadTopology reads the sites of a workload file, or of a file with only the keys of a Topology.
func LoadTopology(path string) (Topology, error) {
	data, err := readFile(path)
	if err != nil {
		return Topology{}, fmt.Errorf("read sites: %w", err)
	}
	topology, err := parseTopology(data)
	if err != nil {
		return Topology{}, fmt.Errorf("sites file %s: %w", path, err)
	}
	return topology, nil
}

func parseTopology(data []byte) (Topology, error) {
	var w Workload
	var keys map[string]json.RawMessage
	var target any = &w.Topology
	if json.Unmarshal(data, &keys) == nil && keys["study_groups"] != nil {
		target = &w
	}
	v := &validator{err: decodeDocument(data, target)}
	w.validateSites(v)
	totals := w.SumSites()
	checkRange(v, "the sum of sites[].ledger_replica_count", totals.LedgerReplicaCount, 1, maxReplicaCount)
	checkRange(v, "the sum of sites[].aggregator_count", totals.AggregatorCount, 1, maxAggregatorCount)
	return w.Topology, v.err
}

// SumSites returns the sums of the sites' counts and fractions.
func (t Topology) SumSites() (totals Site) {
	for _, site := range t.Sites {
		totals.LedgerReplicaCount += site.LedgerReplicaCount
		totals.AggregatorCount += site.AggregatorCount
		totals.GatewayCount += site.GatewayCount
		totals.PatientFraction += site.PatientFraction
	}
	return totals
}

// findSite returns the zero Site if name is unknown.
func (t Topology) findSite(name string) Site {
	if index := slices.IndexFunc(t.Sites, func(site Site) bool { return site.Name == name }); index >= 0 {
		return t.Sites[index]
	}
	return Site{}
}

// FindLink returns the link between two sites, or nil if they have none.
func (t Topology) FindLink(first, second string) *SiteLink {
	for i, link := range t.SiteLinks {
		if first != second && slices.Contains(link.Sites, first) && slices.Contains(link.Sites, second) {
			return &t.SiteLinks[i]
		}
	}
	return nil
}

// GetMaxSiteRoundTrip returns the longest round trip between two sites.
func (t Topology) GetMaxSiteRoundTrip() (roundTrip time.Duration) {
	for _, link := range t.SiteLinks {
		roundTrip = max(roundTrip, link.GetRoundTrip())
	}
	return roundTrip
}

// AssignServers returns the site names by server name. The servers of each role
// are assigned to the sites in the order of the cluster file. Without sites, the map is empty.
func (t Topology) AssignServers(cluster *protocol.Cluster) (map[string]string, error) {
	siteNames := make(map[string]string)
	ledgers, aggregators, gateways, totals := cluster.Ledgers, cluster.Aggregators, cluster.Gateways, t.SumSites()
	if len(t.Sites) > 0 && (totals.LedgerReplicaCount != len(ledgers) || totals.AggregatorCount != len(aggregators) || totals.GatewayCount != len(gateways)) {
		return nil, fmt.Errorf("the sites have %d ledgers, %d aggregators and %d gateways, but the cluster has %d, %d and %d",
			totals.LedgerReplicaCount, totals.AggregatorCount, totals.GatewayCount, len(ledgers), len(aggregators), len(gateways))
	}
	for _, site := range t.Sites {
		for _, server := range slices.Concat(ledgers[:site.LedgerReplicaCount], aggregators[:site.AggregatorCount], gateways[:site.GatewayCount]) {
			siteNames[server.Name] = site.Name
		}
		ledgers, aggregators, gateways = ledgers[site.LedgerReplicaCount:], aggregators[site.AggregatorCount:], gateways[site.GatewayCount:]
	}
	return siteNames, nil
}

// validateSites leaves v.prefix empty.
func (t Topology) validateSites(v *validator) {
	if v.prefix = ""; len(t.Sites) > maxSiteCount {
		v.rejectKey("sites", "has %d entries, expected at most %d", len(t.Sites), maxSiteCount)
		return
	}
	var names []string
	for i, site := range t.Sites {
		v.prefix = fmt.Sprintf("sites[%d].", i)
		if site.Name == "" || slices.Contains(names, site.Name) {
			v.rejectKey("name", "is %.80q, expected a unique, nonempty name", site.Name)
		}
		names = append(names, site.Name)
		checkRange(v, "ledger_replica_count", site.LedgerReplicaCount, 0, maxReplicaCount)
		checkRange(v, "aggregator_count", site.AggregatorCount, 0, maxAggregatorCount)
		checkRange(v, "gateway_count", site.GatewayCount, 0, maxGatewayCount)
		checkRange(v, "patient_fraction", site.PatientFraction, 0, 1)
	}
	for i, link := range t.SiteLinks {
		v.prefix = fmt.Sprintf("site_links[%d].", i)
		if len(link.Sites) != 2 || link.Sites[0] == link.Sites[1] {
			v.rejectKey("sites", "is %.80q, expected the names of two different sites", link.Sites)
		} else if v.err == nil && t.FindLink(link.Sites[0], link.Sites[1]) != &t.SiteLinks[i] {
			v.rejectKey("sites", "is %.80q, which an earlier link already connects", link.Sites)
		}
		for _, name := range link.Sites {
			checkMember(v, "sites", name, names)
		}
		checkRange(v, "round_trip_ms", link.RoundTripMs, 0, maxRoundTripMs)
		checkRange(v, "megabits_per_second", link.MegabitsPerSecond, 0.001, maxKilobitsPerSecond/1000)
	}
	v.prefix = ""
	if sum := t.SumSites().PatientFraction; len(t.Sites) > 0 && math.Abs(sum-1) > fractionTolerance {
		v.rejectKey("the sum of sites[].patient_fraction", "is %.10g, expected 1", sum)
	}
	for i, first := range names {
		for _, second := range names[i+1:] {
			if len(t.SiteLinks) > 0 && t.FindLink(first, second) == nil {
				v.rejectKey("site_links", "has no link between %.80q and %.80q, expected one for each pair of sites", first, second)
			}
		}
	}
}

func (w *Workload) validateSiteTotals(v *validator) {
	checkSum := func(key string, sum, expected int) {
		if len(w.Sites) > 0 && sum != expected {
			v.rejectKey("the sum of sites[]."+key, "is %d, expected the workload's %s of %d", sum, key, expected)
		}
	}
	totals := w.SumSites()
	checkSum("ledger_replica_count", totals.LedgerReplicaCount, w.LedgerReplicaCount)
	checkSum("aggregator_count", totals.AggregatorCount, w.AggregatorCount)
}

func (t Topology) validateFaultTarget(v *validator, fault Fault) {
	targets := slices.Clone(faultTargets)
	for _, site := range t.Sites {
		targets = append(targets, FaultTarget(siteTargetPrefix+site.Name))
	}
	checkMember(v, "target", fault.Target, targets)
	switch site := t.findSite(fault.Target.GetSiteName()); {
	case site.Name == "":
	case site.countServers() == 0:
		v.rejectKey("target", "is %.80q, but that site has no server", fault.Target)
	case fault.Action == FaultPartition && site.countServers() == t.SumSites().countServers():
		v.rejectKey("target", "is %.80q, but a partition requires a server at another site", fault.Target)
	}
}
