package client_test

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/node/nodetest"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestAttemptAtASilentReplicaFailsAtTheWriteWaitTimeout(t *testing.T) {
	description := nodetest.NewCluster(t, 3, 1).Description
	for waitTimeout, expected := range map[time.Duration]time.Duration{time.Second: 3500 * time.Millisecond, 30 * time.Second: 30 * time.Second, 90 * time.Second: 90 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := mustSucceed(client.New(description, client.Options{WriteWaitTimeout: waitTimeout, Dial: func(context.Context, string, string) (net.Conn, error) {
				socket, _ := net.Pipe()
				return socket, nil
			}}))
			defer c.Close()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			startTime := time.Now()
			_, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, protocol.AllStudies, client.Observe(func(client.Attempt) {
				if time.Since(startTime) >= waitTimeout {
					cancel()
				}
			}))
			require.ErrorAs(t, err, new(*client.UnavailableError))
			// The tolerance is for the allowance of the written ClientHello.
			require.WithinDuration(t, startTime.Add(expected), time.Now(), 100*time.Millisecond)
		})
	}
}
