package operations

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestEachStatementWithAVietnameseTitleHasAByteOrderMark(t *testing.T) {
	testprogram.RunInParallel(t)
	const title = "Phát hiện rối loạn nhịp tim"
	e := startExchange(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1})
	p := e.enrollPatients(1)[0]
	terms, err := protocol.ParseTerms(p.terms.GetDocument())
	require.NoError(t, err)
	terms.Texts[0].Title = title
	p.terms, err = client.EncodeTerms(1, terms)
	require.NoError(t, err)
	e.createStudyWithTerms(e.Researcher, "study", p.terms)
	e.startLoad(new(eventLog), []*patient{p}, nil)
	// The statement of an export ends before the time of its last record.
	e.waitForNewVersion()
	e.waitForNewVersion()
	for _, source := range []string{"--study=study", "--patient=" + p.id.String(), "--export=" + e.saveOutput("ledger", "export")} {
		require.Regexp(t, "^\uFEFFpatient_id,.*\n.*,"+title+",", clustertest.RequireOutput(t, e.Directory, "statement", source))
	}
}
