package fhir

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestKnownBugIncompleteRestoreChangesTheNamespaceOfConsentIDs(t *testing.T) {
	lost := protocol.Cluster{ID: protocol.NewID()}
	restored := protocol.Cluster{ID: protocol.NewID(), Predecessors: []protocol.Cluster{lost}}
	require.NotEqual(t, FindNamespace(&lost), FindNamespace(&restored), "if the IDs now stay, update fhir-ids-change-after-restore.md")
}
