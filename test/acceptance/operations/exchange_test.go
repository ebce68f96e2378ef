package operations

import (
	"bytes"
	"context"
	"encoding/json"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/localcluster/clustertest"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// testTimeout only ends a test that hangs.
	testTimeout    = 4 * time.Minute
	pollInterval   = 20 * time.Millisecond
	parameterCount = 64
	// studyID is that of the first study of a cluster.
	studyID = 1
)

// newTerms returns terms without noise, so that the checker can recompute each model.
func newTerms(t *testing.T) *fedfencev1.Terms {
	return clustertest.NewTerms(t, protocol.Scope{Purpose: "research", Fields: []string{"ecg"}, Compensation: 5, Currency: "USD"}, 1)
}

// exchange is a running cluster with a client for each role.
type exchange struct {
	*localcluster.Cluster
	t                                      *testing.T
	ctx                                    context.Context
	public, registrar, researcher, auditor *client.Client
}

func startExchange(t *testing.T, options localcluster.Options) *exchange {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	e := &exchange{Cluster: clustertest.StartCluster(t, options), t: t, ctx: ctx}
	e.public = e.newClient("")
	e.registrar = clustertest.NewRoleClient(t, e.Cluster, pki.RoleRegistrar)
	e.researcher = clustertest.NewRoleClient(t, e.Cluster, pki.RoleResearcher)
	e.auditor = clustertest.NewRoleClient(t, e.Cluster, pki.RoleAuditor)
	return e
}

// newClient returns a client without a credential if credentialPath is empty.
func (e *exchange) newClient(credentialPath string) *client.Client {
	var options client.Options
	var err error
	if credentialPath != "" {
		options.Credential, err = client.LoadCredential(credentialPath)
		require.NoError(e.t, err)
	}
	return clustertest.NewClient(e.t, e.Description, options)
}

func (e *exchange) createStudy(owner *client.Client, name string) {
	model, err := tensor.BuildModel([]tensor.Tensor{{Name: "weights", Shape: []uint64{parameterCount}}}, make([]float32, parameterCount), map[string]string{"name": name})
	require.NoError(e.t, err)
	clustertest.CreateApprovedStudy(e.t, e.Cluster, owner, &fedfencev1.CreateStudyRequest{
		Name: name, Terms: newTerms(e.t), InitialModel: model, Config: &fedfencev1.RoundConfig{DurationMs: 1000, CohortSize: 10_000, ClipNorm: 1},
	})
}

func (e *exchange) getStudy() *fedfencev1.Study {
	study, err := e.public.GetStudy(e.ctx, studyID)
	require.NoError(e.t, err)
	return study
}

func (e *exchange) waitUntil(description string, condition func() bool) {
	e.t.Helper()
	for !condition() {
		require.NoError(e.t, e.ctx.Err(), "before %s", description)
		time.Sleep(pollInterval)
	}
}

func (e *exchange) waitForNewVersion() {
	previous := e.getStudy().GetHeadVersion()
	e.waitUntil("a new version", func() bool { return e.getStudy().GetHeadVersion() > previous })
}

func (e *exchange) exportRecords() (records []*fedfencev1.Record) {
	require.NoError(e.t, e.auditor.ExportRecords(e.ctx, 0, func(record *fedfencev1.Record) error {
		records = append(records, record)
		return nil
	}))
	return records
}

// runCommand runs the fedfence binary on a cluster directory.
func runCommand(t *testing.T, directory string, arguments ...string) (stdout []byte, stderr string, err error) {
	var errorOutput bytes.Buffer
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(arguments, "--cluster", directory)...)
	command.Stderr = &errorOutput
	stdout, err = command.Output()
	return stdout, errorOutput.String(), err
}

// requireSuccess returns the output of a command under --json.
func requireSuccess[Output any](t *testing.T, directory string, arguments ...string) (output Output) {
	t.Helper()
	stdout, stderr, err := runCommand(t, directory, append(arguments, "--json")...)
	require.NoError(t, err, stderr)
	require.NoError(t, json.Unmarshal(stdout, &output))
	return output
}

func requireFailure(t *testing.T, expectedMessage, directory string, arguments ...string) {
	t.Helper()
	_, stderr, err := runCommand(t, directory, arguments...)
	require.Error(t, err, arguments)
	require.Contains(t, stderr, expectedMessage)
}
