package transport

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/valyala/fasthttp"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// An aggregator adds a task, with a model of up to 64 MiB, to any reply below protocol.FullReplySize.
func TestSessionReplyWithTwoModelsIsWithinTheResponseLimit(t *testing.T) {
	const replySize = protocol.FullReplySize - 1 + 64<<20
	header := strings.NewReader(fmt.Sprintf("HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", replySize))
	body, err := readResponse(bufio.NewReader(io.MultiReader(header, bytes.NewReader(make([]byte, replySize)))), new(fasthttp.Response))
	require.NoError(t, err)
	require.Equal(t, replySize, len(body))
}
