package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestSpentBudgetFollowsTheStudysName(t *testing.T) {
	t.Parallel()
	path, patient := filepath.Join(t.TempDir(), "patient.json"), protocol.NewID()
	// Earlier releases write these keys.
	entry := `{"spent": 0, "unrecorded": 0, "cluster_id": "", "counted_position": 0, "evaluated_grant": "00/1", "eligible": true}`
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

// grantSharedBudget returns the participant of a grant for five contributions, which follows or includes another device's.
func (p *testPhone) grantSharedBudget(store client.SpendingStore, namesBothDevices bool) *client.Participant[string] {
	request, terms := newGrantRequest(generateKey(p.t)), newPrivateTerms()
	terms.Privacy.Budget = 5 * terms.Privacy.Charge
	request.Terms.Document = p.mock.setRoundTerms(p.t, terms)
	if !namesBothDevices {
		mustSucceed(p.portal.Grant(p.t.Context(), request))
		request.DeviceKeys = nil
	}
	request.DeviceKeys = append(request.DeviceKeys, p.deviceKey.PublicKey())
	mustSucceed(p.portal.Grant(p.t.Context(), request))
	participant := p.startSyncedParticipant()
	participant.Patient.PersistSpendingWith(store)
	return participant
}

// startSyncedParticipant fetches the mandates in a new process.
func (p *testPhone) startSyncedParticipant() *client.Participant[string] {
	linked, participant := p.startProcess(trainConstant)
	mustSucceed(linked.SyncMandates(p.t.Context()))
	participant.AllStudies, participant.Study = false, mockStudy
	return participant
}

func TestAbortedRoundsSpendNoSharedBudget(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	participant := p.grantSharedBudget(nil, true)
	p.recordedSpending.Store(3 * newPrivateTerms().Privacy.Charge)
	for range 4 {
		require.True(t, mustSucceed(participant.Participate(t.Context())).Uploaded)
	}
}

// failMandateReads makes every later ListDeviceMandates call fail with CodeUnavailable.
func (p *testPhone) failMandateReads() {
	p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == fedfencev1connect.DeviceServiceListDeviceMandatesProcedure {
			writeConnectError(writer, request, connect.CodeUnavailable)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func TestDeviceWithASharedBudgetContributesWithoutTheLedger(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	participant := p.grantSharedBudget(nil, true)
	p.failMandateReads()
	require.True(t, mustSucceed(participant.Participate(t.Context())).Uploaded)
}
