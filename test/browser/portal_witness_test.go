package browser

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestRevocationIsUnconfirmedUntilTheWitnessCosigns(t *testing.T) {
	runInEachEngine(t, func(t *testing.T) {
		requireEngine(t)
		e := newExchange(t, clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, Witness: true}))
		s, replicaNames := e.startParticipation(), e.ListNodes(pki.RoleWitness)
		require.NoError(t, e.WaitUntilReady(e.Context, replicaNames...))
		for _, name := range replicaNames[1:] {
			require.NoError(t, e.PauseNode(name))
		}
		s.pressButtons("#revoke-1", "#dialog-submit")
		s.requireRevocation()
		const selector = `#history [id^="cosigning-"]`
		const unconfirmedText = "This is in effect, but the witness witness.localhost has not confirmed it yet."
		s.waitForText("#status", unconfirmedText)
		s.pressButtons("#show-view-history")
		s.waitForText(selector, unconfirmedText)
		require.False(t, evaluateScript[bool](s.page, importModule("refresh.js")+
			`.then(({ fetchReceipt }) => fetchReceipt(document.querySelector('`+selector+`').id.split('-')[1])).then(({ cosigned }) => Boolean(cosigned))`))
		s.checkLayoutInBothLanguages("unconfirmed")

		require.NoError(t, e.ResumeNode(replicaNames[1]))
		s.waitForText(selector, "The witness witness.localhost has confirmed this.")
		require.Equal(t, 1, s.countElements(selector), "the grant has no such line")

		// The ledger's audit may present another cosigned write as the revocation.
		const describeEvents = `Promise.all([%s, %s]).then(async ([{ describeCosigning }, { getState }]) => {
			const { mandates: [grant], revocations: [revocation] } = getState().audit;
			const events = [{ ...grant, kind: revocation.kind }, { ...revocation, studyId: 2 }, { ...revocation, timeMs: revocation.timeMs + 1 }, revocation];
			const listResults = () => events.map((event) => describeCosigning(getState(), event).at(-1).includes('has confirmed'));
			const countReceipts = () => performance.getEntriesByType('resource').filter(({ name }) => name.endsWith('GetReceipt')).length;
			performance.clearResourceTimings();
			// Each unconfirmed event is fetched again only after its first result.
			for (let results = listResults(); countReceipts() < 6 && results.filter(Boolean).length < 2; results = listResults()) await new Promise((resolve) => { setTimeout(resolve, 50); });
			return listResults();
		})`
		require.Equal(t, []bool{false, false, false, true}, evaluateScript[[]bool](s.page, fmt.Sprintf(describeEvents, importModule("cosigning.js"), importModule("store.js"))))
		s.pressButtons("#language")
		s.waitForText(selector, "Bên làm chứng witness.localhost đã xác nhận")
	})
}
