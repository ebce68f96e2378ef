package server

import (
	"crypto/tls"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestProbeIsConfirmedOnlyWithinTheGracePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(server)
		config := s.answerProbes(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return new(tls.Config), nil }})
		sendHello := func(name string) error {
			_, err := config.GetConfigForClient(&tls.ClientHelloInfo{SupportedProtos: []string{name}})
			return err
		}
		require.NoError(t, sendHello(protocol.ProbeALPN))
		s.leaderTime.Store(new(time.Now()))
		time.Sleep(leaderGracePeriod - time.Millisecond)
		require.ErrorIs(t, sendHello(protocol.ProbeALPN), errProbeConfirmed)
		require.NoError(t, sendHello("http/1.1"))
		time.Sleep(time.Millisecond)
		require.NoError(t, sendHello(protocol.ProbeALPN))
	})
}

func TestProbeAlertShowsWhetherTheReplicaReachesALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	waitForAlert := func(expectedAlert string) {
		c.waitUntil(func() bool {
			_, err := tls.Dial("tcp", c.Ledgers[0].Address, &tls.Config{ServerName: protocol.LedgerServerName, NextProtos: []string{protocol.ProbeALPN}})
			return err != nil && strings.HasSuffix(err.Error(), expectedAlert)
		})
	}
	waitForAlert("remote error: tls: internal error")
	c.stopFuncs[1]()
	c.stopFuncs[2]()
	waitForAlert("remote error: tls: no application protocol")
}
