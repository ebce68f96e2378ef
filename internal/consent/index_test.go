package consent

import (
	"fmt"
	"maps"
	"testing"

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
