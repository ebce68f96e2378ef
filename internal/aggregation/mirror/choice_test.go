package mirror

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
)

func TestMirrorsFormARingThatLeavesEachSite(t *testing.T) {
	// Each letter is the site of one aggregator, and each word lists the candidates of one.
	for sites, expected := range map[string]string{
		"aaa":    "12 20 01",
		"aab":    "21 20 10",
		"aabb":   "231 320 103 012",
		"aabbcc": "24351 35240 41503 50412 13025 02134",
	} {
		var presence view.Presence
		for index, site := range sites {
			presence.Aggregators = append(presence.Aggregators, view.Peer{Name: string(rune('0' + index)), Site: string(site), ProcessID: 1})
		}
		words := make([]string, len(sites))
		for index, peer := range presence.Aggregators {
			for _, candidate := range listCandidates(presence, peer.Name) {
				words[index] += candidate.Name
			}
		}
		require.Equal(t, expected, strings.Join(words, " "), sites)
	}
}
