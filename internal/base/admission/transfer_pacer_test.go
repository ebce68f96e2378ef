package admission

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTransferYieldsAtADelayThatHandshakesTolerate(t *testing.T) {
	data := bytes.Repeat([]byte("0123456789"), 1<<20)
	for name, transfer := range map[string]func(*TransferPacer, io.Writer) (int64, error){
		"write": func(p *TransferPacer, w io.Writer) (int64, error) {
			return io.Copy(p.WrapWriter(w), bytes.NewReader(data))
		},
		"read": func(p *TransferPacer, w io.Writer) (int64, error) {
			return io.Copy(w, p.WrapReader(io.NopCloser(bytes.NewReader(data))))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var queueDelay time.Duration
			pacer := &TransferPacer{GetQueueDelay: func() time.Duration { return queueDelay }}
			measureRate := func() (bytesPerSecond float64) {
				var received bytes.Buffer
				startTime := time.Now()
				_, err := transfer(pacer, &received)
				require.NoError(t, err)
				require.True(t, bytes.Equal(data, received.Bytes()))
				return float64(len(data)) / time.Since(startTime).Seconds()
			}
			require.Greater(t, measureRate(), 1e12, "%s on an idle link", name)
			queueDelay = targetQueueDelay
			for range minDelayedIntervalCount {
				time.Sleep(pacingInterval)
				pacer.awaitBytes(1)
			}
			require.InEpsilon(t, minRatePerSecond*transferBytesPerToken, measureRate(), 0.1, name)
			queueDelay = 0
			require.Greater(t, measureRate(), 1e6, "%s after the congestion", name)
		})
	}
}
