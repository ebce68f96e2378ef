package acceptance

import (
	"context"
	"crypto/tls"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout  = 3 * time.Minute
	pollInterval = 20 * time.Millisecond
	noRole       = pki.Role("")
)

var scope = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}

// exchange is a running cluster with one paused study.
type exchange struct {
	*localcluster.Cluster
	t                             *testing.T
	ctx                           context.Context
	public, registrar, researcher *client.Client
	study                         *fedfencev1.Study
}

type patient struct {
	*client.Patient
	id      protocol.PatientID
	key     *protocol.PrivateKey
	mandate uint32
}

func startExchange(t *testing.T, options localcluster.Options) *exchange {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	e := &exchange{Cluster: clustertest.StartCluster(t, options), t: t, ctx: ctx}
	e.public, e.registrar, e.researcher = e.newClient(noRole), e.newClient(pki.RoleRegistrar), e.newClient(pki.RoleResearcher)
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.researcher, &fedfencev1.CreateStudyRequest{
		Name: "study", Terms: clustertest.NewTerms(t, scope, 1), InitialModel: model, Paused: true,
		Config: &fedfencev1.RoundConfig{DurationMs: 5000, CohortSize: 10, MinContributorCount: 1, ClipNorm: 1},
	})
	return e
}

// issueCredential returns no certificate for noRole.
func (e *exchange) issueCredential(identity pki.Identity) []tls.Certificate {
	if identity.Role == noRole {
		return nil
	}
	return []tls.Certificate{nodetest.IssueCredential(e.t, e.Directory, identity)}
}

func (e *exchange) newClient(role pki.Role) *client.Client {
	return e.newNamedClient(pki.Identity{Role: role, Name: "tester"})
}

func (e *exchange) newNamedClient(identity pki.Identity) *client.Client {
	var options client.Options
	if certificates := e.issueCredential(identity); certificates != nil {
		options.Credential = &certificates[0]
	}
	return clustertest.NewClient(e.t, e.Description, options)
}

func (e *exchange) newTLSConfig(role pki.Role) *tls.Config {
	roots, err := e.Description.NewCertPool()
	require.NoError(e.t, err)
	return &tls.Config{RootCAs: roots, Certificates: e.issueCredential(pki.Identity{Role: role, Name: "tester"})}
}

func (e *exchange) newHTTPClient(role pki.Role) *http.Client {
	transport := &http.Transport{TLSClientConfig: e.newTLSConfig(role)}
	e.t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (e *exchange) enrollPatient(algorithm protocol.Algorithm) *patient {
	key, err := protocol.GenerateKey(algorithm)
	require.NoError(e.t, err)
	p := &patient{id: protocol.NewID(), key: key}
	p.Patient = e.public.NewPatient(p.id, key)
	_, err = e.registrar.EnrollPatient(e.ctx, p.id, key.PublicKey())
	require.NoError(e.t, err)
	return p
}

func (e *exchange) newGrantRequest(p *patient) client.GrantRequest {
	return client.NewGrantRequest(e.study, time.Now().Add(time.Hour).UnixMilli(), p.key.PublicKey())
}

// addMember enrolls a patient who grants a mandate to the study.
func (e *exchange) addMember(algorithm protocol.Algorithm) *patient {
	p := e.enrollPatient(algorithm)
	receipt, err := p.Grant(e.ctx, e.newGrantRequest(p))
	require.NoError(e.t, err)
	p.mandate = receipt.GetGranted().GetIndex()
	return p
}

func (e *exchange) resumeStudy() {
	_, err := e.researcher.SetStudyState(e.ctx, e.study.GetId(), fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0)
	require.NoError(e.t, err)
}

// contributeUpdate uploads an update of the given number of steps to one aggregator, and returns its parent version.
func (e *exchange) contributeUpdate(p *patient, aggregator string, steps byte) uint64 {
	device := e.public.NewDevice(p.key)
	for {
		selection, err := device.CheckIn(e.ctx, e.study.GetId(), p.mandate, client.OnlyAt(aggregator))
		if err == nil {
			upload := selection.NewUpload(1, []byte{steps, 0})
			require.NoError(e.t, device.SignUpload(upload))
			if err = selection.Upload(e.ctx, upload, client.OnlyAt(aggregator)); err == nil {
				return selection.ParentVersion
			}
		}
		// On a slow machine the round can close first.
		require.ErrorContains(e.t, err, string(protocol.CodeRoundClosed))
		time.Sleep(pollInterval)
	}
}

func (e *exchange) waitUntil(description string, condition func() bool) {
	e.t.Helper()
	for !condition() {
		require.NoError(e.t, e.ctx.Err(), "before %s", description)
		time.Sleep(pollInterval)
	}
}

func (e *exchange) waitForVersion(number uint64) (version *fedfencev1.Version) {
	e.waitUntil("the version is published", func() bool {
		version, _ = e.researcher.GetVersion(e.ctx, e.study.GetId(), number)
		return version != nil
	})
	return version
}
