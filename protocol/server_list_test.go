package protocol_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestLongServerListKeepsLedgersAndWholeEntries(t *testing.T) {
	list := protocol.ServerList{Ledgers: []protocol.Server{{Name: "ledger-0", Address: "[::1]:7400"}}}
	for i := range 1000 {
		list.Aggregators = append(list.Aggregators, protocol.Server{Name: fmt.Sprint("aggregator-", i), Address: fmt.Sprintf("host-%d.example:7410", i)})
	}
	encoded := list.EncodeHeader()
	require.InDelta(t, protocol.MaxServerListSize-50, len(encoded), 50)
	parsed, err := protocol.ParseServerList(encoded)
	require.NoError(t, err)
	require.Equal(t, list.Ledgers, parsed.Ledgers)
	require.Subset(t, list.Aggregators, parsed.Aggregators)
}
