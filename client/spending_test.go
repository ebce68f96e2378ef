package client_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSpentBudgetFollowsTheStudysName(t *testing.T) {
	t.Parallel()
	path, patient := filepath.Join(t.TempDir(), "patient.json"), protocol.NewID()
	// The Python library of 1f132b5 writes this entry.
	entry := `{"spent": 0, "unrecorded": 0, "cluster_id": "", "evaluated_grant": "00/1", "eligible": true}`
	require.NoError(t, os.WriteFile(path+".spent", []byte(`{"format_version": 1, "studies": {"`+patient.String()+`/1": `+entry+`}}`), 0o600))
	store := client.NewSpendingStore(path, patient)
	// Each mock is a restored cluster, in which the study has the ID 1.
	for _, name := range []string{"", "heart", "sleep"} {
		p, _ := newPrivateParticipant(t, trainConstant)
		p.grant.StudyName = name
		mustSucceed(p.Patient.Grant(t.Context(), p.grant))
		p.Patient.PersistSpendingWith(store)
		_, err := p.Participate(t.Context())
		require.NoError(t, err, name)
	}
	for study, expectedCount := range map[string]uint64{"1": 0, "heart": 2, "sleep": 1} {
		require.NoError(t, store(study, func(s *client.Spending) {
			require.Equal(t, expectedCount*newPrivateTerms().Privacy.Charge, s.Spent, study)
		}))
	}
}
