package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/internal/harness/slowlink"
	"github.com/vuong-health-commons/fedfence/internal/ledger/server/limits"
	"github.com/vuong-health-commons/fedfence/internal/node/pki"
)

func TestStalledClientsDoNotBlockRevocationAndTimeOut(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.stopFuncs[0]()
	config := c.LoadNode(t, c.Ledgers[0].Name)
	config.StallTimeout = 3 * time.Second
	c.startNode(0, config)
	c.waitUntil(func() bool {
		_, err := c.connectAs("", 0).ListStudies(c.ctx, &fedfencev1.ListStudiesRequest{})
		return err == nil
	})
	c.createStudy()
	patient := c.addParticipant()
	var conn *tls.Conn
	for range 32 {
		for _, procedure := range []string{rpc.PatientServiceWriteBatchProcedure, rpc.PatientServiceGetAuditProcedure, rpc.PatientServiceWriteProcedure} {
			conn = c.dialTLS("", "http/1.1")
			_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: ledger\r\nContent-Type: application/proto\r\nContent-Length: 1000\r\n\r\nx", procedure)
			require.NoError(t, err)
		}
	}
	follow, err := c.connectAs(pki.RoleAggregator, 0).Follow(c.ctx, &fedfencev1.FollowRequest{})
	require.NoError(t, err)
	defer follow.Close()
	receipt, err := c.sendWrite(0, patient.signRevocation())
	require.NoError(t, err)
	require.Len(t, receipt.GetEnded(), 1)
	response, err := io.ReadAll(conn)
	require.NoError(t, err, "the server must close a stalled connection, but sent %q", response)

	// A stream outlives the stall timeout.
	for deadline := time.Now().Add(config.StallTimeout); time.Now().Before(deadline); {
		require.True(t, follow.Receive(), follow.Err())
	}
}

// newSlowClient returns an HTTP/1.1 client behind its own link with a round trip of 3 s and 64 kbit/s.
func (c *testCluster) newSlowClient(role pki.Role) services {
	client := c.NewHTTPClient(c.t, role, pki.RoleLedger)
	transport := client.Transport.(*http.Transport)
	transport.ForceAttemptHTTP2, transport.DialContext = false, slowlink.New(3*time.Second, 64).WrapDialer(nil)
	return newServices(client, c.getURL(0))
}

func TestLargeRequestSucceedsOnTheSlowestLink(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	revocation := c.addParticipant().signRevocation()
	request := new(fedfencev1.WriteBatchRequest)
	// The body takes longer than the procedure's timeout.
	for proto.Size(request) < int(limits.LongTimeout.Seconds()+1)*8000 {
		request.Writes = append(request.Writes, &fedfencev1.SignedPayload{Payload: make([]byte, 1000)}, revocation)
	}
	response, err := c.newSlowClient("").WriteBatch(c.ctx, request)
	require.NoError(t, err)
	require.Len(t, response.GetOutcomes()[1].GetReceipt().GetEnded(), 1)
}

func TestUnreadAuditsOfOnePatientAreBoundedAndDelayNoOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t)
	c.createStudy()
	patient, other := c.addParticipant(), c.addParticipant()
	revocations := new(fedfencev1.WriteBatchRequest)
	for range limits.PatientWriteQuota.Burst - 1 {
		revocations.Writes = append(revocations.Writes, patient.signRevocation())
	}
	_, err := c.connectAs("", 0).WriteBatch(c.ctx, revocations)
	require.NoError(t, err)

	// With this window, the server can send nothing beyond the start of a response.
	client := c.NewHTTPClient(t, "", pki.RoleLedger)
	client.Transport.(*http.Transport).HTTP2 = &http.HTTP2Config{MaxReceiveBufferPerStream: 1}
	body, err := protojson.Marshal(newSignedAuditRequest(patient))
	require.NoError(t, err)
	unread, abandon := context.WithCancel(c.ctx)
	defer abandon()
	statusCounts := make(map[int]int)
	for range 100 {
		request, err := http.NewRequestWithContext(unread, http.MethodPost, c.getURL(0)+rpc.PatientServiceGetAuditProcedure, bytes.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/json")
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		statusCounts[response.StatusCode]++
	}
	require.Equal(t, map[int]int{http.StatusOK: 8, http.StatusServiceUnavailable: 92}, statusCounts)
	_, err = c.getAudit(0, other.signAuditRequest())
	require.NoError(t, err)
	abandon()
	c.waitUntil(func() bool {
		_, err := c.getAudit(0, patient.signAuditRequest())
		return err == nil
	})
}

func TestSlowReadersOfTheCatalogDoNotBlockOthers(t *testing.T) {
	t.Parallel()
	const studyCount = 7
	c := startCluster(t)
	terms := c.encodeTerms(1, newLargeTerms())
	for index := range uint32(studyCount) {
		request := c.newStudyRequest()
		request.Name, request.Terms = fmt.Sprint("study", index), terms
		_, err := c.connectAs(pki.RoleResearcher, 0).CreateStudy(c.ctx, request)
		require.NoError(t, err)
		_, err = c.connectAs(pki.RoleReviewer, 0).ReviewStudy(c.ctx, &fedfencev1.ReviewStudyRequest{RequestId: newRequestID(), Review: &fedfencev1.Review{
			StudyId: index + 1, Decision: fedfencev1.ReviewDecision_REVIEW_DECISION_APPROVE, TermsHash: terms.GetHash(),
		}})
		require.NoError(t, err)
	}

	// Each reader takes 20 KB a second, so none is stalled. Together they need more than the lane's memory.
	client := c.NewHTTPClient(t, "", pki.RoleLedger)
	transport, dialer := client.Transport.(*http.Transport), net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096)
		})
	}}
	transport.ForceAttemptHTTP2, transport.DialContext = false, dialer.DialContext
	for range 2 + int(limits.ScanLane.MemoryBytes)/limits.ResponseMemoryFactor/studyCount/proto.Size(terms) {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, c.getURL(0)+rpc.StudyServiceListStudiesProcedure, nil)
		require.NoError(t, err)
		request.Header.Set("Content-Type", "application/proto")
		response, err := client.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		require.Equal(t, http.StatusOK, response.StatusCode)
		go func(body io.Reader) {
			for err := error(nil); err == nil; time.Sleep(50 * time.Millisecond) {
				_, err = io.CopyN(io.Discard, body, 1000)
			}
		}(response.Body)
	}
	list, err := c.connectAs("", 0).ListStudies(c.ctx, new(fedfencev1.ListStudiesRequest))
	require.NoError(t, err)
	require.Len(t, list.GetStudies(), studyCount)
}
