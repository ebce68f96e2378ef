package client_test

import (
	"context"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// newPrivateTerms allows two contributions.
func newPrivateTerms() *protocol.Terms {
	terms := protocol.NewScopeTerms(mockScope, "Title", "Never sold.", 20)
	terms.Fields[0].Columns, terms.Fields[1].Columns = []string{"lead_1", "lead_2"}, []string{"label"}
	terms.Privacy = protocol.Privacy{Budget: 200, Charge: 100}
	return terms
}

func (m *mockExchange) setRoundTerms(t *testing.T, terms *protocol.Terms) []byte {
	document, err := terms.Marshal()
	require.NoError(t, err)
	m.runLocked(func() {
		m.terms, m.task.TermsHash, m.task.Charge = document, protocol.ComputeTermsHash(document), terms.Privacy.Charge
	})
	return document
}

// newPrivateParticipant also returns the spent budget that the mock ledger reports.
func newPrivateParticipant(t *testing.T, train client.TrainerFunc[string]) (*testParticipant, *atomic.Uint64) {
	p, recorded := newTestParticipant(t, train), new(atomic.Uint64)
	p.grant.Terms.Document = p.mock.setRoundTerms(t, newPrivateTerms())
	_, err := p.Patient.Grant(t.Context(), p.grant)
	require.NoError(t, err)
	grant := p.Patient.GetState().Studies[0].Grant
	const procedure = fedfencev1connect.DeviceServiceListDeviceMandatesProcedure
	p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if request.URL.Path == procedure {
			next = connect.NewUnaryHandlerSimple(procedure, func(context.Context, *fedfencev1.ListDeviceMandatesRequest) (*fedfencev1.ListDeviceMandatesResponse, error) {
				return &fedfencev1.ListDeviceMandatesResponse{Mandates: []*fedfencev1.DeviceMandate{{Grant: grant, Spent: recorded.Load()}}}, nil
			})
		}
		next.ServeHTTP(writer, request)
	})
	return p, recorded
}

func TestDeviceReadsNothingUnderTermsWiderThanTheSignedOnes(t *testing.T) {
	for name, change := range map[string]func(*protocol.Terms){
		"less noise":         func(terms *protocol.Terms) { terms.Privacy.Charge++ },
		"no noise":           func(terms *protocol.Terms) { terms.Privacy = protocol.Privacy{} },
		"larger budget":      func(terms *protocol.Terms) { terms.Privacy.Budget++ },
		"another column":     func(terms *protocol.Terms) { terms.Fields[1].Columns = []string{"hiv_status"} },
		"fewer contributors": func(terms *protocol.Terms) { terms.MinContributorCount-- },
		"charge alone":       nil,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, _ := newPrivateParticipant(t, trainConstant)
			if terms := newPrivateTerms(); change != nil {
				change(terms)
				p.mock.setRoundTerms(t, terms)
			} else {
				p.mock.runLocked(func() { p.mock.task.Charge = 0 })
			}
			_, err := p.Participate(t.Context())
			require.ErrorIs(t, err, client.ErrNotPermitted)
			require.Empty(t, p.readFields)
			p.requireNoUpload(t)
		})
	}
}

func TestRemovedColumnIsNotRead(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	narrower := newPrivateTerms()
	narrower.Fields[0].Columns = []string{"lead_2"}
	p.mock.setRoundTerms(t, narrower)
	outcome, err := p.Participate(t.Context())
	require.ErrorContains(t, err, "needs ReadColumns")
	require.False(t, outcome.Uploaded)
	require.Empty(t, p.readFields)
	var readFields []protocol.Field
	p.ReadColumns = func(field protocol.Field) (string, error) {
		readFields = append(readFields, field)
		return "", nil
	}
	_, err = p.Participate(t.Context())
	require.NoError(t, err)
	require.Equal(t, narrower.Fields, readFields)
}

func TestFailedTrainingUploadsZerosOnlyInAPrivateStudy(t *testing.T) {
	failure := errors.New("diverged")
	for expected, trainingErr := range map[error]error{client.ErrNoExamples: nil, failure: failure} {
		train := func(context.Context, *client.TrainingTask[string]) (client.Update, error) {
			return client.Update{Delta: []float32{0, 0}}, trainingErr
		}
		p := newTestParticipant(t, train)
		_, err := p.Participate(t.Context())
		require.ErrorIs(t, err, expected)
		p.requireNoUpload(t)

		p, _ = newPrivateParticipant(t, train)
		outcome, err := p.Participate(t.Context())
		require.ErrorIs(t, err, expected)
		require.True(t, outcome.Uploaded)
		require.Equal(t, make([]byte, 4), outcome.Upload.Payload)
		require.EqualValues(t, 1, outcome.Upload.Weight)
	}
}

func TestEligibilityPrecedesTheCheckInAndIsEvaluatedOncePerGrant(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	hasRecords := false
	p.IsEligible = func(*protocol.Terms) (bool, error) { return hasRecords, nil }
	restarted := p.Participant
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNotEligible)
	p.mock.runLocked(func() { require.Empty(t, p.mock.checkIns) })
	hasRecords = true
	_, err := p.Participate(t.Context())
	require.NoError(t, err)
	hasRecords = false
	_, err = restarted.Participate(t.Context())
	require.NoError(t, err)
}

func TestOnlyPublishedUploadsSpendTheBudget(t *testing.T) {
	t.Parallel()
	p, recorded := newPrivateParticipant(t, trainConstant)
	for range 4 {
		_, err := p.Participate(t.Context())
		require.NoError(t, err)
	}
	recorded.Store(200)
	p.readFields = nil
	_, err := p.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
	require.Empty(t, p.readFields)
}

func TestSpentBudgetSurvivesARestartAndARestore(t *testing.T) {
	t.Parallel()
	path, patient := filepath.Join(t.TempDir(), "patient.json"), protocol.NewID()
	// Each mock is a cluster with another ID, whose ledger has recorded nothing.
	startDevice := func() (*testParticipant, *atomic.Uint64) {
		p, recorded := newPrivateParticipant(t, trainConstant)
		p.Patient.PersistSpendingWith(identity.NewSpendingStore(path, patient))
		_, err := p.Participate(t.Context())
		require.NoError(t, err)
		return p, recorded
	}
	startDevice()
	p, recorded := startDevice()
	recorded.Store(100)
	_, err := p.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrBudgetExhausted)
}

func TestPrivateStudyGetsZerosFromATrainerThatHangsOrPanics(t *testing.T) {
	t.Parallel()
	for expected, fail := range map[string]func(){"deadline exceeded": func() { <-t.Context().Done() }, "panicked": func() { panic("index") }} {
		p, _ := newPrivateParticipant(t, func(ctx context.Context, task *client.TrainingTask[string]) (client.Update, error) {
			fail()
			return trainConstant(ctx, task)
		})
		p.mock.runLocked(func() { p.mock.task.CloseTimeMs = mockTimeMs + 20_000 })
		outcome, err := p.Participate(t.Context())
		require.ErrorContains(t, err, expected)
		require.True(t, outcome.Uploaded)
		require.Equal(t, make([]byte, 4), outcome.Upload.Payload)
	}
}

func TestUnchangedParametersWithoutAWeightAreNotUploaded(t *testing.T) {
	for _, test := range []struct {
		change   float32
		weight   uint32
		expected error
	}{{0, 0, client.ErrNoExamples}, {0, 1, nil}, {0.5, 0, nil}} {
		p := newTestParticipant(t, func(_ context.Context, task *client.TrainingTask[string]) (client.Update, error) {
			task.Parameters[0] += test.change
			return client.Update{Parameters: task.Parameters, Weight: test.weight}, nil
		})
		outcome, err := p.Participate(t.Context())
		require.ErrorIs(t, err, test.expected)
		require.Equal(t, test.expected == nil, outcome.Uploaded)
	}
}

func TestEarlierReleaseDoesNotDecideEligibilityForAQuotedCode(t *testing.T) {
	t.Parallel()
	p, _ := newPrivateParticipant(t, trainConstant)
	terms := newPrivateTerms()
	terms.Criteria = []protocol.Criterion{{Column: "dx", Operator: "=", Value: `"345.10"`}}
	p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
	mustSucceed(p.Patient.Grant(t.Context(), p.grant))
	var stored client.Spending
	p.Patient.PersistSpendingWith(func(_ string, update func(*client.Spending)) error {
		update(&stored)
		return nil
	})
	isEligible := false
	p.IsEligible = func(*protocol.Terms) (bool, error) { return isEligible, nil }
	restarted, upgraded := p.Participant, p.Participant
	require.ErrorIs(t, p.Run(t.Context()), client.ErrNotEligible)
	isEligible = true
	_, err := restarted.Participate(t.Context())
	require.ErrorIs(t, err, client.ErrNotEligible)

	stored.EvaluatedGrant = strings.TrimSuffix(stored.EvaluatedGrant, "/codes") // As 1f132b5 stores it.
	_, err = upgraded.Participate(t.Context())
	require.NoError(t, err)
}

func TestRemovedColumnIsNotReadUnderANewGrant(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		p, _ := newPrivateParticipant(t, trainConstant)
		unused := p.Participant
		if restarts {
			p.Patient.PersistAt(filepath.Join(t.TempDir(), "patient.json"))
		}
		participateWithColumns := func(columns ...string) error {
			terms := newPrivateTerms()
			terms.Fields[0].Columns = columns
			p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
			mustSucceed(p.Patient.Grant(t.Context(), p.grant))
			if p.readFields = nil; restarts {
				p.Participant = unused
			}
			_, err := p.Participate(t.Context())
			return err
		}
		require.NoError(t, participateWithColumns("lead_1", "lead_2"))
		require.NoError(t, participateWithColumns("lead_1", "lead_2", "lead_3"))
		require.ErrorContains(t, participateWithColumns("lead_2", "lead_3", "lead_4"), "needs ReadColumns")
		require.Empty(t, p.readFields)
		p.ReadColumns = func(protocol.Field) (string, error) { return "", nil }
		mustSucceed(p.Participate(t.Context()))
	}
}

func TestRemovedColumnOfAnUnusedGrantIsNotRead(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		p, _ := newPrivateParticipant(t, trainConstant)
		path := filepath.Join(t.TempDir(), "patient.json")
		grantColumns := func(columns ...string) {
			terms := newPrivateTerms()
			terms.Fields[0].Columns = columns
			p.grant.Terms.Document = p.mock.setRoundTerms(t, terms)
			mustSucceed(p.Patient.Grant(t.Context(), p.grant))
		}
		grantColumns("lead_2")
		// Release 1f132b5 stored the mandate, but no PATH.columns.
		if !isUpgraded {
			p.Patient.PersistAt(path)
		}
		grantColumns("lead_1", "lead_2")
		p.Patient.PersistAt(path)
		grantColumns("lead_2")
		_, err := p.Participate(t.Context())
		require.ErrorContains(t, err, "needs ReadColumns")
		require.Empty(t, p.readFields)
	}
}

// syncColumns grants a mandate for columns, unless there are none, and fetches the mandates in a new process.
func (p *testPhone) syncColumns(columns ...string) *client.Participant[string] {
	if len(columns) > 0 {
		request, terms := newGrantRequest(p.deviceKey), newPrivateTerms()
		terms.Fields[0].Columns = columns
		request.Terms.Document = p.mock.setRoundTerms(p.t, terms)
		mustSucceed(p.portal.Grant(p.t.Context(), request))
	}
	linked, participant := p.startProcess(trainConstant)
	mustSucceed(linked.SyncMandates(p.t.Context()))
	participant.AllStudies, participant.Study = false, mockStudy
	return participant
}

func TestLinkedDeviceDoesNotReadARemovedColumnOfAnUnusedMandate(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"revoked", "unrecorded", "unrecorded and revoked"} {
		p := newTestPhone(t)
		p.syncColumns("lead_1", "lead_2")
		if history == "revoked" {
			mustSucceed(p.portal.Revoke(t.Context(), mockStudy))
			p.syncColumns()
		} else {
			require.NoError(t, os.RemoveAll(p.getStatePath()+".columns"))
		}
		if history == "unrecorded and revoked" {
			linked, _ := p.startProcess(nil)
			require.Len(t, mustSucceed(linked.RevokeMandates(t.Context(), mockStudy)), 1)
			// The portal needs the position of a revocation for its next grant.
			mustSucceed(p.portal.Revoke(t.Context(), mockStudy))
		}
		_, err := p.syncColumns("lead_2").Participate(t.Context())
		require.ErrorContains(t, err, "needs ReadColumns", history)
	}
}

func TestUpgradedLinkedDeviceChecksEarlierTermsOnce(t *testing.T) {
	t.Parallel()
	for _, history := range []string{"column removed", "column added", "newly paired", "first grant", "restored"} {
		p, path := newTestPhone(t), filepath.Join(t.TempDir(), "device.json")
		// 1f132b5 writes the same device file, without the pairing if the device is not linked yet.
		device := identity.Device{FormatVersion: 1, DeviceKey: identity.Key{PrivateKey: p.deviceKey}}
		if history != "newly paired" {
			device.Pairing = &p.pairing
		}
		require.NoError(t, jsonfile.WriteValue(path, device, 0o600))
		file := mustSucceed(identity.Lock(t.Context(), path))
		require.NoError(t, file.LinkDevice(p.pairing))
		file.Unlock()

		var versions []*fedfencev1.Terms
		approveColumns := func(columns ...string) []byte {
			terms := newPrivateTerms()
			terms.Fields[0].Columns, terms.Privacy.Budget = columns, 100*terms.Privacy.Budget
			version := &fedfencev1.Terms{Version: uint32(len(versions) + 1), Document: p.mock.setRoundTerms(t, terms)}
			if mandate, ok := p.portal.GetMandate(mockStudy); ok {
				version.ApprovalPosition = mandate.Position + 1
			}
			versions = append(versions, version)
			return version.Document
		}
		grantTerms := func(document []byte) {
			request := newGrantRequest(p.deviceKey)
			request.Terms.Document = document
			mustSucceed(p.portal.Grant(t.Context(), request))
		}
		earlier := approveColumns("lead_1", "lead_2")
		if history != "first grant" {
			grantTerms(earlier)
		}
		columns := []string{"lead_2"}
		if history == "column added" {
			columns = []string{"lead_1", "lead_2", "lead_3"}
		}
		current := approveColumns(columns...)
		if history == "restored" {
			// The first grant after a restore has the previous position 0.
			p.mock.runLocked(func() {
				p.mock.cluster.PreviousIDs = []protocol.ClusterID{protocol.NewID()}
				clear(p.mock.positions)
			})
			p.portal = p.mock.newClient(t, client.Options{}).NewPatient(p.pairing.Patient, p.patientKey)
			versions[0].ApprovalPosition = 1
		}
		grantTerms(current)

		var listCount, readCount atomic.Int64
		var isUnavailable atomic.Bool
		listTerms := func(_ context.Context, request *fedfencev1.ListTermsRequest) (*fedfencev1.ListTermsResponse, error) {
			if isUnavailable.Load() {
				return nil, connect.NewError(connect.CodeUnavailable, errors.New("no leader"))
			}
			if request.GetFirstVersion() == 1 {
				listCount.Add(1)
			}
			return &fedfencev1.ListTermsResponse{Terms: versions[request.GetFirstVersion()-1:]}, nil
		}
		p.mock.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			switch procedure := request.URL.Path; procedure {
			case fedfencev1connect.StudyServiceListTermsProcedure:
				next = connect.NewUnaryHandlerSimple(procedure, listTerms)
			case fedfencev1connect.DeviceServiceListDeviceMandatesProcedure:
				next = connect.NewUnaryHandlerSimple(procedure, p.listMandates)
			}
			next.ServeHTTP(writer, request)
		})
		participateInNewProcess := func() error {
			c, loaded := p.mock.newClient(t, client.Options{StateDirectory: p.directory}), mustSucceed(identity.LoadDevice(path))
			linked := c.NewLinkedPatient(*loaded.Pairing, loaded.DeviceKey)
			mustSucceed(linked.SyncMandates(t.Context()))
			participant := client.Participant[string]{
				Patient: linked.Patient, Device: c.NewDevice(loaded.DeviceKey), Study: mockStudy, Trainer: client.TrainerFunc[string](trainConstant),
				ReadField: func(string) (string, error) { readCount.Add(1); return "", nil },
			}
			_, err := participant.Participate(t.Context())
			return err
		}
		hasRemovedColumn := history == "column removed" || history == "restored"
		if hasRemovedColumn {
			isUnavailable.Store(true)
			require.ErrorContains(t, participateInNewProcess(), "earlier terms")
			isUnavailable.Store(false)
		}
		for range 2 {
			if err := participateInNewProcess(); hasRemovedColumn {
				require.ErrorContains(t, err, "needs ReadColumns")
				require.Zero(t, readCount.Load())
			} else {
				require.NoError(t, err, history)
			}
			grantTerms(current)
		}
		require.Equal(t, map[string]int64{"column removed": 1, "column added": 1, "restored": 1}[history], listCount.Load(), history)
	}
}

// Without a device file, nothing records which release paired the device.
func TestKnownBugUpgradedLinkedDeviceReadsARemovedColumn(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.syncColumns("lead_1", "lead_2")
	// A linked device of 1f132b5 stored neither file.
	require.NoError(t, errors.Join(os.Remove(p.getStatePath()+".columns"), os.Remove(p.getStatePath()+".mandates")))
	_, err := p.syncColumns("lead_2").Participate(t.Context())
	require.NoError(t, err, "if the round is now skipped, update upgraded-linked-device-trains-removed-column.md")
}

func TestRecordedColumnsNeedNoLock(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	p.syncColumns("lead_1")
	defer mustSucceed(jsonfile.LockPath(t.Context(), p.getStatePath()+".columns"))()
	startTime := time.Now()
	mustSucceed(p.syncColumns().Participate(t.Context()))
	require.Less(t, time.Since(startTime), jsonfile.LockTimeout)
}

func TestColumnsFileMayHaveNullStudies(t *testing.T) {
	t.Parallel()
	p := newTestPhone(t)
	require.NoError(t, os.WriteFile(p.getStatePath()+".columns", []byte(`{"format_version": 1, "studies": null}`), 0o600))
	mustSucceed(p.syncColumns("lead_1").Participate(t.Context()))
}
