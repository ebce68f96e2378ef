package client_test

import (
	"bytes"
	"io"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (p *testPhone) requireNoMandates() {
	p.t.Helper()
	require.Empty(p.t, mustSucceed(p.listMandates(p.t.Context(), nil)).GetMandates())
}

func TestPendingRevocationSurvivesANewPairingAndNeedsNoValidOne(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.revokeOffline(protocol.AllStudies)
	require.ErrorContains(t, client.CheckUnlinking(p.getStatePath(), p.pairing.Patient), "pending revocation")
	p.pairing.KeyFingerprint = protocol.NewID()
	linked, _ := p.startProcess(nil)
	require.NoError(t, linked.Patient.ResendRevocations(t.Context()))
	p.requireNoMandates()
	require.NoError(t, client.CheckUnlinking(p.getStatePath(), p.pairing.Patient))
}

func TestNewDeviceKeyHasNoMandatesOfTheOldOneAndRevokes(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	path := p.getStatePath()
	p.deviceKey = generateKey(t)
	p.joinStudy(1)
	linked, _ := p.startProcess(nil)
	linked.Patient.PersistAt(path)
	require.Empty(t, linked.Patient.ListMandates())
	require.Len(t, mustSucceed(linked.RevokeMandates(t.Context(), protocol.AllStudies)), 1)
}

func TestUploadIsNotRetriedAfterAnotherProcessRevokes(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	_, participant := p.startProcess(trainConstant)
	participant.CallOptions = []client.CallOption{client.Observe(func(attempt client.Attempt) {
		if attempt.Operation == "Upload" {
			p.revokeOffline(1)
		} else {
			p.mock.servers[attempt.Server].Close()
		}
	})}
	mustSucceed(participant.RunSession(t.Context()))
	p.mock.runLocked(func() { require.Empty(t, p.mock.uploads) })
	p.requireNoMandates()
}

func TestParticipantLearnsThatItsMandateEndedElsewhere(t *testing.T) {
	t.Parallel()
	// hasOtherStudy decides whether the list of mandates is empty after the revocation.
	for _, hasOtherStudy := range []bool{false, true} {
		p := newTestPhone(t)
		if hasOtherStudy {
			p.joinStudy(2)
		}
		p.joinStudy(1)
		_, participant := p.startProcess(trainConstant)
		participant.AllStudies, participant.Study = false, 1
		participant.Patient = mustSucceed(p.mock.newClient(t, client.Options{}).RestorePatient(p.pairing.Patient, p.patientKey, p.portal.GetState()))
		p.mock.runLocked(func() { p.mock.refusalCode = protocol.CodeNotCovered })
		for refusalCount := 1; refusalCount <= 16; refusalCount++ {
			_, err := participant.Participate(t.Context())
			requireRefusal(t, err, protocol.CodeNotCovered)
			require.Equal(t, refusalCount < 16, hasMandate(participant.Patient))
			if refusalCount == 4 {
				mustSucceed(p.portal.Revoke(t.Context(), 1))
			}
		}
		require.ErrorIs(t, participant.Run(t.Context()), client.ErrNoMandate)
		p.requireCounts(0, 2)
	}
}

func TestSessionReadsTheMandatesAfterTheirFileIsDamaged(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.runSessionAfter(20*time.Minute, trainConstant)
	require.NoError(t, os.WriteFile(p.getStatePath()+".mandates", nil, 0o600))
	p.runSessionAfter(time.Minute, trainConstant)
	linked, _ := p.startProcess(nil)
	require.Len(t, linked.Patient.ListMandates(), 1)
}

func TestPatientHasTheStoredServerListBeforeAnySession(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	session := map[string]any{"format_version": 1, "owner": p.mock.cluster.ID, "servers": "ledger stored " + p.mock.cluster.Ledgers[0].Address}
	require.NoError(t, jsonfile.WriteValue(p.getStatePath()+".session", session, 0o600))
	c := p.mock.newClient(t, client.Options{StateDirectory: p.directory})
	c.NewLinkedPatient(p.pairing, p.deviceKey)
	require.Equal(t, "stored", c.ListServers().Ledgers[0].Name)
}

func TestSessionSendsAnIntactRevocationBesideAnUnreadableFile(t *testing.T) {
	t.Parallel()
	for name, addDefect := range map[string]func(path string) error{
		"damaged revocation": func(path string) error {
			return os.WriteFile(filepath.Join(path+".revocations", protocol.NewID().String()+".json"), nil, 0o600)
		},
		"unreadable mandates": func(path string) error { return os.Mkdir(path+".mandates", 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTestPhone(t)
			p.joinStudy(1)
			p.revokeOffline(1)
			require.NoError(t, os.RemoveAll(p.getStatePath()+".mandates"))
			require.NoError(t, addDefect(p.getStatePath()))
			_, participant := p.startProcess(trainConstant)
			_, err := participant.RunSession(t.Context())
			require.ErrorContains(t, err, p.getStatePath())
			p.requireNoMandates()
		})
	}
}

func TestPatientStoresTheServerListWithoutASession(t *testing.T) {
	t.Parallel()
	m, path := startMockExchange(t), filepath.Join(t.TempDir(), "patient.json")
	list := m.cluster.ListServers()
	list.Aggregators = []protocol.Server{{Name: "moved", Address: list.Aggregators[0].Address}}
	m.advertiseList(list)
	openPatient := func() (*client.Client, *client.Patient) {
		c := m.newClient(t, client.Options{})
		patient := c.NewPatient(protocol.NewID(), generateKey(t))
		patient.PersistAt(path)
		return c, patient
	}
	_, patient := openPatient()
	mustSucceed(patient.Revoke(t.Context(), mockStudy))
	restarted, _ := openPatient()
	require.Equal(t, list.Aggregators, restarted.ListServers().Aggregators)
}

func TestLinkedDeviceResendsAnAcknowledgedRevocationAfterARestore(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	for _, study := range []uint32{1, 2, 3} {
		p.joinStudy(study)
	}
	var positions map[uint32]uint64
	p.mock.runLocked(func() { positions = maps.Clone(p.mock.positions) })
	linked, _ := p.startProcess(nil)
	for _, study := range []uint32{2, 3} {
		require.Len(t, mustSucceed(linked.RevokeMandates(t.Context(), study)), 1)
	}

	// The successor's log lacks both revocations, and the patient then grants study 3 again.
	successor := *p.mock.cluster
	successor.ID, successor.PreviousIDs, successor.LogComplete = protocol.NewID(), []protocol.ClusterID{successor.ID}, true
	p.mock.cluster = &successor
	p.mock.runLocked(func() { p.mock.positions = positions })
	p.portal = mustSucceed(p.mock.newClient(t, client.Options{}).RestorePatient(p.pairing.Patient, p.patientKey, p.portal.GetState()))
	p.joinStudy(3)
	linked, _ = p.startProcess(nil)
	require.Len(t, mustSucceed(linked.SyncMandates(t.Context())), 2)
	require.False(t, slices.ContainsFunc(linked.Patient.ListMandates(), func(mandate client.Mandate) bool { return mandate.Grant.Study == 2 }))
	require.NoError(t, linked.Patient.ResendRevocations(t.Context()))
	require.False(t, linked.Patient.GetState().IsRevocationPending(protocol.AllStudies))
	require.Len(t, mustSucceed(p.listMandates(t.Context(), nil)).GetMandates(), 2)
	require.Len(t, mustSucceed(linked.SyncMandates(t.Context())), 2)
}

func TestPendingRevocationKeepsTheSignatureOfALostDeviceKey(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	linked, _ := p.startProcess(nil)
	mustSucceed(linked.SyncMandates(t.Context()))
	p.revokeOffline(1)
	path, lostKey := p.getStatePath(), p.deviceKey.PublicKey()
	p.deviceKey = generateKey(t)
	linked, _ = p.startProcess(nil)
	linked.Patient.PersistAt(path)
	serveRequest, hasLostKey := *p.mock.middleware.Load(), new(atomic.Bool)
	p.mock.setMiddleware(func(server string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		hasLostKey.CompareAndSwap(false, bytes.Contains(body, lostKey))
		serveRequest(server, writer, request, next)
	})
	require.NoError(t, linked.Patient.ResendRevocations(t.Context()))
	require.True(t, hasLostKey.Load())
	p.requireNoMandates()
}

// A dangling link in place of the answers' directory makes their write fail and permits a removal, as a full disk does.
func TestAnsweredRevocationEndsAlthoughItsAnswerCannotBeStored(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.joinStudy(1)
	p.runSessionAfter(0, trainConstant)
	p.revokeOffline(protocol.AllStudies)
	linked, _ := p.startProcess(nil)
	answeredPath := filepath.Join(p.getStatePath()+".revocations", "answered")
	require.NoError(t, os.RemoveAll(answeredPath))
	require.NoError(t, os.Symlink("absent", answeredPath))
	_ = linked.Patient.ResendRevocations(t.Context()) // It may report the failed write.
	p.requireNoMandates()
	require.NoDirExists(t, answeredPath)

	p.joinStudy(2)
	restarted, _ := p.startProcess(nil)
	require.False(t, restarted.Patient.GetState().IsRevocationPending(protocol.AllStudies))
	require.NoError(t, restarted.Patient.ResendRevocations(t.Context()))
	require.Len(t, mustSucceed(p.listMandates(t.Context(), nil)).GetMandates(), 1)
}
