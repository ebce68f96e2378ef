package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/model/cells"
)

func TestTypedColumnsNeedClusterVersion4(t *testing.T) {
	m := newMachine(t)
	defer func() { require.NoError(t, m.ledger.Close()) }()
	terms := newTerms(scopes[0], initialPrivacy, "")
	for _, name := range terms.ListColumnNames() {
		terms.Columns = append(terms.Columns, cells.Column{Name: name, Type: cells.TypeNumber})
	}
	amendment := &fedfencev1.Command{Kind: &fedfencev1.Command_AmendTerms{AmendTerms: &fedfencev1.AmendTerms{StudyId: privateStudy, Terms: encodeTerms(2, terms)}}}
	commands := []*fedfencev1.Command{m.newCreation(privateStudy, encodeTerms(1, terms)).command, amendment}
	for _, version := range []uint32{QuotaClusterVersion, ArchiveClusterVersion} {
		_, err := m.ledger.ApplyEntry(Entry{Index: m.ledger.GetState().AppliedIndex + 1, ClusterVersion: version})
		require.NoError(t, err)
		for _, command := range commands {
			require.Equal(t, version < ArchiveClusterVersion, m.ledger.CheckProposal(command).GetReason() == reasonClusterVersion)
		}
	}
}
