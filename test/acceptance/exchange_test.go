package acceptance

import (
	"crypto/tls"
	"errors"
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

const noRole = pki.Role("")

var scope = protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}

// exchange is a running cluster with one paused study.
type exchange struct {
	*clustertest.Exchange
	study *fedfencev1.Study
}

type patient struct {
	*client.Patient
	id      protocol.PatientID
	key     *protocol.PrivateKey
	mandate uint32
}

func startExchange(t *testing.T, options localcluster.Options) *exchange {
	e := &exchange{Exchange: clustertest.NewExchange(t, clustertest.StartCluster(t, options))}
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{1}}}, []float32{0}, nil)
	require.NoError(t, err)
	e.study = clustertest.CreateApprovedStudy(t, e.Cluster, e.Researcher, &fedfencev1.CreateStudyRequest{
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
	return []tls.Certificate{nodetest.IssueCredential(e.T, e.Directory, identity)}
}

func (e *exchange) newClient(role pki.Role) *client.Client {
	return e.newNamedClient(pki.Identity{Role: role, Name: string(role)})
}

func (e *exchange) newNamedClient(identity pki.Identity) *client.Client {
	var options client.Options
	if certificates := e.issueCredential(identity); certificates != nil {
		options.Credential = &certificates[0]
	}
	return clustertest.NewClient(e.T, e.Description, options)
}

func (e *exchange) newTLSConfig(role pki.Role) *tls.Config {
	roots, err := e.Description.NewCertPool()
	require.NoError(e.T, err)
	return &tls.Config{RootCAs: roots, Certificates: e.issueCredential(pki.Identity{Role: role, Name: string(role)})}
}

func (e *exchange) newHTTPClient(role pki.Role) *http.Client {
	transport := &http.Transport{TLSClientConfig: e.newTLSConfig(role)}
	e.T.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func (e *exchange) enrollPatient(algorithm protocol.Algorithm) *patient {
	key, err := protocol.GenerateKey(algorithm)
	require.NoError(e.T, err)
	p := &patient{id: protocol.NewID(), key: key}
	p.Patient = e.Public.NewPatient(p.id, key)
	_, err = e.Registrar.EnrollPatient(e.Context, p.id, key.PublicKey())
	require.NoError(e.T, err)
	return p
}

func (e *exchange) newGrantRequest(p *patient) client.GrantRequest {
	return client.NewGrantRequest(e.study, time.Now().Add(time.Hour).UnixMilli(), p.key.PublicKey())
}

// addMember enrolls a patient who grants a mandate to the study.
func (e *exchange) addMember(algorithm protocol.Algorithm) *patient {
	p := e.enrollPatient(algorithm)
	receipt, err := p.Grant(e.Context, e.newGrantRequest(p))
	require.NoError(e.T, err)
	p.mandate = receipt.GetGranted().GetIndex()
	return p
}

func (e *exchange) resumeStudy() {
	_, err := e.Researcher.SetStudyState(e.Context, e.study.GetId(), fedfencev1.StudyState_STUDY_STATE_ACTIVE, 0)
	require.NoError(e.T, err)
}

// contributeUpdate uploads an update of the given number of steps to one aggregator, and returns its parent version.
func (e *exchange) contributeUpdate(p *patient, aggregator string, steps byte) uint64 {
	return e.uploadUpdate(p, aggregator, steps, 0)
}

// contributeUpdateWithResends is contributeUpdate for tests without faults, whose round can be shorter than an upload on a slow machine.
func (e *exchange) contributeUpdateWithResends(p *patient, aggregator string, steps byte) uint64 {
	return e.uploadUpdate(p, aggregator, steps, 10)
}

// uploadUpdate resends an upload whose outcome is unknown at the round's deadline up to maxResendCount times.
func (e *exchange) uploadUpdate(p *patient, aggregator string, steps byte, maxResendCount int) uint64 {
	const resendDelay = 500 * time.Millisecond
	device := e.Public.NewDevice(p.key)
	for {
		selection, err := device.CheckIn(e.Context, e.study.GetId(), p.mandate, client.OnlyAt(aggregator))
		if err == nil {
			upload := selection.NewUpload(1, []byte{steps, 0})
			require.NoError(e.T, device.SignUpload(upload))
			err = selection.Upload(e.Context, upload, client.OnlyAt(aggregator))
			for range maxResendCount {
				if !errors.As(err, new(*client.UnavailableError)) || time.Now().Before(selection.GetDeadline()) {
					break
				}
				time.Sleep(resendDelay)
				err = selection.Upload(e.Context, upload, client.OnlyAt(aggregator))
			}
			if err == nil {
				return selection.ParentVersion
			}
		}
		// On a slow machine the round can close first.
		require.ErrorContains(e.T, err, string(protocol.CodeRoundClosed))
		time.Sleep(clustertest.PollInterval)
	}
}

func (e *exchange) waitForVersion(number uint64) (version *fedfencev1.Version) {
	e.WaitUntil("the version is published", func() bool {
		version, _ = e.Auditor.GetVersion(e.Context, e.study.GetId(), number)
		return version != nil
	})
	return version
}
