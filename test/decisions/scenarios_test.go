package decisions

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/client/identity"
	"github.com/vuong-health-commons/fedfence/internal/base/jsonfile"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const notFound = fedfencev1.RejectionReason_REJECTION_REASON_NOT_FOUND

type exchange struct {
	*clustertest.Exchange
	studies map[string]*fedfencev1.Study
}

func startExchange(t *testing.T, directory string) *exchange {
	servers := clustertest.StartCluster(t, localcluster.Options{Directory: directory, LedgerCount: 1, AggregatorCount: 1})
	return &exchange{clustertest.NewExchange(t, servers), map[string]*fedfencev1.Study{}}
}

func (e *exchange) startRestoredCopy() *exchange {
	backup, directory := filepath.Join(e.T.TempDir(), "backup"), e.T.TempDir()
	clustertest.RequireOutput(e.T, e.Directory, "backup", backup)
	nodes, err := provision.PlanNodes(1, 1, clustertest.NewPortPool(e.T).ReserveAddress)
	require.NoError(e.T, err)
	clustertest.RequireOutput(e.T, directory, "restore", backup, "--ledger-address", nodes[0].Address, "--aggregator-address", nodes[1].Address+","+nodes[1].PeerAddress)
	restored := startExchange(e.T, directory)
	clustertest.ReopenRestoredCluster(e.T, directory)
	return restored
}

func (e *exchange) createStudies(names ...string) {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(e.T, err)
	for _, name := range names {
		e.studies[name] = clustertest.CreateApprovedStudy(e.T, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
			Name: name, Terms: clustertest.NewTerms(e.T, protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Currency: "USD"}, 1),
			InitialModel: model, Paused: true, Config: &fedfencev1.RoundConfig{DurationMs: 5000, CohortSize: 10, MinContributorCount: 1, ClipNorm: 1},
		})
	}
}

func (e *exchange) enrollPatient(t *testing.T) *identity.Identity {
	keys, err := identity.Generate(e.Description.ID, protocol.NewID(), protocol.P256)
	require.NoError(t, err)
	_, err = e.Registrar.EnrollPatient(e.Context, keys.PatientID, keys.PatientKey.PublicKey())
	require.NoError(t, err)
	keys.State.KeyGeneration = 1
	return keys
}

func TestScenarios(t *testing.T) {
	scenarios, err := LoadScenarios()
	require.NoError(t, err)
	original, identities := startExchange(t, ""), map[string]*identity.Identity{}
	for _, scenario := range scenarios {
		for _, kind := range scenario.Clients {
			identities[kind+scenario.Name] = original.enrollPatient(t)
		}
	}
	restored := original.startRestoredCopy()
	original.createStudies("alpha", "beta")
	restored.createStudies("beta", "alpha", "gamma")
	for _, scenario := range scenarios {
		for _, kind := range scenario.Clients {
			t.Run(kind+"/"+scenario.Name, func(t *testing.T) {
				t.Parallel()
				startRunner(t, original, restored, identities[kind+scenario.Name], kind).runSteps(scenario.Steps...)
			})
		}
	}
}

type runner struct {
	t        *testing.T
	ctx      context.Context
	keys     *identity.Identity
	isLinked bool
	path     string
	// current is the cluster that runs, and known the one whose description the client has.
	current, known, restored *exchange
	network                  atomic.Value

	client                     *client.Client
	patient                    *client.Patient
	startedPatients            []*client.Patient
	linked                     *client.LinkedPatient
	missingCount               int
	repairStorage, finishGrant func()
}

func startRunner(t *testing.T, original, restored *exchange, keys *identity.Identity, kind string) *runner {
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.TestTimeout)
	t.Cleanup(cancel)
	r := &runner{
		t: t, ctx: ctx, keys: keys, isLinked: kind == "linked", path: filepath.Join(t.TempDir(), "file.json"),
		current: original, known: original, restored: restored, repairStorage: func() {}, finishGrant: func() {},
	}
	require.NoError(t, jsonfile.WriteValue(r.path, r.keys, 0o600))
	r.network.Store("online")
	r.startClient()
	t.Cleanup(func() { r.repairStorage(); r.stopClient() })
	return r
}

func (r *runner) runSteps(steps ...string) {
	for _, step := range steps {
		r.t.Log(step)
		action, argument, _ := strings.Cut(step, " ")
		r.runStep(action, argument)
	}
}

func (r *runner) runStep(action, argument string) {
	switch action {
	case "grant":
		r.grantStudy(argument)
	case "start_grant":
		r.startGrant(argument)
	case "revoke", "revoke_by_unknown_name":
		r.revokeStudy(argument)
	case "revoke_missing_study":
		r.missingCount++
		r.revokeStudy([]string{"missing", ""}[r.missingCount%2] + strconv.Itoa(100+r.missingCount))
	case "revoke_future_study":
		err := r.callRevoke(r.ctx, argument)
		require.True(r.t, client.IsRejection(err, notFound), "error: %v", err)
	case "other_grant":
		r.grantElsewhere(argument)
	case "other_revoke":
		_, err := r.newOtherDevice().Revoke(r.ctx, r.current.studies[argument].GetId())
		require.NoError(r.t, err)
	case "network":
		r.network.Store(argument)
	case "storage":
		r.setStorage(argument)
	case "wait_until_stored":
		observer, _ := r.openPatient(r.known.Public)
		r.waitUntil(func() bool { return observer.GetState().IsRevocationPending(protocol.AllStudies) })
	case "restore":
		r.current = r.restored
	case "restart", "learn_restore":
		if action == "learn_restore" {
			r.known = r.restored
		}
		r.client.Close()
		r.startClient()
	case "resend":
		r.network.Store("online")
		r.finishGrant()
		if err := r.patient.ResendRevocations(r.ctx); r.missingCount > 0 {
			require.True(r.t, client.IsRejection(err, notFound), "error: %v", err)
		} else {
			require.NoError(r.t, err)
		}
	case "expect_active":
		var names []string
		for _, mandate := range r.getAudit().GetMandates() {
			if mandate.GetState() == fedfencev1.MandateState_MANDATE_STATE_ACTIVE {
				names = append(names, mandate.GetStudyName())
			}
		}
		require.ElementsMatch(r.t, strings.Fields(argument), names)
	case "expect_training":
		require.Len(r.t, r.patient.ListMandates(), len(strings.Fields(argument)))
		for name := range strings.FieldsSeq(argument) {
			_, hasMandate := r.patient.GetMandate(r.known.studies[name].GetId())
			require.True(r.t, hasMandate, name)
		}
	case "expect_pending":
		require.Equal(r.t, argument == "yes", r.patient.GetState().IsRevocationPending(protocol.AllStudies))
	default:
		r.t.Fatal("unknown action")
	}
}

func (r *runner) waitUntil(condition func() bool) {
	for !condition() {
		require.NoError(r.t, r.ctx.Err())
		time.Sleep(clustertest.PollInterval)
	}
}

var errOffline = errors.New("the device is offline")

// faultyConn fails offline. Otherwise it can drop the responses that follow the TLS handshake, in which the client writes once before it reads.
type faultyConn struct {
	net.Conn
	network    *atomic.Value
	writeCount atomic.Int32
}

func (c *faultyConn) Write(data []byte) (int, error) {
	if c.writeCount.Add(1); c.network.Load() == "offline" {
		return 0, errors.Join(errOffline, c.Close())
	}
	return c.Conn.Write(data)
}

func (c *faultyConn) Read(data []byte) (int, error) {
	if c.writeCount.Load() > 1 && c.network.Load() == "drop_responses" {
		_, _ = io.Copy(io.Discard, c.Conn)
		return 0, errOffline
	}
	return c.Conn.Read(data)
}

func (r *runner) startClient() {
	r.client = clustertest.NewClient(r.t, r.known.Description, client.Options{Dial: func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &faultyConn{Conn: conn, network: &r.network}, nil
	}})
	r.patient, r.linked = r.openPatient(r.client)
	r.startedPatients = append(r.startedPatients, r.patient)
}

// stopClient waits for the client's saves, which would otherwise race with the removal of its directory.
func (r *runner) stopClient() {
	ctx, cancel := context.WithCancel(r.ctx)
	cancel()
	for _, patient := range r.startedPatients {
		_ = patient.ResendRevocations(ctx)
	}
	r.client.Close()
}

func (r *runner) openPatient(c *client.Client) (*client.Patient, *client.LinkedPatient) {
	if r.isLinked {
		linked := c.NewLinkedPatient(protocol.Pairing{Patient: r.keys.PatientID, KeyFingerprint: r.keys.PatientKey.PublicKey().Fingerprint()}, r.keys.DeviceKey)
		linked.Patient.PersistAt(r.path)
		return linked.Patient, linked
	}
	loaded, err := identity.Load(r.path)
	require.NoError(r.t, err)
	patient, err := loaded.NewPatient(c)
	require.NoError(r.t, err)
	return patient, nil
}

func (r *runner) setStorage(state string) {
	r.repairStorage()
	r.repairStorage = func() {}
	statePath := r.path
	if r.isLinked {
		statePath += ".mandates"
	}
	switch state {
	case "locked":
		unlock, err := jsonfile.LockPath(r.ctx, statePath)
		require.NoError(r.t, err)
		r.repairStorage = unlock
	case "failing":
		// Dangling links also stop root.
		paths := []string{statePath + ".lock", r.path + ".revocations"}
		for _, path := range paths {
			require.NoError(r.t, errors.Join(os.RemoveAll(path), os.Symlink("missing/target", path)))
		}
		r.repairStorage = func() { require.NoError(r.t, errors.Join(os.Remove(paths[0]), os.Remove(paths[1]))) }
	}
}

func (r *runner) newOtherDevice() *client.Patient {
	return r.current.Public.NewPatient(r.keys.PatientID, r.keys.PatientKey)
}

func (r *runner) getAudit() *fedfencev1.GetAuditResponse {
	audit, err := r.newOtherDevice().GetAudit(r.ctx)
	require.NoError(r.t, err)
	return audit
}

func (r *runner) newGrantRequest(e *exchange, name string) client.GrantRequest {
	return client.NewGrantRequest(e.studies[name], time.Now().Add(time.Hour).UnixMilli(), r.keys.DeviceKey.PublicKey())
}

func (r *runner) grantElsewhere(name string) {
	request := r.newGrantRequest(r.current, name)
	_, err := r.newOtherDevice().Grant(r.ctx, request)
	if request.OverridePosition = client.GetRejection(err).GetCurrentPosition(); request.OverridePosition > 0 {
		_, err = r.newOtherDevice().Grant(r.ctx, request)
	}
	require.NoError(r.t, err)
}

func (r *runner) grantStudy(name string) {
	var err error
	if r.isLinked {
		r.grantElsewhere(name)
		_, err = r.linked.SyncMandates(r.ctx)
	} else {
		_, err = r.patient.Grant(r.ctx, r.newGrantRequest(r.known, name))
	}
	require.NoError(r.t, err)
}

// startGrant pauses a grant after its first failed attempt, until finishGrant.
func (r *runner) startGrant(name string) {
	paused, resumed, finished := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pause := sync.OnceFunc(func() { close(paused); <-resumed })
	patient, request := r.patient, r.newGrantRequest(r.known, name)
	go func() {
		_, err := patient.Grant(r.ctx, request, client.Observe(func(client.Attempt) { pause() }))
		finished <- err
	}()
	<-paused
	r.finishGrant = sync.OnceFunc(func() {
		close(resumed)
		if err := <-finished; !client.IsRejection(err, fedfencev1.RejectionReason_REJECTION_REASON_GRANT_CONFLICT) {
			require.NoError(r.t, err)
		}
	})
}

func (r *runner) revokeStudy(name string) {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	finished := make(chan error, 1)
	switch r.network.Load() {
	case "online":
		require.NoError(r.t, r.callRevoke(ctx, name))
		return
	case "offline":
		finished <- r.callRevoke(ctx, name, client.Observe(func(client.Attempt) { cancel() }))
	default:
		previousCount := len(r.getAudit().GetRevocations())
		go func() { finished <- r.callRevoke(ctx, name) }()
		r.waitUntil(func() bool { return len(r.getAudit().GetRevocations()) > previousCount })
		cancel()
	}
	require.ErrorAs(r.t, <-finished, new(*client.UnavailableError))
}

// callRevoke ignores a storage failure that comes with a receipt.
func (r *runner) callRevoke(ctx context.Context, name string, options ...client.CallOption) (err error) {
	var receipt *fedfencev1.Receipt
	switch {
	case r.isLinked && name == "all":
		_, err = r.linked.RevokeMandates(ctx, protocol.AllStudies, options...)
	case r.isLinked:
		_, err = r.linked.RevokeMandatesByName(ctx, name, options...)
	case name == "all":
		receipt, err = r.patient.Revoke(ctx, protocol.AllStudies, options...)
	default:
		receipt, err = r.patient.RevokeByName(ctx, name, options...)
	}
	if receipt != nil {
		return nil
	}
	return err
}
