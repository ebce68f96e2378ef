package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// NewTerms returns the first terms of a study without noise, in which each field of scope is one column.
func NewTerms(t testing.TB, scope protocol.Scope, minContributorCount uint32) *fedfencev1.Terms {
	t.Helper()
	terms := protocol.NewScopeTerms(scope, "Test study", "The study uses no patient data.", minContributorCount)
	for i, field := range terms.Fields {
		terms.Fields[i].Columns = []string{field.Name}
	}
	message, err := client.EncodeTerms(1, terms)
	require.NoError(t, err)
	return message
}

// CreateApprovedStudy creates a study, and approves it with the cluster directory's reviewer credential.
func CreateApprovedStudy(t testing.TB, servers *localcluster.Cluster, researcher *client.Client, request *fedfencev1.CreateStudyRequest) *fedfencev1.Study {
	t.Helper()
	study, err := researcher.CreateStudy(t.Context(), request)
	require.NoError(t, err)
	study, err = NewRoleClient(t, servers, pki.RoleReviewer).ApproveStudy(t.Context(), study)
	require.NoError(t, err)
	return study
}
