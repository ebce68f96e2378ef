package mobile

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/json"
	"errors"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/timeutil"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
	"github.com/vuong-health-commons/fedfence/protocol"
)

type testSigner struct{ key *ecdsa.PrivateKey }

func newTestSigner(t testing.TB, curve elliptic.Curve) testSigner {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	require.NoError(t, err)
	return testSigner{key}
}

func (s testSigner) GetPublicKey() ([]byte, error) { return x509.MarshalPKIXPublicKey(s.key.Public()) }

func (s testSigner) SignMessage(message []byte) ([]byte, error) {
	digest := sha256.Sum256(message)
	return ecdsa.SignASN1(rand.Reader, s.key, digest[:])
}

type sourceFunc func(*Records) error

func (f sourceFunc) ReadRecords(records *Records) error { return f(records) }

func newFixedSource(values ...float64) sourceFunc {
	return func(records *Records) error {
		for _, value := range values {
			records.AddNumber(value)
		}
		return nil
	}
}

type trainerFunc func(*Task) error

func (f trainerFunc) HasStudyCode(int64, string) bool { return f != nil }
func (f trainerFunc) TrainModel(task *Task) error     { return f(task) }
func (f trainerFunc) EvaluateModel(task *Task) error  { return f(task) }

// startLinkedDevice returns a function that starts the app of a patient who has joined the study of definition.
func startLinkedDevice(t testing.TB, definition string, source RecordSource) (*localcluster.Cluster, func() *Device) {
	servers, directory := clustertest.StartCluster(t, localcluster.Options{LedgerCount: 1, AggregatorCount: 1}), t.TempDir()
	definition += "\nname: study\ntitle: Title\nschedule: {round_duration: 2s}\ncohort_size: 20000\nmin_contributors: 1\nclip_norm: 1"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "study.yaml"), []byte(definition), 0o600))
	clustertest.RequireOutput(t, servers.Directory, "study", "create", filepath.Join(directory, "study.yaml"))
	clusterJSON, err := json.Marshal(servers.Description)
	require.NoError(t, err)
	signer := newTestSigner(t, elliptic.P256())
	startApp := func() *Device {
		device, err := OpenDevice(string(clusterJSON), directory, signer, source)
		require.NoError(t, err)
		return device
	}
	registrar, id, device := clustertest.NewRoleClient(t, servers, pki.RoleRegistrar), protocol.NewID(), startApp()
	key, err := protocol.GenerateKey(protocol.P256)
	require.NoError(t, err)
	_, err = registrar.EnrollPatient(t.Context(), id, key.PublicKey())
	require.NoError(t, err)
	study, err := registrar.FindStudy(t.Context(), "study")
	require.NoError(t, err)
	_, err = registrar.NewPatient(id, key).Grant(t.Context(), client.NewGrantRequest(study, time.Now().Add(time.Hour).UnixMilli(), device.key.publicKey))
	require.NoError(t, err)
	require.ErrorIs(t, device.SyncMandates(1000), errNotLinked)
	require.ErrorContains(t, device.LinkPatient("02"), "malformed")
	require.NoError(t, device.LinkPatient(protocol.Pairing{Patient: id, KeyFingerprint: key.PublicKey().Fingerprint()}.FormatCode()))
	restored, err := OpenDevice(string(clusterJSON), directory, newTestSigner(t, elliptic.P256()), source)
	require.NoError(t, err)
	require.False(t, restored.IsLinked())
	return servers, startApp
}

func TestCancelEndsTrainingAndALaterSessionSendsAnOfflineRevocation(t *testing.T) {
	model, err := filepath.Abs("../examples/device/initial.safetensors")
	require.NoError(t, err)
	servers, startApp := startLinkedDevice(t,
		"terms: {purpose: research, currency: USD, compensation: 5, description: Text., fields: [dose]}\nmodel: {file: "+model+"}", newFixedSource(1))
	device, isTrainerCanceled := startApp(), make(chan bool, 1)
	session := device.NewSession(clustertest.TestTimeout.Milliseconds())
	session.SetTrainer(trainerFunc(func(task *Task) error {
		_, err := device.NewSession(1000).Run()
		assert.ErrorIs(t, err, errSessionRunning)
		session.Cancel()
		isTrainerCanceled <- task.IsCanceled()
		return nil
	}))
	result, err := session.Run()
	require.NoError(t, err)
	require.Contains(t, result.Log, "context canceled")
	require.Zero(t, result.UpdateCount)
	require.True(t, <-isTrainerCanceled)
	mandate, err := device.ListMandates("vi").GetMandate(0)
	require.NoError(t, err)
	require.Equal(t, "Title", mandate.Title)

	require.NoError(t, servers.PauseNode("ledger-0"))
	require.Error(t, device.RevokeMandates(mandate.StudyID, 0))
	device = startApp()
	require.True(t, device.HasPendingRevocation())
	require.Zero(t, device.ListMandates("en").GetCount())
	result, err = device.NewSession(500).Run()
	require.NoError(t, err)
	require.Zero(t, result.NextDelayMs)
	require.NoError(t, servers.ResumeNode("ledger-0"))
	require.Eventually(t, func() bool {
		_, err := device.NewSession(2000).Run()
		return err == nil && !device.HasPendingRevocation()
	}, clustertest.TestTimeout, clustertest.PollInterval)
}

func TestTrainerThatOutlastsItsSessionBlocksNoRevocation(t *testing.T) {
	t.Parallel()
	model, err := filepath.Abs("../examples/device/initial.safetensors")
	require.NoError(t, err)
	_, startApp := startLinkedDevice(t,
		"terms: {purpose: research, currency: USD, privacy: none, description: Text., fields: [dose]}\nmodel: {file: "+model+"}", newFixedSource(1))
	device, timeoutMs, isChecked := startApp(), clustertest.TestTimeout.Milliseconds(), false
	session := device.NewSession(timeoutMs)
	session.SetTrainer(trainerFunc(func(*Task) error {
		session.Cancel()
		assert.Error(t, device.RevokeMandates(AllStudies, 0))
		_, err := device.NewSession(timeoutMs).Run()
		assert.ErrorIs(t, err, errSessionRunning)
		isChecked = assert.False(t, device.HasPendingRevocation())
		return nil
	}))
	_, err = session.Run()
	require.NoError(t, err)
	require.True(t, isChecked)
}

func TestPhoneWithoutTheStudyCodeUploadsNothingAndStopsCheckingIn(t *testing.T) {
	t.Parallel()
	model, err := filepath.Abs("../examples/device/initial.safetensors")
	require.NoError(t, err)
	_, startApp := startLinkedDevice(t,
		"terms: {purpose: research, currency: USD, compensation: 5, description: Text., fields: [dose]}\nmodel: {file: "+model+"}", newFixedSource(1))
	runSession := func(trainer Trainer) *SessionResult {
		session := startApp().NewSession(3000)
		session.SetTrainer(trainer)
		result, err := session.Run()
		require.NoError(t, err)
		return result
	}
	require.Eventually(t, func() bool {
		result := runSession(trainerFunc(nil))
		assert.Zero(t, result.UpdateCount, result.Log)
		return strings.Contains(result.Log, "no Trainer")
	}, clustertest.TestTimeout, clustertest.PollInterval)
	require.Equal(t, "study 1: stopped: "+client.ErrNotReady.Error()+": "+errNoStudyCode.Error(), runSession(nil).Log)
	require.Eventually(t, func() bool {
		return runSession(trainerFunc(func(task *Task) error { return task.SetUpdate(make([]byte, 8), 1) })).UpdateCount > 0
	}, clustertest.TestTimeout, clustertest.PollInterval)
}

func TestEmptyOrLockedStoreNeitherEndsEligibilityNorUploads(t *testing.T) {
	t.Parallel()
	var source RecordSource
	_, startApp := startLinkedDevice(t, `terms: {purpose: research, currency: USD, description: Text., eligibility: [age >= 40]}
model: {architecture: linear, label: pulse, standardize: false, ranges: {age: [18, 100], pulse: [30, 200]}}`,
		sourceFunc(func(records *Records) error { return source.ReadRecords(records) }))
	runSession := func(next RecordSource) *SessionResult {
		source = next
		result, err := startApp().NewSession(3000).Run()
		require.NoError(t, err)
		return result
	}
	requireNoCheckIn := func(next RecordSource) {
		result := runSession(next)
		require.Regexp(t, "^study 1: stopped: device is not ready.*$", result.Log)
		require.LessOrEqual(t, result.NextDelayMs, int64(15_000))
	}
	locked := sourceFunc(func(*Records) error { return errors.New("the phone is locked") })
	require.NoError(t, startApp().SyncMandates(clustertest.TestTimeout.Milliseconds()))
	requireNoCheckIn(locked)
	requireNoCheckIn(newFixedSource())
	require.Eventually(t, func() bool { return runSession(newFixedSource(50, 60)).UpdateCount > 0 }, clustertest.TestTimeout, clustertest.PollInterval)
	requireNoCheckIn(locked)
}

func TestSessionFailsAfterAnotherProcessLinksAnotherPatient(t *testing.T) {
	_, startApp := startLinkedDevice(t, "terms: {purpose: research, currency: USD, description: Text.}\nmodel: {architecture: mlp, preset: ecg_beats}", newFixedSource(1))
	staleDevice, device := startApp(), startApp()
	require.NoError(t, device.LinkPatient(protocol.Pairing{Patient: protocol.NewID()}.FormatCode()))
	_, err := staleDevice.NewSession(10_000).Run()
	require.ErrorIs(t, err, client.ErrDeviceUnlinked)
	_, err = device.NewSession(1000).Run()
	require.NoError(t, err)
}

func TestStaleDeviceNeitherConfirmsNorDiscardsTheNextPatientsRevocation(t *testing.T) {
	_, startApp := startLinkedDevice(t, "terms: {purpose: research, currency: USD, description: Text.}\nmodel: {architecture: mlp, preset: ecg_beats}", newFixedSource(1))
	staleDevice, device, timeoutMs := startApp(), startApp(), clustertest.TestTimeout.Milliseconds()
	pairingCode := protocol.Pairing{Patient: protocol.NewID()}.FormatCode()
	require.NoError(t, device.LinkPatient(pairingCode))
	assert.ErrorIs(t, staleDevice.SyncMandates(timeoutMs), client.ErrDeviceUnlinked)
	assert.ErrorIs(t, staleDevice.RevokeMandates(AllStudies, timeoutMs), client.ErrDeviceUnlinked)
	require.False(t, staleDevice.HasPendingRevocation())

	require.Error(t, device.RevokeMandates(AllStudies, 0))
	require.ErrorContains(t, staleDevice.LinkPatient(protocol.Pairing{Patient: protocol.NewID()}.FormatCode()), "pending revocation")
	require.NoError(t, staleDevice.LinkPatient(pairingCode))
	require.True(t, staleDevice.HasPendingRevocation())
}

func TestSignerMustMatchItsP256Key(t *testing.T) {
	_, err := newKeystoreKey(newTestSigner(t, elliptic.P384()))
	require.ErrorContains(t, err, "not a P-256 key")
	key, err := newKeystoreKey(newTestSigner(t, elliptic.P256()))
	require.NoError(t, err)
	// One signature in 128 has a scalar with a leading zero byte.
	for range 1000 {
		signature, err := key.Sign([]byte("message"))
		require.NoError(t, err)
		require.Len(t, signature, protocol.SignatureSize)
	}
	key.signer = newTestSigner(t, elliptic.P256())
	_, err = key.Sign([]byte("message"))
	require.ErrorContains(t, err, "not valid for its public key")
}

func TestOwnModelGetsOnlyEligibleRecords(t *testing.T) {
	input := &train.Task{
		Parameters: []float32{1}, Columns: map[string][]string{"history": {"dose", "age"}},
		Criteria: []protocol.Criterion{{Column: "age", Operator: ">=", Value: "40"}},
	}
	c := computations{source: newFixedSource(39, 1, 40, 1.234, math.NaN(), 3, 70, math.NaN()), trainer: trainerFunc(func(task *Task) error {
		_, err := task.GetRecords().GetText(0, "name")
		require.ErrorContains(t, err, `columnName "name"`)
		require.ErrorContains(t, task.SetUpdate(make([]byte, 8), 1), "expected 4 bytes")
		task.SetMetric("loss", 0.5, 1)
		return task.SetUpdate([]byte{0, 0, 0x40, 0x40}, task.GetRecords().GetRecordCount())
	})}
	cells, err := c.readCells(t.Context(), input, []string{"age", "dose"})
	require.NoError(t, err)
	require.Equal(t, map[string][]string{"age": {"40", "70"}, "dose": {"1.234", ""}}, cells)
	update, err := c.trainModel(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, client.Update{Parameters: []float32{3}, Weight: 2}, update)
	scores, err := c.evaluateModel(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"loss": 0.5}, scores.Metrics)
	c.source = newFixedSource(1)
	_, err = c.trainModel(t.Context(), input)
	require.ErrorContains(t, err, "1 cells, expected a multiple of the 2 columns")
}

type countingSocket struct {
	net.Conn
	byteCount *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	count, err := s.Conn.Read(buffer)
	s.byteCount.Add(int64(count))
	return count, err
}

func (s countingSocket) Write(data []byte) (int, error) {
	s.byteCount.Add(int64(len(data)))
	return s.Conn.Write(data)
}

// BenchmarkSession starts each session from the stored state, and trains a private ECG model on 100 beats.
func BenchmarkSession(b *testing.B) {
	_, startApp := startLinkedDevice(b, `
terms: {purpose: research, currency: USD, compensation: 5, description: Text., privacy: {epsilon: 4, max_contributions: 1000}}
model: {architecture: mlp, preset: ecg_beats}`, sourceFunc(func(records *Records) error {
		for i := range 100 * records.GetColumnCount() {
			if records.columns[i%len(records.columns)] == "label" {
				records.AddText("N")
			} else {
				records.AddNumber(float64(i%997) / 1000)
			}
		}
		return nil
	}))
	require.NoError(b, startApp().SyncMandates(10_000))
	var byteCount, connectionCount atomic.Int64
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		connectionCount.Add(1)
		socket, err := new(net.Dialer).DialContext(ctx, network, address)
		return countingSocket{socket, &byteCount}, err
	}
	startCPUTime, updateCount := timeutil.ReadCPUTime(), 0.0
	for b.Loop() {
		device := startApp()
		// Only the aggregators' connections are counted.
		device.exchange = clustertest.NewClient(b, device.exchange.Cluster(), client.Options{Dial: dial})
		result, err := device.NewSession(700).Run()
		require.NoError(b, err)
		require.NotContains(b, result.Log, "zeros")
		updateCount += float64(result.UpdateCount)
		time.Sleep(time.Duration(result.NextDelayMs) * time.Millisecond)
	}
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	b.ReportMetric(float64(usage.Maxrss), "peak-RSS-KiB")
	b.ReportMetric(float64((timeutil.ReadCPUTime()-startCPUTime).Milliseconds())/updateCount, "CPU-ms/update")
	b.ReportMetric(float64(byteCount.Load())/updateCount, "bytes/update")
	b.ReportMetric(float64(connectionCount.Load())/updateCount, "connections/update")
}

func TestOwnModelGetsNoColumnThatOnlyACriterionNames(t *testing.T) {
	input := &train.Task{Columns: map[string][]string{"history": {"dose"}}, Criteria: []protocol.Criterion{{Column: "age", Operator: ">=", Value: "40"}}}
	var records *Records
	c := computations{source: newFixedSource(39, 1, 40, 2), trainer: trainerFunc(func(task *Task) error {
		records = task.GetRecords()
		return nil
	})}
	_, err := c.trainModel(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, &Records{columns: []string{"dose"}, cells: []string{"2"}}, records)
}
