package protocol

import (
	"crypto/sha256"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTermsBindOneModelGraph(t *testing.T) {
	plain, terms := newTypedTerms(), newTypedTerms()
	terms.ModelGraph = ModelGraph{Hash: sha256.Sum256([]byte("graph")), MemoryBytes: 5, OperationCount: 7}
	document, err := terms.Marshal()
	require.NoError(t, err)
	parsed, err := ParseTerms(document)
	require.NoError(t, err)
	require.Equal(t, terms.ModelGraph, parsed.ModelGraph)
	for i := range document {
		_, err := ParseTerms(document[:i])
		require.Error(t, err)
	}
	const extensionSize = 2 + len(modelGraphExtension) + 2 + 2 + 48
	start := len(document) - extensionSize
	_, err = ParseTerms(slices.Concat(document[:start-1], []byte{2}, document[start:], document[start:]))
	require.ErrorContains(t, err, "canonical")

	require.NoError(t, parsed.CheckModelGraph(map[string]string{ModelGraphKey: "graph"}))
	require.ErrorContains(t, parsed.CheckModelGraph(map[string]string{ModelGraphKey: "other"}), "but the terms approve")
	require.Error(t, parsed.CheckModelGraph(nil))
	require.ErrorContains(t, plain.CheckModelGraph(map[string]string{ModelGraphKey: "graph"}), "the terms approve none")
	require.NoError(t, plain.CheckModelGraph(nil))

	require.False(t, KeepsConsent(plain, terms, true))
	require.False(t, KeepsConsent(terms, plain, true))
	terms.Columns = nil
	_, err = terms.Marshal()
	require.ErrorContains(t, err, "model graph needs declared columns")
}
