package client_test

import (
	"os"
	"path/filepath"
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
