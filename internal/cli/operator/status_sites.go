package operator

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/cli/command"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// placementRecord is the part of the status that describes sites and the links between them.
type placementRecord struct {
	// Sites is empty if no node has one.
	Sites            []siteRecord       `json:"sites"`
	LeaderPreference []command.UserText `json:"leader_preference"`
	// Links has the round trip of each pair of replicas, and the pairs of aggregators that are too far apart.
	Links []linkRecord `json:"links"`
}

type siteRecord struct {
	Name  command.UserText   `json:"name"`
	Nodes []command.UserText `json:"nodes"`
	// KeepsMajority and KeepsAggregator describe the cluster without the site, if the nodes elsewhere stay as they are.
	KeepsMajority   bool `json:"loss_keeps_majority"`
	KeepsAggregator bool `json:"loss_keeps_aggregator"`
}

type linkRecord struct {
	Nodes [2]command.UserText `json:"nodes"`
	// RoundTripMs is nil between aggregators.
	RoundTripMs *float64 `json:"round_trip_ms"`
	IsSupported bool     `json:"supported"`
}

// mapSites returns the site of each node that has one. A node's own report takes precedence over the cluster file. status may be nil.
func mapSites(description *protocol.Cluster, status *fedfencev1.GetClusterStatusResponse) map[string]string {
	sites := make(map[string]string)
	for _, server := range slices.Concat(description.Ledgers, description.Gateways, description.Aggregators) {
		sites[server.Name] = server.Site
	}
	for _, member := range status.GetMembers() {
		sites[member.GetName()] = cmp.Or(member.GetSite(), sites[member.GetName()])
	}
	for _, presence := range status.GetAggregators() {
		sites[presence.GetName()] = presence.GetSite()
	}
	aggregators := listAggregatorRecords(description, status)
	maps.DeleteFunc(sites, func(name, site string) bool {
		isAggregator := slices.ContainsFunc(aggregators, func(a aggregatorRecord) bool { return string(a.Name) == name })
		isMember := slices.ContainsFunc(status.GetMembers(), func(member *fedfencev1.Member) bool { return member.GetName() == name })
		return site == "" || status != nil && !isAggregator && !isMember
	})
	return sites
}

// expandSites replaces each site among names with its nodes.
func expandSites(names []string, sites map[string]string) (nodeNames []string) {
	for _, name := range names {
		count := len(nodeNames)
		for _, nodeName := range slices.Sorted(maps.Keys(sites)) {
			if sites[nodeName] == name {
				nodeNames = append(nodeNames, nodeName)
			}
		}
		if len(nodeNames) == count {
			nodeNames = append(nodeNames, name)
		}
	}
	return nodeNames
}

func newPlacementRecord(description *protocol.Cluster, status *fedfencev1.GetClusterStatusResponse, replicas []replicaRecord) placementRecord {
	convertText := func(text string) command.UserText { return command.UserText(text) }
	record, sites := placementRecord{Sites: []siteRecord{}, Links: listLinkRecords(status, replicas)}, mapSites(description, status)
	var preference *fedfencev1.LeaderPreference
	for _, replica := range replicas {
		if replica.status.GetLeaderPreference().GetSequence() > preference.GetSequence() {
			preference = replica.status.GetLeaderPreference()
		}
	}
	record.LeaderPreference = command.ConvertValues(preference.GetTargets(), convertText)
	voters := slices.DeleteFunc(slices.Clone(status.GetMembers()), func(member *fedfencev1.Member) bool { return !member.GetVoter() })
	aggregators := listAggregatorRecords(description, status)
	for _, site := range slices.Compact(slices.Sorted(maps.Values(sites))) {
		remainingVoters := slices.DeleteFunc(slices.Clone(voters), func(voter *fedfencev1.Member) bool {
			return sites[voter.GetName()] == site ||
				!slices.ContainsFunc(replicas, func(r replicaRecord) bool { return string(r.Name) == voter.GetName() && r.isHealthy })
		})
		record.Sites = append(record.Sites, siteRecord{
			Name: command.UserText(site), Nodes: command.ConvertValues(expandSites([]string{site}, sites), convertText), KeepsMajority: 2*len(remainingVoters) > len(voters),
			KeepsAggregator: slices.ContainsFunc(aggregators, func(a aggregatorRecord) bool { return a.State == "ready" && sites[string(a.Name)] != site }),
		})
	}
	return record
}

func listLinkRecords(status *fedfencev1.GetClusterStatusResponse, replicas []replicaRecord) []linkRecord {
	links := []linkRecord{}
	addLink := func(first, second string, roundTripMs *float64, isSupported bool) {
		nodes := [2]command.UserText{command.UserText(min(first, second)), command.UserText(max(first, second))}
		if !slices.ContainsFunc(links, func(link linkRecord) bool { return link.Nodes == nodes }) {
			links = append(links, linkRecord{nodes, roundTripMs, isSupported})
		}
	}
	for _, replica := range replicas {
		for _, peer := range replica.status.GetRoundTrips() {
			roundTrip := time.Duration(peer.GetRoundTripUs()) * time.Microsecond
			addLink(string(replica.Name), peer.GetName(), new(float64(peer.GetRoundTripUs())/1000), roundTrip <= node.MaxRoundTrip)
		}
	}
	for _, presence := range status.GetAggregators() {
		for _, name := range presence.GetDistantPeers() {
			addLink(presence.GetName(), name, nil, false)
		}
	}
	return links
}

func (p placementRecord) printPlacement(writer io.Writer) {
	joinNames := func(names []command.UserText) string {
		return strings.Join(command.ConvertValues(names, func(name command.UserText) string { return fmt.Sprint(name) }), ", ")
	}
	if len(p.Sites) > 0 {
		command.PrintSection(writer, "Sites", "NAME\tNODES\tIF IT IS LOST", p.Sites, func(site siteRecord) string {
			effect := "the exchange continues"
			if !site.KeepsMajority {
				effect = "no ledger majority remains"
			} else if !site.KeepsAggregator {
				effect = "no ready aggregator remains"
			}
			return fmt.Sprintf("%s\t%s\t%s", site.Name, joinNames(site.Nodes), effect)
		})
	}
	if links := slices.DeleteFunc(slices.Clone(p.Links), func(link linkRecord) bool { return link.IsSupported && len(p.Sites) == 0 }); len(links) > 0 {
		command.PrintSection(writer, "Links", "NODES\tROUND TRIP\tDETAIL", links, func(link linkRecord) string {
			roundTrip, detail := "-", ""
			if link.RoundTripMs != nil {
				roundTrip = fmt.Sprintf("%.0f ms", *link.RoundTripMs)
			}
			if !link.IsSupported {
				detail = fmt.Sprintf("unsupported: the round trip is above %d ms", node.MaxRoundTrip.Milliseconds())
			}
			return fmt.Sprintf("%s\t%s\t%s", joinNames(link.Nodes[:]), roundTrip, detail)
		})
	}
	if len(p.LeaderPreference) > 0 {
		fmt.Fprintf(writer, "\nPreferred for the leader: %s\n", joinNames(p.LeaderPreference))
	}
}
