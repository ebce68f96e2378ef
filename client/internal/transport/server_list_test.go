package transport

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func newTestDirectory(t *testing.T, clusterFile string) *Directory {
	list, err := protocol.ParseServerList(clusterFile)
	require.NoError(t, err)
	cluster := &protocol.Cluster{Ledgers: list.Ledgers, Aggregators: list.Aggregators}
	anchor := &trustAnchor{cluster: cluster}
	newServer := func(entry protocol.Server) *Server { return &Server{Server: entry, anchor: anchor} }
	directory := &Directory{clusterFile: cluster, anchor: anchor, newLedger: newServer, newAggregator: newServer}
	directory.loadServers("")
	return directory
}

func TestListWithoutItsSenderIsIgnoredAndRequestedAgain(t *testing.T) {
	const moved = "ledger ledger-0 a:1,aggregator aggregator-1 c:1"
	directory := newTestDirectory(t, "ledger ledger-0 a:1,aggregator aggregator-0 b:1")
	initial := directory.current.Load()
	directory.learnServers(initial.aggregators.listed[0], moved)
	directory.learnServers(initial.ledgers.listed[0], "ledger ledger-0 a:1,malformed")
	require.Equal(t, initial.list, directory.current.Load().list)
	require.Equal(t, initial.tag, directory.current.Load().tag)

	directory.learnServers(initial.ledgers.listed[0], moved)
	require.Equal(t, moved, directory.current.Load().list.EncodeHeader())
	require.Same(t, initial.ledgers.listed[0], directory.current.Load().ledgers.listed[0])
}

func TestNewClusterFilePrecedesTheStoredList(t *testing.T) {
	const shipped, moved = "ledger ledger-0 a:1", "ledger ledger-0 c:1"
	directory := newTestDirectory(t, shipped)
	directory.RestoreServers("ledger ledger-0 b:1")
	for clusterFile, expected := range map[string][]string{shipped: {"b:1", "a:1"}, moved: {"c:1", "b:1"}} {
		restarted := newTestDirectory(t, clusterFile)
		restarted.RestoreServers(directory.EncodeServers())
		ledgers := restarted.current.Load().ledgers
		require.Equal(t, expected, []string{ledgers.listed[0].Address, ledgers.fallbacks[0].Address})
		require.Equal(t, directory.EncodeServers(), restarted.EncodeServers())
	}
}

func TestCallTriesTwoGatewaysAndThenTheVoters(t *testing.T) {
	directory := newTestDirectory(t, "ledger ledger-0 a:1,ledger removed b:1")
	directory.learnServers(directory.current.Load().ledgers.listed[0], "ledger gateway-0 c:1,ledger gateway-1 d:1,ledger gateway-2 e:1,ledger ledger-0 a:1")
	for prefersGateways, expected := range map[bool]string{true: "gglgr", false: "lgggr"} {
		servers, err := (&Call{Link: new(Link)}).orderServers(directory.current.Load().ledgers, prefersGateways)
		require.NoError(t, err)
		var initials []byte
		for _, target := range servers {
			initials = append(initials, target.Name[0])
		}
		require.Equal(t, expected, string(initials))
	}
}
