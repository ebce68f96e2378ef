package client_test

import (
	"context"
	"crypto/sha256"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/base/testprogram"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// runOnSlowLinks gives run a client with default settings. The subtests only wait, so all run at once.
func runOnSlowLinks(t *testing.T, run func(ctx context.Context, t *testing.T, mock *mockExchange, c *client.Client, bytesPerSecond int)) {
	t.Parallel()
	var subtests sync.WaitGroup
	defer subtests.Wait()
	for roundTrip, kilobitsPerSecond := range map[time.Duration]int{150 * time.Millisecond: 1600, 550 * time.Millisecond: 400, 3 * time.Second: 64} {
		for _, mode := range []client.ConnectionMode{client.PerDevice, client.Pooled} {
			subtests.Go(func() {
				t.Run(fmt.Sprint(roundTrip, mode), func(t *testing.T) {
					mock := startMockExchange(t)
					c, err := client.New(mock.cluster, client.Options{Connections: mode, Dial: slowlink.New(roundTrip, float64(kilobitsPerSecond)).WrapDialer(nil)})
					require.NoError(t, err)
					defer c.Close()
					ctx, cancel := context.WithTimeout(t.Context(), 90*time.Second)
					defer cancel()
					run(ctx, t, mock, c, kilobitsPerSecond*1000/8)
				})
			})
		}
	}
}

func TestRevocationSucceedsOnSlowLinks(t *testing.T) {
	runOnSlowLinks(t, func(ctx context.Context, t *testing.T, _ *mockExchange, c *client.Client, _ int) {
		receipt, err := c.NewPatient(protocol.NewID(), generateKey(t)).Revoke(ctx, mockStudy)
		require.NoError(t, err)
		require.EqualValues(t, 1, receipt.GetPosition())
	})
}

func TestTransfersSucceedOnSlowLinks(t *testing.T) {
	testprogram.SkipIfShort(t)
	runOnSlowLinks(t, func(ctx context.Context, t *testing.T, mock *mockExchange, c *client.Client, bytesPerSecond int) {
		content := make([]byte, 4*bytesPerSecond)
		mock.runLocked(func() { mock.task.Model, mock.task.ParentModelHash = content, sha256.Sum256(content) })
		device := c.NewDevice(generateKey(t))
		selection, err := device.CheckIn(ctx, mockStudy, 0)
		require.NoError(t, err)
		require.Less(t, selection.GetDeadline().Sub(selection.ReceiveTime), 59*time.Second, "the download uses part of the round's 60 s")
		upload := selection.NewUpload(1, content)
		require.NoError(t, device.SignUpload(upload))
		require.NoError(t, selection.Upload(ctx, upload))
		mock.runLocked(func() { require.Equal(t, content, mock.uploads[0].Payload) })
	})
}
