package client_test

import (
	"net/http"
	"os"
	"path/filepath"
	"sync"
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
	participant := p.syncColumns()
	participant.Patient.PersistSpendingWith(store)
	return participant
}

func TestOtherDevicesChargesDoNotCancelThoseThatARestoreLost(t *testing.T) {
	t.Parallel()
	charge := newPrivateTerms().Privacy.Charge
	for _, test := range []struct {
		namesBothDevices bool
		// recordedCounts are the ledger's numbers of contributions before each of this device's.
		recordedCounts    []uint64
		expectedReadCount int
	}{{false, []uint64{2, 3}, 2}, {true, []uint64{0, 3}, 3}} {
		store := client.NewSpendingStore(filepath.Join(t.TempDir(), "device.json"), protocol.NewID())
		original, restored := newTestPhone(t), newTestPhone(t)
		participant := original.grantSharedBudget(store, test.namesBothDevices)
		for _, recordedCount := range test.recordedCounts {
			original.recordedSpending.Store(recordedCount * charge)
			mustSucceed(participant.Participate(t.Context()))
		}

		// The restore loses the fourth contribution, so one remains.
		restored.recordedSpending.Store(3 * charge)
		participant = restored.grantSharedBudget(store, test.namesBothDevices)
		mustSucceed(participant.Participate(t.Context()))
		restored.recordedSpending.Add(charge)
		_, err := participant.Participate(t.Context())
		require.ErrorIs(t, err, client.ErrBudgetExhausted)
		original.requireCounts(2, test.expectedReadCount)
	}
}

func TestChargesSinceARestoreDoNotCancelLostOnes(t *testing.T) {
	t.Parallel()
	charge, countedCluster := newPrivateTerms().Privacy.Charge, protocol.ClusterID{1}
	store := client.NewSpendingStore(filepath.Join(t.TempDir(), "device.json"), protocol.NewID())
	require.NoError(t, store("1", func(s *client.Spending) { s.Spent, s.Cluster = 3*charge, countedCluster }))

	// The restore loses two of three contributions, and another device adds one, so one remains.
	p := newTestPhone(t)
	p.recordedSpending.Store(2 * charge)
	p.mock.runLocked(func() { p.spentSinceRestore = map[string]uint64{string(countedCluster[:]): charge} })
	participant := p.grantSharedBudget(store, true)
	mustSucceed(participant.Participate(t.Context()))
	p.recordedSpending.Add(charge)
	_, err := participant.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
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

func TestKnownBugUnreadChargesCancelThoseThatARestoreLost(t *testing.T) {
	t.Parallel()
	charge := newPrivateTerms().Privacy.Charge
	for _, isLedgerReachable := range []bool{true, false} {
		store := client.NewSpendingStore(filepath.Join(t.TempDir(), "device.json"), protocol.NewID())
		original, restored := newTestPhone(t), newTestPhone(t)
		participant := original.grantSharedBudget(store, true)
		// The backup has four contributions of another device. This device adds the fifth, which exhausts the budget.
		original.recordedSpending.Store(4 * charge)
		restored.recordedSpending.Store(4 * charge)
		if !isLedgerReachable {
			original.failMandateReads()
		}
		require.True(t, mustSucceed(participant.Participate(t.Context())).Uploaded)

		outcome, err := restored.grantSharedBudget(store, true).Participate(t.Context())
		if isLedgerReachable {
			require.ErrorIs(t, err, client.ErrBudgetExhausted)
		} else {
			require.NoError(t, err, "if the sixth contribution is now refused, update unread-charges-cancel-lost-charges.md")
			require.True(t, outcome.Uploaded)
		}
	}
}

func TestFirstGrantAfterARestoreReadsTheSpentBudgetOnce(t *testing.T) {
	t.Parallel()
	p, charge := newTestPhone(t), newPrivateTerms().Privacy.Charge
	p.mock.runLocked(func() { p.mock.cluster.PreviousIDs = []protocol.ClusterID{protocol.NewID()} })
	p.recordedSpending.Store(2 * charge)
	request, terms := newGrantRequest(p.deviceKey), newPrivateTerms()
	terms.Privacy.Budget = 5 * charge
	request.Terms.Document = p.mock.setRoundTerms(t, terms)
	mustSucceed(p.portal.Grant(t.Context(), request))
	participant, store := p.syncColumns(), client.NewSpendingStore(filepath.Join(t.TempDir(), "device.json"), protocol.NewID())
	participant.Patient.PersistSpendingWith(store)
	for range 2 {
		mustSucceed(participant.Participate(t.Context()))
	}
	require.NoError(t, store("1", func(s *client.Spending) { require.Equal(t, 4*charge, s.Spent) }))
	p.requireCounts(2, 2)
}

func TestReadThatEndsDuringTrainingRaisesTheSpentBudget(t *testing.T) {
	t.Parallel()
	p, charge := newTestPhone(t), newPrivateTerms().Privacy.Charge
	store := client.NewSpendingStore(filepath.Join(t.TempDir(), "device.json"), protocol.NewID())
	participant, isCharged := p.grantSharedBudget(nil, true), make(chan struct{})
	reportCharge := sync.OnceFunc(func() { close(isCharged) })
	participant.Patient.PersistSpendingWith(func(study string, update func(*client.Spending)) error {
		return store(study, func(s *client.Spending) {
			if update(s); s.Spent > 0 {
				reportCharge()
			}
		})
	})
	p.recordedSpending.Store(2 * charge)
	serveRequest := *p.mock.middleware.Load()
	p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == fedfencev1connect.DeviceServiceListDeviceMandatesProcedure {
			select {
			case <-isCharged:
			case <-t.Context().Done():
			}
		}
		serveRequest(server, writer, request, next)
	})
	require.True(t, mustSucceed(participant.Participate(t.Context())).Uploaded)
	require.NoError(t, store("1", func(s *client.Spending) { require.Equal(t, 3*charge, s.Spent) }))
}
