package client_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// sharedFile is an identity file with a mandate, of which each loadPatient is another process.
type sharedFile struct {
	mock        *mockExchange
	client      *client.Client
	path        string
	participant *client.Participant[string]
}

func newSharedFile(t *testing.T) *sharedFile {
	f := &sharedFile{mock: startMockExchange(t), path: filepath.Join(t.TempDir(), "patient.json")}
	created, file := mustSucceed(identity.Generate(f.mock.cluster.ID, protocol.NewID(), protocol.P256)), mustSucceed(identity.Lock(t.Context(), f.path))
	created.State.KeyGeneration, f.client = 1, f.mock.newClient(t, client.Options{})
	require.NoError(t, file.Save(created))
	file.Unlock()
	request := newGrantRequest(created.DeviceKey)
	request.StudyName = "alpha"
	mustSucceed(f.loadPatient().Grant(t.Context(), request))
	f.participant = &client.Participant[string]{
		Patient: f.loadPatient(), Device: f.client.NewDevice(created.DeviceKey), Study: mockStudy, Trainer: client.TrainerFunc[string](trainConstant),
		ReadField: func(string) (string, error) { return "", nil },
	}
	return f
}

func (f *sharedFile) loadPatient() *client.Patient {
	return mustSucceed(mustSucceed(identity.Load(f.path)).NewPatient(f.client))
}

func TestSessionResendsTheRevocationOfAnIdentityFile(t *testing.T) {
	t.Parallel()
	f := newSharedFile(t)
	mustSucceed(f.loadPatient().SignRevocation(mockStudy))
	require.ErrorIs(t, f.participant.Run(t.Context()), client.ErrNoMandate)
	f.mock.runLocked(func() { require.Len(t, f.mock.receipts, 2) })
	require.False(t, f.loadPatient().GetState().IsRevocationPending(protocol.AllStudies))
}

func TestRevocationByAnotherProcessStopsTheReadingOfFields(t *testing.T) {
	t.Parallel()
	f, readCount := newSharedFile(t), 0
	f.participant.ReadField = func(string) (string, error) {
		readCount++
		_, err := f.loadPatient().SignRevocation(mockStudy)
		return "", err
	}
	require.ErrorIs(t, f.participant.Run(t.Context()), client.ErrNoMandate)
	require.Equal(t, 1, readCount)
}

func TestRevocationByAnotherProcessCancelsTheTrainer(t *testing.T) {
	t.Parallel()
	f := newSharedFile(t)
	var cause error
	f.participant.Trainer = client.TrainerFunc[string](func(ctx context.Context, _ *client.TrainingTask[string]) (client.Update, error) {
		mustSucceed(f.loadPatient().SignRevocation(mockStudy))
		select {
		case <-ctx.Done():
		case <-time.After(30 * time.Second):
		}
		cause = context.Cause(ctx)
		return client.Update{}, cause
	})
	require.ErrorIs(t, f.participant.Run(t.Context()), client.ErrNoMandate)
	require.ErrorIs(t, cause, client.ErrNoMandate)
}

func TestHolderOfTheLockSeesARevocationByAnotherProcess(t *testing.T) {
	t.Parallel()
	f := newSharedFile(t)
	require.NoError(t, os.WriteFile(f.path+".tmp-123", nil, 0o600))
	file := mustSucceed(identity.Lock(t.Context(), f.path))
	defer file.Unlock()
	require.NoFileExists(t, f.path+".tmp-123")
	_, holder, err := file.OpenPatient(f.client)
	require.NoError(t, err)
	mustSucceed(f.loadPatient().SignRevocation(mockStudy))
	f.client.Close()
	require.False(t, hasMandate(holder))
	require.NoError(t, holder.ResendRevocations(t.Context()))
	f.mock.runLocked(func() { require.Len(t, f.mock.revocations, 1) })
	require.False(t, f.loadPatient().GetState().IsRevocationPending(protocol.AllStudies))
}

func TestRevocationIsSentAfterTheIdentityFileIsDeleted(t *testing.T) {
	t.Parallel()
	f := newSharedFile(t)
	patient := f.loadPatient()
	require.NoError(t, os.Rename(f.path, f.path+".moved"))
	receipt, err := patient.Revoke(t.Context(), mockStudy)
	require.NotNil(t, receipt)
	require.ErrorContains(t, err, "no longer holds the patient's key")
	require.NoError(t, os.Rename(f.path+".moved", f.path))
	require.NoError(t, patient.ResendRevocations(t.Context()))
}

func TestSignedRevocationOfAnEarlierReleaseSurvivesARestore(t *testing.T) {
	t.Parallel()
	f := newSharedFile(t)
	stored, file := mustSucceed(identity.Load(f.path)), mustSucceed(identity.Lock(t.Context(), f.path))
	stored.State.Unacknowledged = append(stored.State.Unacknowledged, mustSucceed(f.loadPatient().SignRevocation(mockStudy)))
	require.NoError(t, file.Save(stored))
	file.Unlock()
	require.NoError(t, os.RemoveAll(f.path+".revocations"))
	restored := *f.mock.cluster
	restored.ID, restored.PreviousIDs = protocol.NewID(), []protocol.ClusterID{restored.ID}
	f.client = mustSucceed(client.New(&restored, client.Options{}))
	// This saves the file.
	f.loadPatient().AcceptConflict(mockStudy, 9)
	requests := f.loadPatient().GetState().RevocationRequests
	require.Len(t, requests, 1)
	require.Equal(t, client.RevocationRequest{Nonce: requests[0].Nonce, KeyGeneration: 1, Cluster: restored.ID, StudyName: "alpha"}, requests[0])
}
