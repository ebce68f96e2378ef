package faults

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestBusiestAggregatorCountsOnlyRecentUploads(t *testing.T) {
	var window UploadWindow
	start, healthy := time.Now(), []string{"a", "b"}
	window.AddCounts(map[string]int{"a": 10}, start)
	window.AddCounts(map[string]int{"a": 1, "b": 2, "unhealthy": 99}, start.Add(3*time.Second))
	require.Equal(t, "a", window.findBusiestNode(healthy, start.Add(4*time.Second)))
	require.Equal(t, "b", window.findBusiestNode(healthy, start.Add(6*time.Second)))
}

func TestExternalFaultsAreValidated(t *testing.T) {
	const valid = `[{"action":"crash","servers":["l","a"],"start_ms":1,"applied_ms":2,"end_ms":3}]`
	loadFaults := func(document string) ([]*history.Fault, error) {
		path := filepath.Join(t.TempDir(), "faults.json")
		require.NoError(t, os.WriteFile(path, []byte(document), 0o600))
		return LoadExternalFaults(path, &protocol.Cluster{Ledgers: []protocol.Server{{Name: "l"}}, Aggregators: []protocol.Server{{Name: "a"}}})
	}
	loaded, err := loadFaults(valid)
	require.NoError(t, err)
	require.Equal(t, []*history.Fault{{Action: "crash", Ledgers: []string{"l"}, Aggregators: []string{"a"}, Start: 1000, Applied: 2000, End: 3000}}, loaded)
	for _, test := range []struct{ old, replacement, expected string }{
		{`"crash"`, `"reboot"`, `action is "reboot"`},
		{`"a"]`, `"x"]`, `server "x"`},
		{`"end_ms":3`, `"end_ms":1`, "are 1, 2 and 1"},
		{`"end_ms"`, `"stop_ms"`, `unknown field "stop_ms"`},
	} {
		_, err := loadFaults(strings.Replace(valid, test.old, test.replacement, 1))
		require.ErrorContains(t, err, test.expected)
	}
}
