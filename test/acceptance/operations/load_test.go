package operations

import (
	"context"
	"path/filepath"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/harness/checker"
	"github.com/vuong-health-commons/fedfence/internal/harness/evidence"
	"github.com/vuong-health-commons/fedfence/internal/harness/history"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	seed          = 1
	writeInterval = 50 * time.Millisecond
	recoveryBound = 4 * time.Second
)

type patient struct {
	*client.Patient
	id    protocol.PatientID
	key   *protocol.PrivateKey
	terms *fedfencev1.Terms
}

// eventLog holds what clients sent and received, for the checker.
type eventLog struct {
	mutex  sync.Mutex
	events []history.Event
}

func (l *eventLog) addEvent(event history.Event) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

func (e *exchange) enrollPatients(count int) (patients []*patient) {
	for range count {
		key, err := protocol.GenerateKey(protocol.Ed25519)
		require.NoError(e.T, err)
		p := &patient{id: protocol.NewID(), key: key, terms: newTerms(e.T)}
		p.Patient = e.Public.NewPatient(p.id, key)
		_, err = e.Registrar.EnrollPatient(e.Context, p.id, key.PublicKey())
		require.NoError(e.T, err)
		patients = append(patients, p)
	}
	return patients
}

func (p *patient) signGrant() (*fedfencev1.SignedPayload, error) {
	return p.SignGrant(client.NewGrantRequest(&fedfencev1.Study{Id: studyID, Terms: p.terms}, time.Now().Add(time.Hour).UnixMilli(), p.key.PublicKey()))
}

// changeConsent grants or revokes, and returns the write. It may run on any goroutine.
func (e *exchange) changeConsent(log *eventLog, p *patient, isRevocation bool) *fedfencev1.SignedPayload {
	sign := p.signGrant
	if isRevocation {
		sign = func() (*fedfencev1.SignedPayload, error) { return p.SignRevocation(studyID) }
	}
	write, err := sign()
	assert.NoError(e.T, err)
	event := &history.ConsentWrite{ID: protocol.ComputeWriteID(write.GetPayload()), IsRevocation: isRevocation}
	receipt, err := p.Send(e.Context, write, evidence.StartRequest(&event.Request))
	assert.NoError(e.T, err)
	event.Position = receipt.GetPosition()
	log.addEvent(event)
	return write
}

// startLoad has every patient grant and train, while those in changing also revoke
// and grant again without pause. Every write must be acknowledged.
func (e *exchange) startLoad(log *eventLog, steady, changing []*patient) (stop func()) {
	ctx, cancel := context.WithCancel(e.Context)
	var tasks sync.WaitGroup
	for _, patients := range [][]*patient{steady, changing} {
		for _, p := range patients {
			e.changeConsent(log, p, false)
			tasks.Go(func() { e.runDevice(ctx, log, p) })
		}
	}
	for _, p := range changing {
		tasks.Go(func() {
			for isRevocation := true; ctx.Err() == nil; isRevocation = !isRevocation {
				time.Sleep(writeInterval)
				e.changeConsent(log, p, isRevocation)
			}
		})
	}
	stop = func() {
		cancel()
		tasks.Wait()
	}
	e.T.Cleanup(stop)
	return stop
}

// runDevice ignores local revocations, so that only the servers enforce them.
func (e *exchange) runDevice(ctx context.Context, log *eventLog, p *patient) {
	device := e.Public.NewDevice(p.key)
	mandate, _ := p.GetMandate(studyID)
	for ; ctx.Err() == nil; time.Sleep(5 * clustertest.PollInterval) {
		if current, ok := p.GetMandate(studyID); ok {
			mandate = current
		}
		checkIn := &history.CheckIn{Study: studyID, Mandate: mandate.Index}
		selection, err := device.CheckIn(ctx, studyID, mandate.Index, evidence.StartRequest(&checkIn.Request))
		if err != nil {
			continue
		}
		checkIn.Round = selection.Round
		event := &history.Upload{Study: studyID, Round: selection.Round, Mandate: mandate.Index, Weight: 1}
		upload := selection.NewUpload(1, make([]byte, 2*parameterCount))
		history.NewSeededUpdate(history.FormatVersion, seed, studyID, selection.Round, mandate.Index, parameterCount).FillPayload(upload.Payload)
		assert.NoError(e.T, device.SignUpload(upload))
		_ = selection.Upload(ctx, upload, evidence.StartRequest(&event.Request)) // The event has the outcome.
		log.addEvent(checkIn)
		log.addEvent(event)
		time.Sleep(time.Until(selection.GetDeadline()))
	}
}

// checkHistory has the checker compare events with the cluster's records, models and audits.
func (e *exchange) checkHistory(start history.Time, events []history.Event) *checker.Result {
	path := filepath.Join(e.T.TempDir(), "history")
	recorder, err := history.CreateShard(path, history.Header{
		Cluster: e.Description.ID, Seed: seed, ShardCount: 1, LedgerCount: len(e.Description.Ledgers), RecoveryBound: recoveryBound,
	})
	require.NoError(e.T, err)
	recorder.RecordEvent(&history.Study{ID: studyID})
	recorder.RecordEvent(&history.TimedPhase{Start: start, End: history.ReadClock()})
	for _, event := range events {
		recorder.RecordEvent(event)
	}
	require.NoError(e.T, evidence.RecordStudies(e.Context, recorder, e.Auditor, []uint32{studyID}))
	require.NoError(e.T, recorder.Close())
	recorded, err := history.OpenShards(path)
	require.NoError(e.T, err)
	result, err := checker.CheckHistory(recorded)
	require.NoError(e.T, err)
	return result
}
