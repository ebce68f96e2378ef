package clustertest

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/localcluster"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

const (
	// TestTimeout only ends a test that hangs.
	TestTimeout = 3 * time.Minute
	// PollInterval is the delay between two evaluations of a condition.
	PollInterval = 20 * time.Millisecond
)

// Exchange is the fixture of every test that uses a running cluster: its nodes, and a client for each role.
type Exchange struct {
	*localcluster.Cluster
	T *testing.T
	// Context ends after TestTimeout.
	Context context.Context
	// Public has no credential, as a patient or a device.
	Public, Registrar, Researcher, Auditor *client.Client
}

// NewExchange returns the fixture for a cluster that StartCluster has started.
func NewExchange(t *testing.T, servers *localcluster.Cluster) *Exchange {
	ctx, cancel := context.WithTimeout(t.Context(), TestTimeout)
	t.Cleanup(cancel)
	return &Exchange{
		Cluster: servers, T: t, Context: ctx,
		Public:     NewClient(t, servers.Description, client.Options{}),
		Registrar:  NewRoleClient(t, servers, pki.RoleRegistrar),
		Researcher: NewRoleClient(t, servers, pki.RoleResearcher),
		Auditor:    NewRoleClient(t, servers, pki.RoleAuditor),
	}
}

// WaitUntil polls condition, and fails the test if Context ends first.
func (e *Exchange) WaitUntil(description string, condition func() bool) {
	e.T.Helper()
	for !condition() {
		require.NoError(e.T, e.Context.Err(), "before %s", description)
		time.Sleep(PollInterval)
	}
}
