package client_test

import (
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
	"github.com/vuong-health-commons/fedfence/internal/node/provision"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (m *mockExchange) advertiseList(list protocol.ServerList) {
	m.setMiddleware(func(_ string, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		writer.Header().Set(protocol.ServerListHeader, list.EncodeHeader())
		next.ServeHTTP(writer, request)
	})
}

func TestClientRefusesARevokedNodeUnderAnyNameAndAfterARestart(t *testing.T) {
	m := startMockExchange(t)
	authority, err := pki.LoadAuthority(provision.GetAuthorityPath(m.directory))
	require.NoError(t, err)
	revocation := protocol.NodeRevocation{Name: "aggregator-1"}
	revocation.Signature, err = authority.SignMessage(revocation.SignedBytes(m.cluster.ID))
	require.NoError(t, err)
	key, err := protocol.GenerateKey(protocol.Ed25519)
	require.NoError(t, err)
	options := client.Options{ServerListPath: filepath.Join(t.TempDir(), "servers"), AttemptTimeout: time.Minute}
	exchange := m.newClient(t, options)
	device := exchange.NewDevice(key)
	checkInAt := func(name string) error {
		_, err := device.CheckIn(t.Context(), mockStudy, 0, client.OnlyAt(name), client.MaxAttempts(1))
		return err
	}
	isResumed := func() (resumed bool) {
		require.NoError(t, checkInAt("aggregator-0"))
		m.runLocked(func() { resumed = m.checkIns[len(m.checkIns)-1].resumed })
		return resumed
	}

	list := m.cluster.ListServers()
	list.Revocations = []protocol.NodeRevocation{{Name: "aggregator-0", Signature: revocation.Signature}, revocation}
	m.advertiseList(list)
	// The first response ends both its connection and its session.
	require.Equal(t, []bool{false, false}, []bool{isResumed(), isResumed()})
	require.EqualValues(t, 2, m.dialCount.Load())
	require.Equal(t, []protocol.NodeRevocation{revocation}, exchange.ListServers().Revocations)

	// A later list omits the revocation, and has the node's address under another name.
	m.advertiseList(protocol.ServerList{Aggregators: []protocol.Server{list.Aggregators[0], {Name: "renamed", Address: list.Aggregators[1].Address}}})
	require.NoError(t, checkInAt("aggregator-0"))
	// The mock servers have not rotated their ticket keys, so these devices have no session.
	for _, device = range []*client.Device{exchange.NewDevice(key), m.newClient(t, options).NewDevice(key)} {
		require.ErrorContains(t, checkInAt("renamed"), "node aggregator-1 is revoked")
	}
}
