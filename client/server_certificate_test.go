package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func fixClock(year int) client.Options {
	return client.Options{Now: func() time.Time { return time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC) }}
}

func TestWrongWallClockBlocksNoRevocationAndSkipsNoVerification(t *testing.T) {
	t.Parallel()
	for _, year := range []int{1970, time.Now().Year(), 2200} {
		m := startMockExchange(t)
		revokeConsent := func(options ...client.CallOption) error {
			_, err := m.newClient(t, fixClock(year)).NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, options...)
			return err
		}
		require.NoError(t, revokeConsent())

		trusted := *m.cluster
		m.cluster = &protocol.Cluster{ID: trusted.ID, CACertificate: trusted.CACertificate, Ledgers: trusted.Aggregators, Aggregators: trusted.Aggregators}
		require.ErrorContains(t, revokeConsent(client.MaxAttempts(3)), "not "+protocol.LedgerServerName)
		m.cluster = &protocol.Cluster{ID: trusted.ID, CACertificate: startMockExchange(t).cluster.CACertificate, Ledgers: trusted.Ledgers, Aggregators: trusted.Aggregators}
		require.ErrorContains(t, revokeConsent(client.MaxAttempts(3)), "unknown authority")
	}
}

func TestExpiredCertificateOfAMinorityIsRefused(t *testing.T) {
	t.Parallel()
	c := startMockExchange(t).newClient(t, fixClock(2200))
	callServer := func(name string) (err error) {
		if options := []client.CallOption{client.OnlyAt(name), client.MaxAttempts(1)}; name[0] == 'a' {
			_, err = c.NewDevice(generateKey(t)).CheckIn(t.Context(), mockStudy, 0, options...)
		} else {
			_, err = c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, options...)
		}
		return err
	}
	for _, name := range []string{"ledger-0", "ledger-0", "aggregator-0"} {
		require.ErrorContains(t, callServer(name), name+" expired")
	}
	for _, name := range []string{"ledger-1", "ledger-0", "aggregator-0"} {
		require.NoError(t, callServer(name))
	}
}

func TestExpiredCertificatesOfUnlistedNodesAreRefused(t *testing.T) {
	t.Parallel()
	m := startMockExchange(t)
	cluster := *m.cluster
	cluster.Ledgers = slices.Clone(cluster.Ledgers)
	for i := range cluster.Ledgers {
		cluster.Ledgers[i].Name += "0"
	}
	m.cluster = &cluster
	c := m.newClient(t, fixClock(2200))
	for _, server := range cluster.Ledgers {
		_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(t.Context(), mockStudy, client.OnlyAt(server.Name), client.MaxAttempts(1))
		require.ErrorContains(t, err, "expired")
	}
}
