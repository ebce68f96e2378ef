package workload

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestParseNamesTheInvalidSiteOrLink(t *testing.T) {
	for expected, change := range map[string]func(*Workload){
		`sites[1].name is "hanoi"`:                       func(w *Workload) { w.Sites[1].Name = "hanoi" },
		`sites[0].gateway_count is -1`:                   func(w *Workload) { w.Sites[0].GatewayCount = -1 },
		`sum of sites[].ledger_replica_count is 4`:       func(w *Workload) { w.Sites[0].LedgerReplicaCount++ },
		`sum of sites[].aggregator_count is 5`:           func(w *Workload) { w.Sites[0].AggregatorCount-- },
		`sum of sites[].patient_fraction is 0.95`:        func(w *Workload) { w.Sites[2].PatientFraction = 0 },
		`site_links[0].sites is ["hanoi"]`:               func(w *Workload) { w.SiteLinks[0].Sites = []string{"hanoi"} },
		`site_links[0].sites is ["hanoi" "hanoi"]`:       func(w *Workload) { w.SiteLinks[0].Sites[1] = "hanoi" },
		`site_links[0].sites has the unknown value "x"`:  func(w *Workload) { w.SiteLinks[0].Sites[1] = "x" },
		`an earlier link already connects`:               func(w *Workload) { w.SiteLinks[2].Sites[1] = "hanoi" },
		`no link between "saigon" and "danang"`:          func(w *Workload) { w.SiteLinks = w.SiteLinks[:2] },
		`site_links[1].round_trip_ms is -1`:              func(w *Workload) { w.SiteLinks[1].RoundTripMs = -1 },
		`site_links[1].megabits_per_second is 0`:         func(w *Workload) { w.SiteLinks[1].MegabitsPerSecond = 0 },
		`faults[0].target has the unknown value "site:"`: func(w *Workload) { w.Faults[0].Target = "site:" },
		`"wipe" of target "site:hanoi" leaves no intact majority`: func(w *Workload) {
			w.Sites[0].LedgerReplicaCount, w.Sites[1].LedgerReplicaCount, w.Faults[0].Action = 2, 0, FaultWipe
		},
		`"site:danang", but that site has no server`: func(w *Workload) {
			w.Sites = []Site{{"hanoi", 3, 6, 0, 1}, {Name: "saigon"}, {Name: "danang"}}
		},
		`a partition requires a server at another site`: func(w *Workload) {
			w.Topology, w.Faults = Topology{Sites: []Site{{"danang", 3, 6, 0, 1}}}, w.Faults[1:]
		},
	} {
		w, _ := loadExample(t, "three_sites.json")
		change(w)
		document, err := json.Marshal(w)
		require.NoError(t, err)
		_, err = ParseJSON(document)
		require.ErrorContains(t, err, expected)
	}
}

func TestTopologyIsReadFromAWorkloadOrAlone(t *testing.T) {
	w, complete := loadExample(t, "three_sites.json")
	alone, err := json.Marshal(w.Topology)
	require.NoError(t, err)
	for _, document := range []string{complete, string(alone)} {
		topology, err := parseTopology([]byte(document))
		require.NoError(t, err)
		require.Equal(t, w.Topology, topology)
		_, err = parseTopology([]byte(strings.Replace(document, "site_links", "routes", 1)))
		require.ErrorContains(t, err, `unknown key "routes"`)
	}
	_, err = parseTopology([]byte("{}"))
	require.ErrorContains(t, err, "sum of sites[].ledger_replica_count is 0")
}

func TestServersAreAssignedToSitesInOrder(t *testing.T) {
	topology := Topology{Sites: []Site{{"north", 2, 0, 0, 1}, {"south", 1, 1, 1, 0}}}
	cluster := &protocol.Cluster{Ledgers: []protocol.Server{{Name: "l0"}, {Name: "l1"}, {Name: "l2"}}, Aggregators: []protocol.Server{{Name: "a0"}}}
	_, err := topology.AssignServers(cluster)
	require.ErrorContains(t, err, "1 gateways, but the cluster has 3, 1 and 0")
	cluster.Gateways = []protocol.Server{{Name: "g0"}}
	siteNames, err := topology.AssignServers(cluster)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"l0": "north", "l1": "north", "l2": "south", "a0": "south", "g0": "south"}, siteNames)
}
