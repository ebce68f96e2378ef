package mobile

import (
	"encoding/json"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/query"
)

func TestPhoneAnswersCoefficientsAndSubgroups(t *testing.T) {
	t.Parallel()
	servers, startApp := startLinkedDevice(t, `paused: true
terms: {purpose: research, currency: USD, description: Text., privacy: none}
model: {architecture: linear, label: pulse, ranges: {age: [0, 10], pulse: [0, 10]}}`, newFixedSource(1, 1, 2, 3, 3, 2, 4, 6))
	device := startApp()
	runQuery := func(arguments ...string) (report query.Report) {
		var output []byte
		var group errgroup.Group
		var isDone atomic.Bool
		group.Go(func() (err error) {
			defer isDone.Store(true)
			// A round that the phone misses is aborted at no cost.
			for stderr := "was aborted"; strings.Contains(stderr, "was aborted") && t.Context().Err() == nil; {
				output, stderr, err = clustertest.RunCommand(t, servers.Directory, append([]string{"study", "--json"}, arguments...)...)
			}
			return err
		})
		require.Eventually(t, func() bool {
			_, _ = device.NewSession(3000).Run() // A session that fails only delays the answer.
			return isDone.Load()
		}, clustertest.TestTimeout, clustertest.PollInterval)
		require.NoError(t, group.Wait())
		require.NoError(t, json.Unmarshal(output, &report))
		return report
	}
	require.InDelta(t, 1.4, runQuery("coefficients", "study").Fit.Coefficients[1].Value, 1e-9)
	groups := runQuery("evaluate", "study", "--by=age<2").Groups
	require.Equal(t, []float64{1, 3}, []float64{groups[0].RecordCount.Value, groups[1].RecordCount.Value})
}
