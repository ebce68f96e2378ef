package operations

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	parameterCount = 64
	// studyID is that of the first study of a cluster.
	studyID = 1
)

// newTerms returns terms without noise, so that the checker can recompute each model.
func newTerms(t *testing.T) *fedfencev1.Terms {
	return clustertest.NewTerms(t, protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}, 1)
}

// exchange adds the operations on the first study.
type exchange struct {
	*clustertest.Exchange
}

func startExchange(t *testing.T, options localcluster.Options) *exchange {
	return &exchange{Exchange: clustertest.NewExchange(t, clustertest.StartCluster(t, options))}
}

// newClient returns a client without a credential if credentialPath is empty.
func (e *exchange) newClient(credentialPath string) *client.Client {
	var options client.Options
	var err error
	if credentialPath != "" {
		options.Credential, err = client.LoadCredential(credentialPath)
		require.NoError(e.T, err)
	}
	return clustertest.NewClient(e.T, e.Description, options)
}

func (e *exchange) createStudy(owner *client.Client, name string) {
	e.createStudyWithTerms(owner, name, newTerms(e.T))
}

func (e *exchange) createStudyWithTerms(owner *client.Client, name string, terms *fedfencev1.Terms) {
	clustertest.CreateApprovedStudy(e.T, e.Cluster, owner, e.newStudyRequest(name, terms))
}

func (e *exchange) newStudyRequest(name string, terms *fedfencev1.Terms) *fedfencev1.CreateStudyRequest {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), map[string]string{"name": name})
	require.NoError(e.T, err)
	return &fedfencev1.CreateStudyRequest{
		Name: name, Terms: terms, InitialModel: model, Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 10_000, ClipNorm: 1},
	}
}

func (e *exchange) getStudy() *fedfencev1.Study {
	study, err := e.Public.GetStudy(e.Context, studyID)
	require.NoError(e.T, err)
	return study
}

func (e *exchange) waitForNewVersion() {
	previous := e.getStudy().GetHeadVersion()
	e.WaitUntil("a new version", func() bool { return e.getStudy().GetHeadVersion() > previous })
}

func (e *exchange) exportRecords() (records []*fedfencev1.Record) {
	require.NoError(e.T, e.Auditor.ExportRecords(e.Context, 0, func(record *fedfencev1.Record) error {
		records = append(records, record)
		return nil
	}))
	return records
}

// startProcess runs a command that has the test's context, until the test ends.
func startProcess(t *testing.T, command *exec.Cmd) {
	command.Stderr = t.Output()
	require.NoError(t, localcluster.StartChild(command))
	t.Cleanup(func() { _ = command.Wait() })
}
