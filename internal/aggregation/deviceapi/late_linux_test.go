package deviceapi

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vuong-health-commons/fedfence/internal/base/tlspsk"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func TestConnectionThatWaitedInALongListenQueueKeepsItsChain(t *testing.T) {
	const queuedCount, queueDelay = 200, time.Second
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var loopMutex sync.Mutex
	loopBlocked := make(chan struct{})
	c := startServerWithConfig(t, Config{Handler: mockHandler{}, TicketBudgetBytes: 1 << 10, HasUrgentWork: func() bool {
		if !loopMutex.TryLock() {
			close(loopBlocked)
			loopMutex.Lock()
		}
		loopMutex.Unlock()
		return false
	}}, nil)(t)
	readHeader := func(reader *bufio.Reader) http.Header {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.Header
	}
	header, _ := c.formatDeviceHeader(t, protocol.ClusterID{})
	c.sendText(t, formatCheckIn(t, 0, "", header))
	ticket := c.parseTicket(t, readHeader(c.reader))
	dial := func() net.Conn {
		socket, err := net.Dial("tcp", c.RemoteAddr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		return socket
	}

	loopMutex.Lock()
	<-loopBlocked
	resumed := tlspsk.NewClient(dial(), protocol.AggregatorServerName, ticket)
	_, err := io.WriteString(resumed, formatCheckIn(t, 0, ""))
	require.NoError(t, err)
	for range queuedCount {
		_, err := dial().Write([]byte{1})
		require.NoError(t, err)
	}
	time.Sleep(queueDelay)
	loopMutex.Unlock()
	readHeader(bufio.NewReader(resumed))
	require.NotNil(t, resumed.TakeTicket())
}
