package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecoveryWindowBeginsAtTheScheduledTime(t *testing.T) {
	var encoder codec
	encoder.encodeEvent(&Fault{Action: ActionCrash, Ledgers: []string{"ledger-0", "ledger-1"}, Scheduled: 100, Start: 110, Applied: 120, End: 200})
	events, err := decodeEvents(encoder.data, FormatVersion)
	require.NoError(t, err)
	var run Run
	run.Faults, run.LedgerCount, run.RecoveryBound = []Fault{*events[0].(*Fault)}, 3, time.Second
	require.Equal(t, Intervals{{100, Time(200).Add(time.Second)}}, run.ListRecoveryWindows())
	require.Equal(t, []Outage{{Interval{110, 200}, 120}}, run.ListOutages(), "invariant 9 must hold until the injection")

	run.Faults[0].Ledgers = []string{"ledger-0"}
	require.Equal(t, Intervals{{100, Time(100).Add(time.Second)}, {200, Time(200).Add(time.Second)}}, run.ListRecoveryWindows())
}

func TestCrashOfASiteHasTheRecoveryWindowsOfASingleServer(t *testing.T) {
	run := Run{Header: Header{RecoveryBound: time.Second}}
	run.Faults = []Fault{{Action: ActionCrash, Site: "north", Ledgers: []string{"ledger-0"}, Aggregators: []string{"aggregator-0"}, Start: 100, End: 200}}
	require.Equal(t, Intervals{{100, Time(100).Add(time.Second)}, {200, Time(200).Add(time.Second)}}, run.ListRecoveryWindows())
	run.Faults[0].Action = ActionPartition
	require.Equal(t, Intervals{{100, Time(200).Add(time.Second)}}, run.ListRecoveryWindows())
}
