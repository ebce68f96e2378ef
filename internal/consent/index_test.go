package consent

import (
	"fmt"
	"maps"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestIndexKeepsExactlyTheActiveMandatesAndTheirScopes(t *testing.T) {
	const mandateCount = 4
	rapid.Check(t, func(t *rapid.T) {
		var index Index
		expected := make(map[uint32]Mandate)
		drawIndex := rapid.Uint32Range(0, mandateCount-1)
		t.Repeat(map[string]func(*rapid.T){
			"grant": func(t *rapid.T) {
				i, purpose := drawIndex.Draw(t, "index"), fmt.Sprint(rapid.IntRange(0, 3*mandateCount).Draw(t, "purpose"))
				expected[i] = Mandate{Scope: protocol.Scope{Purpose: purpose}, GrantPosition: 1}
				index.GrantMandate(i, expected[i])
			},
			"end": func(t *rapid.T) {
				i := drawIndex.Draw(t, "index")
				delete(expected, i)
				index.EndMandate(i)
			},
			"": func(t *rapid.T) {
				require.Equal(t, expected, maps.Collect(index.IterateActiveMandates()))
				require.LessOrEqual(t, len(index.scopeIDs), len(expected))
				require.LessOrEqual(t, len(index.scopes), mandateCount)
			},
		})
	})
}

func TestFindUncoveredChecksEveryIndexOfALargeManifest(t *testing.T) {
	var index Index
	manifest, expected, round := roaring.New(), roaring.New(), Round{OpenPosition: 2}
	for i := range uint32(1000) {
		manifest.Add(i)
		index.GrantMandate(i, Mandate{GrantPosition: 1, ExpiryMs: int64(i%5) << 40})
		if i%3 == 0 {
			index.EndMandate(i)
		}
		if i%3 == 0 || i%5 == 0 {
			expected.Add(i)
		}
	}
	require.Equal(t, expected.ToArray(), index.FindUncovered(manifest, round, 1).ToArray())
}

func TestFindUncoveredEqualsTheRuleForEachMandate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var index Index
		mandates, round := make(map[uint32]Mandate), Round{ConsentPosition: 1, OpenPosition: 4}
		manifest := roaring.BitmapOf(0, 1, blockLength-1, 3*blockLength)
		for range 100 {
			i := rapid.SampledFrom(manifest.ToArray()).Draw(t, "index")
			mandates[i] = rapid.SampledFrom([]Mandate{
				{}, {GrantPosition: 2, ExpiryMs: 1 << 40}, {GrantPosition: 3, ExpiryMs: 1 << 41},
				{GrantPosition: 1, ExpiryMs: 1 << 40}, {GrantPosition: 4, ExpiryMs: 1 << 40}, {GrantPosition: 2},
				{GrantPosition: 2, ExpiryMs: 1 << 40, Scope: protocol.Scope{Purpose: "other"}},
				{GrantPosition: 2, ExpiryMs: 1 << 40, Scope: protocol.Scope{Fields: []string{"unused"}}},
			}).Draw(t, "mandate")
			if index.EndMandate(i); mandates[i].GrantPosition > 0 {
				index.GrantMandate(i, mandates[i])
			}
			uncovered := index.FindUncovered(manifest, round, 1)
			for i := range roaring.Values(manifest) {
				require.Equal(t, !mandates[i].CoversRound(round, 1), uncovered.Contains(i), "index %d", i)
			}
		}
	})
}

func TestFindUncoveredChecksAScopeBetweenTwoThatCover(t *testing.T) {
	var index Index
	for i, compensation := range []uint64{1, 9, 2} {
		index.GrantMandate(uint32(i), Mandate{Scope: protocol.Scope{Compensation: compensation}, GrantPosition: 1, ExpiryMs: 1 << 40})
	}
	round := Round{Scope: protocol.Scope{Compensation: 5}, OpenPosition: 2}
	require.Equal(t, []uint32{1}, index.FindUncovered(roaring.BitmapOf(0, 1, 2), round, 1).ToArray())
}

// BenchmarkFindUncovered checks a manifest with every fifth mandate of a large study.
func BenchmarkFindUncovered(b *testing.B) {
	const mandateCount, stride = 3_000_000, 5
	var index Index
	manifest, round := roaring.New(), Round{Scope: protocol.Scope{Purpose: "test", Fields: []string{"a", "b"}}, OpenPosition: 2}
	for i := range uint32(mandateCount) {
		index.GrantMandate(i, Mandate{Scope: round.Scope, GrantPosition: 1, ExpiryMs: 1 << 42})
		manifest.Add(i - i%stride)
	}
	checkManifest := func(b *testing.B) {
		for b.Loop() {
			require.True(b, index.FindUncovered(manifest, round, 1).IsEmpty())
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(mandateCount/stride), "ns/contributor")
	}
	b.Run("none_expired", checkManifest)
	for i := uint32(1); i < mandateCount; i += 100 * stride {
		index.GrantMandate(i, Mandate{Scope: round.Scope, GrantPosition: 1})
	}
	b.Run("one_expired_per_block", checkManifest)
}
