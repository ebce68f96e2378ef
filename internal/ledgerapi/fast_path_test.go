package ledgerapi

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// slowHeader is unknown to the fast path.
const slowHeader = "X-Trace: 1\r\n"

func formatCall(procedure, extraHeaders string, body []byte) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: ledger\r\nContent-Type: application/proto\r\n%sContent-Length: %d\r\n\r\n%s", procedure, extraHeaders, len(body), body)
}

func TestFastPathTakesOnlyKnownHeaders(t *testing.T) {
	f := newFastPath(new(server))
	valid := formatCall(rpc.PatientServiceWriteProcedure, "Connect-Timeout-Ms: 250\r\nConnection: close\r\n", []byte("body"))
	request, isFast := f.parseHeader([]byte(valid))
	require.True(t, isFast)
	require.Equal(t, []any{len(valid) - 4, 4, 250 * time.Millisecond, true}, []any{request.headerSize, request.bodySize, request.timeout, request.closesConnection})
	for size := range request.headerSize {
		_, isFast := f.parseHeader([]byte(valid[:size]))
		require.False(t, isFast, "header of %d bytes", size)
	}
	for _, replacement := range [][2]string{
		{"HTTP/1.1", "HTTP/1.0"}, {"/Write", "/WriteBatch"}, {"application/proto", "application/json"}, {"Host: ledger\r\n", ""},
		{"Length: 4", "Length: 4096"}, {"Length: 4", "Length: -4"}, {"Length: 4", "Length: 4\r\nContent-Length: 4"}, {"Content-Length: 4\r\n", ""},
		{"Connection: close", "Transfer-Encoding: chunked"}, {"Connection: close", "Content-Encoding: gzip"}, {"Connection: close", "Expect: 100-continue"},
		{"Connection: close", "User-Agent: a\nTransfer-Encoding: chunked"}, {"Connection: close", "Accept"}, {"Ms: 250", "Ms: soon"},
	} {
		_, isFast := f.parseHeader([]byte(strings.Replace(valid, replacement[0], replacement[1], 1)))
		require.False(t, isFast, "%q", replacement[1])
	}
}

type rawResponse struct {
	status            int
	contentType, body string
}

// sendPipelined sends the requests in one write, and returns the responses and
// whether net/http wrote each: only it sends a Date header.
func (c *testCluster) sendPipelined(requests ...string) (responses []rawResponse, isFromNetHTTP []bool) {
	roots, err := c.Description.NewCertPool()
	require.NoError(c.t, err)
	conn, err := tls.Dial("tcp", c.Ledgers[1].Address, &tls.Config{RootCAs: roots, ServerName: protocol.LedgerServerName})
	require.NoError(c.t, err)
	defer conn.Close()
	_, err = io.WriteString(conn, strings.Join(requests, ""))
	require.NoError(c.t, err)
	reader := bufio.NewReader(conn)
	for range requests {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(c.t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		require.NoError(c.t, response.Body.Close())
		responses = append(responses, rawResponse{response.StatusCode, response.Header.Get("Content-Type"), string(body)})
		isFromNetHTTP = append(isFromNetHTTP, response.Header.Get("Date") != "")
		if response.Close {
			_, err := reader.ReadByte()
			require.ErrorIs(c.t, err, io.EOF)
		}
	}
	return responses, isFromNetHTTP
}

func TestFastPathAnswersAsNetHTTP(t *testing.T) {
	c := startCluster(t)
	c.createStudy()
	patient, stranger := c.addParticipant(), c.newPatient(protocol.Ed25519)
	formatWrite := func(write *fedfencev1.SignedPayload, extraHeaders string) string {
		body, err := proto.Marshal(&fedfencev1.WriteRequest{Write: write})
		require.NoError(t, err)
		return formatCall(rpc.PatientServiceWriteProcedure, extraHeaders, body)
	}
	revocation := patient.signRevocation()
	for write, expectedStatus := range map[*fedfencev1.SignedPayload]int{
		revocation: http.StatusOK, stranger.signRevocation(): http.StatusUnauthorized, patient.signAuditRequest(): http.StatusBadRequest,
	} {
		responses, isFromNetHTTP := c.sendPipelined(formatWrite(write, ""), formatWrite(write, ""), formatWrite(write, slowHeader), formatWrite(write, ""))
		require.Equal(t, []bool{false, false, true, true}, isFromNetHTTP)
		require.Equal(t, expectedStatus, responses[0].status)
		for _, response := range responses {
			require.Equal(t, responses[0], response)
		}
	}

	responses, isFromNetHTTP := c.sendPipelined(formatWrite(revocation, "Connection: close\r\n"))
	require.Equal(t, []any{http.StatusOK, false}, []any{responses[0].status, isFromNetHTTP[0]})
	responses, isFromNetHTTP = c.sendPipelined(formatCall(rpc.PatientServiceWriteProcedure, "", []byte{0xff}))
	require.Equal(t, []any{http.StatusBadRequest, true}, []any{responses[0].status, isFromNetHTTP[0]})
}

func TestHandshakeGateServesNewestAndForgetsTimeouts(t *testing.T) {
	gate := newHandshakeGate(2)
	require.True(t, gate.acquireSlot(0))
	require.False(t, gate.acquireSlot(time.Millisecond))
	admitted := make(chan int)
	for index := range 3 {
		go func() {
			if gate.acquireSlot(waitTimeout) {
				admitted <- index
			}
		}()
		require.Eventually(t, func() bool {
			gate.mutex.Lock()
			defer gate.mutex.Unlock()
			return gate.waiters.Len() == index+1
		}, waitTimeout, time.Millisecond)
	}
	for _, expectedIndex := range []int{2, 1, 0} {
		gate.releaseSlot()
		require.Equal(t, expectedIndex, <-admitted)
	}
	gate.releaseSlot()
	require.Equal(t, 1, gate.freeSlotCount)
}
