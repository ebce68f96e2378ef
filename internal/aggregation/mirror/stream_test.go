package mirror

import (
	"bytes"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

const (
	silenceTimeout   = 400 * time.Millisecond
	budgetBlockCount = 4
)

var testRound = RoundKey{StudyID: 1, Number: 1}

type clockEnvironment struct{ Environment }

func (clockEnvironment) ReadClock() time.Time { return time.Now() }

func newTestMirror(t *testing.T) *Replicator {
	store, err := retention.NewStore(budgetBlockCount*retention.BlockSize, t.TempDir())
	require.NoError(t, err)
	r := New(Config{Name: "mirror", ProcessID: 2, View: view.New(), Retention: store, Environment: clockEnvironment{}})
	t.Cleanup(func() {
		r.Close()
		require.Zero(t, store.GetUsedBytes())
		require.NoError(t, store.Close())
	})
	return r
}

// newTestBatch fills the payload of each mandate with its index plus 1.
func newTestBatch(payloadSizes ...int) Batch {
	batch := Batch{Message: &fedfencev1.MirrorBatch{ProcessId: 1}}
	for mandate, size := range payloadSizes {
		header := &fedfencev1.UpdateHeader{StudyId: 1, Round: 1, MandateIndex: uint32(mandate), PayloadSize: uint32(size)}
		batch.Message.Copies, batch.PayloadParts = append(batch.Message.Copies, header), append(batch.PayloadParts, bytes.Repeat([]byte{byte(mandate + 1)}, size))
	}
	return batch
}

// queuedConnection takes each write at once, and delivers 1 KiB of it per interval.
type queuedConnection struct {
	net.Conn
	interval time.Duration
	queue    []byte
}

func (c *queuedConnection) Read(buffer []byte) (int, error) {
	if len(c.queue) == 0 {
		received := make([]byte, recordSize)
		count, err := c.Conn.Read(received)
		if err != nil {
			return 0, err
		}
		c.queue = received[:count]
	}
	time.Sleep(c.interval)
	count := copy(buffer, c.queue[:min(len(c.queue), 1<<10)])
	c.queue = c.queue[count:]
	return count, nil
}

func sendOverStream(r *Replicator, batch Batch, readInterval time.Duration) error {
	originEnd, mirrorEnd := net.Pipe()
	var serving sync.WaitGroup
	defer serving.Wait()
	serving.Go(func() { _ = r.ServeStream(&queuedConnection{Conn: mirrorEnd, interval: readInterval}, "origin") })
	stream := NewStream(originEnd, func() error { return nil })
	defer stream.Close()
	_, err := stream.SendBatch(batch, new(node.LinkHealth).StartCall("mirror", time.Now()), silenceTimeout)
	return err
}

func TestCopiesBeyondTheMemoryBudgetStayIntactAndErasureAffectsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, batch := newTestMirror(t), newTestBatch(10, retention.BlockSize+1, retention.BlockSize, 100, 5*retention.BlockSize+7, 3)
		require.NoError(t, sendOverStream(r, batch, 0))
		require.EqualValues(t, budgetBlockCount*retention.BlockSize, r.config.Retention.GetUsedBytes())
		h := r.getOrAddRound(testRound).holdings[0]
		var entries []retention.Entry
		for mandate := range uint32(len(batch.PayloadParts)) {
			entries = append(entries, h.copies[mandate].entry)
		}
		for _, mandate := range []uint32{0, 1, 5} { // These are in memory.
			h.eraseCopy(mandate)
			clear(batch.PayloadParts[mandate])
		}
		for mandate, entry := range entries {
			parts, err := h.log.ReadEntry(entry)
			require.NoError(t, err)
			require.True(t, bytes.Equal(batch.PayloadParts[mandate], slices.Concat(parts...)), "mandate %d", mandate)
		}
	})
}

func TestBatchFailsOnlyWithoutProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, sendOverStream(newTestMirror(t), newTestBatch(10<<10), silenceTimeout/4))
		require.ErrorIs(t, sendOverStream(newTestMirror(t), newTestBatch(10<<10), 2*silenceTimeout), os.ErrDeadlineExceeded)
	})
}

func TestCopyIsLateOnlyAfterTheCoordinatorHasDroppedItsOrigin(t *testing.T) {
	r, batch := newTestMirror(t), newTestBatch(4)
	r.ListHoldings(testRound, []string{"collected", "mirror"})
	for range 2 {
		for senderName, expected := range map[string][]uint32{"collected": nil, "dropped": {0}} {
			reply, err := r.ReceiveBatch(senderName, batch.Message, bytes.NewReader(batch.PayloadParts[0]))
			require.NoError(t, err)
			require.Equal(t, expected, reply.GetLateIndexes(), senderName)
		}
		r.discardRound(r.getOrAddRound(testRound))
	}
}

func TestTruncatedCopyIsNotRetained(t *testing.T) {
	r := newTestMirror(t)
	for _, size := range []int{10, 2 * retention.BlockSize} {
		_, err := r.ReceiveBatch("origin", newTestBatch(size).Message, bytes.NewReader(make([]byte, size-1)))
		require.ErrorContains(t, err, "unexpected EOF")
	}
	copies, _ := r.ListHoldings(testRound, nil)
	require.True(t, copies.IsEmpty())
}
