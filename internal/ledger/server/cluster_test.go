package server

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/RoaringBitmap/roaring/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/replica"
	"github.com/vuong-health-commons/fedfence/internal/node"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	replicaCount = 3
	waitTimeout  = 30 * time.Second
)

// allRoles begins with the caller that has no certificate.
var allRoles = []pki.Role{"", pki.RoleLedger, pki.RoleAggregator, pki.RoleOperator, pki.RoleRegistrar, pki.RoleResearcher, pki.RoleReviewer, pki.RoleAuditor, pki.RoleWitness}

var testScope = protocol.Scope{Purpose: "arrhythmia", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}

// testCluster is three ledger nodes in this process, on loopback TLS.
type testCluster struct {
	*nodetest.Cluster
	t           testing.TB
	ctx         context.Context
	httpClients map[pki.Role]*http.Client
	stopFuncs   [replicaCount]func()
	// config is that of study 1.
	config *fedfencev1.RoundConfig
	// initialTerms, if set, replace newTestTerms in newStudyRequest and signGrant.
	initialTerms *protocol.Terms

	areDisksReserved [replicaCount]atomic.Bool
}

func newTestCluster(t testing.TB) *testCluster {
	testprogram.SkipIfShort(t)
	c := &testCluster{Cluster: nodetest.NewCluster(t, replicaCount, 1), t: t, ctx: t.Context(), httpClients: make(map[pki.Role]*http.Client)}
	for _, role := range allRoles {
		c.httpClients[role] = c.NewHTTPClient(t, role, pki.RoleLedger)
	}
	return c
}

func startCluster(t testing.TB, adjustments ...func(*node.Config)) *testCluster {
	c := newTestCluster(t)
	var members []*fedfencev1.Member
	for _, config := range c.Ledgers {
		members = append(members, &fedfencev1.Member{Name: config.Name, Address: config.Address})
	}
	for index, config := range c.Ledgers {
		require.NoError(t, replica.BootstrapDirectory(vfs.Default, config.DataDirectory, config.Name, members))
		for _, adjustConfig := range adjustments {
			adjustConfig(config)
		}
		c.startNode(index, config)
	}
	for index := range replicaCount {
		c.waitUntilServing(index)
	}
	return c
}

func (c *testCluster) waitUntilServing(index int) {
	c.waitUntil(func() bool {
		_, err := c.connectAs("", index).ListStudies(c.ctx, &fedfencev1.ListStudiesRequest{})
		return err == nil
	})
}

func (c *testCluster) startNode(index int, config *node.Config) {
	config.Logger = slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	ctx, cancel := context.WithCancel(context.Background())
	runErr := make(chan error, 1)
	go func() { runErr <- runNodeOnFileSystem(ctx, config, testDisk{vfs.Default, &c.areDisksReserved[index]}) }()
	c.stopFuncs[index] = sync.OnceFunc(func() {
		cancel()
		require.NoError(c.t, <-runErr)
	})
	c.t.Cleanup(c.stopFuncs[index])
}

func (c *testCluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, condition, waitTimeout, 10*time.Millisecond)
}

// services has every client of one caller for one replica.
type services struct {
	rpc.PatientServiceClient
	rpc.RegistrarServiceClient
	rpc.StudyServiceClient
	rpc.RoundServiceClient
	rpc.OperatorServiceClient
	rpc.AuditorServiceClient
	rpc.ModelTransferServiceClient
}

func (c *testCluster) getURL(index int) string { return "https://" + c.Ledgers[index].Address }

func (c *testCluster) connectAs(role pki.Role, index int) services {
	return newServices(c.httpClients[role], c.getURL(index))
}

func newServices(client *http.Client, url string) services {
	return services{
		rpc.NewPatientServiceClient(client, url), rpc.NewRegistrarServiceClient(client, url), rpc.NewStudyServiceClient(client, url),
		rpc.NewRoundServiceClient(client, url), rpc.NewOperatorServiceClient(client, url), rpc.NewAuditorServiceClient(client, url),
		rpc.NewModelTransferServiceClient(client, url),
	}
}

// callWithRetries repeats a request of a test's set-up after Unavailable, as the product's clients do.
// It is not for a call whose availability the test checks.
func callWithRetries[Request, Response any](c *testCluster, call func(context.Context, Request) (Response, error), request Request) Response {
	c.t.Helper()
	deadline := time.Now().Add(2 * waitTimeout)
	for {
		response, err := call(c.ctx, request)
		if connect.CodeOf(err) != connect.CodeUnavailable || time.Now().After(deadline) {
			require.NoError(c.t, err)
			return response
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// newOtherHTTPClient has the credential of a second holder of role.
func (c *testCluster) newOtherHTTPClient(role pki.Role) *http.Client {
	client := c.NewHTTPClient(c.t, "", pki.RoleLedger)
	credential := nodetest.IssueCredential(c.t, c.Directory, pki.Identity{Role: role, Name: "other"})
	client.Transport.(*http.Transport).TLSClientConfig.Certificates = []tls.Certificate{credential}
	return client
}

func (c *testCluster) connectAsOtherResearcher() services {
	return newServices(c.newOtherHTTPClient(pki.RoleResearcher), c.getURL(0))
}

func (c *testCluster) getPosition() uint64 {
	status, err := c.connectAs(pki.RoleOperator, 0).GetClusterStatus(c.ctx, &fedfencev1.GetClusterStatusRequest{})
	require.NoError(c.t, err)
	return status.GetPosition()
}

func newRequestID() []byte {
	id := protocol.NewID()
	return id[:]
}

func (c *testCluster) buildModel(value float32) []byte {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{2}}}, []float32{value, 1}, nil)
	require.NoError(c.t, err)
	return model
}

func newTestTerms() *protocol.Terms {
	terms := protocol.NewScopeTerms(testScope, "Arrhythmia", "Detect rare arrhythmias.", 1)
	terms.Fields[0].Columns, terms.Privacy = []string{"ecg"}, protocol.Privacy{Budget: protocol.DefaultPrivacyBudget, Charge: protocol.DefaultPrivacyCharge}
	return terms
}

func (c *testCluster) encodeTerms(version uint32, terms *protocol.Terms) *fedfencev1.Terms {
	message, err := consent.EncodeTerms(version, terms)
	require.NoError(c.t, err)
	return message
}

func (c *testCluster) encodeInitialTerms() *fedfencev1.Terms {
	return c.encodeTerms(1, cmp.Or(c.initialTerms, newTestTerms()))
}

func (c *testCluster) newStudyRequest() *fedfencev1.CreateStudyRequest {
	return &fedfencev1.CreateStudyRequest{
		RequestId: newRequestID(), Name: "arrhythmia", Title: "Arrhythmia", InitialModel: c.buildModel(0),
		Terms:  c.encodeInitialTerms(),
		Config: &fedfencev1.RoundConfig{DurationMs: 60_000, CohortSize: 10, MinContributorCount: 1, ClipNorm: 1},
	}
}

// createStudy creates and approves study 1.
func (c *testCluster) createStudy() {
	response := callWithRetries(c, c.connectAs(pki.RoleResearcher, 0).CreateStudy, c.newStudyRequest())
	c.config = response.GetStudy().GetConfig()
	c.reviewStudy(fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, response.GetStudy().GetPendingTerms().GetHash())
}

func (c *testCluster) reviewStudy(decision fedfencev1.ReviewDecision, termsHash []byte) {
	callWithRetries(c, c.connectAs(pki.RoleReviewer, 0).ReviewStudy, &fedfencev1.ReviewStudyRequest{
		RequestId: newRequestID(), Review: &fedfencev1.Review{StudyId: 1, Decision: decision, TermsHash: termsHash},
	})
}

type testPatient struct {
	c   *testCluster
	id  protocol.PatientID
	key *protocol.PrivateKey
}

func (c *testCluster) newPatient(algorithm protocol.Algorithm) testPatient {
	key, err := protocol.GenerateKey(algorithm)
	require.NoError(c.t, err)
	return testPatient{c, protocol.NewID(), key}
}

func (c *testCluster) enrollPatients(patients ...testPatient) {
	request := new(fedfencev1.EnrollPatientsRequest)
	for _, p := range patients {
		request.Enrollments = append(request.Enrollments, &fedfencev1.Enroll{PatientId: p.id[:], PublicKey: p.key.PublicKey()})
	}
	response := callWithRetries(c, c.connectAs(pki.RoleRegistrar, 0).EnrollPatients, request)
	for _, outcome := range response.GetOutcomes() {
		require.Nil(c.t, outcome.GetRejection())
	}
}

// addParticipant enrolls a patient with the next mandate of study 1.
func (c *testCluster) addParticipant() testPatient {
	p := c.newPatient(protocol.Ed25519)
	c.enrollPatients(p)
	_, err := c.sendWrite(1, p.signGrant(0))
	require.NoError(c.t, err)
	return p
}

func (c *testCluster) sendWrite(index int, write *fedfencev1.SignedPayload) (*fedfencev1.Receipt, error) {
	response, err := c.connectAs("", index).Write(c.ctx, &fedfencev1.WriteRequest{Write: write})
	return response.GetReceipt(), err
}

func (c *testCluster) getAudit(index int, signed *fedfencev1.SignedPayload) (*fedfencev1.GetAuditResponse, error) {
	return c.connectAs("", index).GetAudit(c.ctx, &fedfencev1.GetAuditRequest{Subject: &fedfencev1.GetAuditRequest_SignedRequest{SignedRequest: signed}})
}

func (p testPatient) newHeader() protocol.Header {
	return protocol.Header{Cluster: p.c.Description.ID, Nonce: protocol.NewID(), Patient: p.id, KeyGeneration: 1}
}

func (p testPatient) signPayload(payload protocol.Payload) *fedfencev1.SignedPayload {
	data, err := payload.Marshal()
	require.NoError(p.c.t, err)
	signature, err := p.key.Sign(data)
	require.NoError(p.c.t, err)
	return &fedfencev1.SignedPayload{Payload: data, Signature: signature}
}

func (p testPatient) signGrant(previousPosition uint64) *fedfencev1.SignedPayload {
	return p.signPayload(&protocol.Grant{
		Header: p.newHeader(), Study: 1, PreviousPosition: previousPosition, Scope: testScope,
		TermsHash: protocol.Hash(p.c.encodeInitialTerms().GetHash()),
		ExpiryMs:  time.Now().Add(time.Hour).UnixMilli(), DeviceKeys: []protocol.PublicKey{p.key.PublicKey()},
	})
}

func (p testPatient) signRevocation() *fedfencev1.SignedPayload {
	return p.signPayload(&protocol.Revocation{Header: p.newHeader(), Study: 1})
}

func (p testPatient) signAuditRequest() *fedfencev1.SignedPayload {
	return p.signPayload(&protocol.AuditRequest{Header: p.newHeader(), IssuedAtMs: time.Now().UnixMilli()})
}

func (c *testCluster) commitCommand(command *fedfencev1.Command) *fedfencev1.CommitResponse {
	command.RequestId = newRequestID()
	response, err := c.connectAs(pki.RoleAggregator, 0).Commit(c.ctx, &fedfencev1.CommitRequest{Command: command})
	require.NoError(c.t, err)
	return response
}

// openRound opens round 1 of study 1, in epoch 1.
func (c *testCluster) openRound() {
	require.Nil(c.t, c.commitCommand(&fedfencev1.Command{
		Actor: "forged", Kind: &fedfencev1.Command_AcquireEpoch{AcquireEpoch: &fedfencev1.AcquireEpoch{StudyId: 1}},
	}).GetRejection())
	var rejection *fedfencev1.Rejection
	c.waitUntil(func() bool {
		rejection = c.commitCommand(&fedfencev1.Command{
			Kind: &fedfencev1.Command_OpenRound{OpenRound: &fedfencev1.OpenRound{StudyId: 1, Epoch: 1, Round: 1}},
		}).GetRejection()
		return rejection.GetReason() != fedfencev1.RejectionReason_REJECTION_REASON_CLOCK_UNCONFIRMED
	})
	require.Nil(c.t, rejection)
}

// stagePublication stages model on the given replicas, and returns the command that publishes it.
func (c *testCluster) stagePublication(model []byte, manifest *roaring.Bitmap, indexes ...int) *fedfencev1.Command {
	return c.stageRound(1, model, manifest, indexes...)
}

// stageRound is stagePublication for any round of a study that has aborted none.
func (c *testCluster) stageRound(round uint64, model []byte, manifest *roaring.Bitmap, indexes ...int) *fedfencev1.Command {
	hash := sha256.Sum256(model)
	publish := &fedfencev1.Publish{
		StudyId: 1, Epoch: 1, Round: round, ParentVersion: round - 1, ModelHash: hash[:], Counts: &fedfencev1.RoundCounts{},
		Manifest: consent.MarshalBitmap(manifest), TotalWeight: manifest.GetCardinality(),
		Charge: protocol.DefaultPrivacyCharge, MaxScaleExponent: c.config.GetMaxScaleExponent(),
	}
	for _, index := range indexes {
		response, err := c.connectAs(pki.RoleAggregator, index).StageModel(c.ctx, &fedfencev1.StageModelRequest{StudyId: 1, Round: round, Model: model, Manifest: publish.GetManifest()})
		require.NoError(c.t, err)
		publish.ModelHolders = append(publish.ModelHolders, response.GetHolder())
	}
	return &fedfencev1.Command{Kind: &fedfencev1.Command_Publish{Publish: publish}}
}

// requireRejection takes the reason without its prefix, such as "NOT_FOUND".
func requireRejection(t testing.TB, err error, code connect.Code, reason string) *fedfencev1.Rejection {
	t.Helper()
	var coded *connect.Error
	require.ErrorAs(t, err, &coded)
	require.Equal(t, code, coded.Code(), err)
	require.Len(t, coded.Details(), 1)
	detail, err := coded.Details()[0].Value()
	require.NoError(t, err)
	rejection := detail.(*fedfencev1.Rejection)
	require.Equal(t, "REJECTION_REASON_"+reason, rejection.GetReason().String())
	return rejection
}
