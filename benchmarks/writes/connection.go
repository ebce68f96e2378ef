package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"strconv"

	"github.com/valyala/fasthttp"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const writeHeader = "POST " + fedfencev1connect.PatientServiceWriteProcedure + " HTTP/1.1\r\nHost: " + protocol.LedgerServerName +
	"\r\nContent-Type: application/proto\r\nConnect-Protocol-Version: 1\r\nContent-Length: "

// ledgerConnection sends Connect requests over its own TLS connection. With a
// net/http client the writers would need more cores than the replicas have.
type ledgerConnection struct {
	conn     *tls.Conn
	reader   *bufio.Reader
	request  []byte
	response fasthttp.Response
}

// dialLedger returns a connection that closes when ctx ends.
func dialLedger(ctx context.Context, address string, config *tls.Config) (*ledgerConnection, error) {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return &ledgerConnection{conn: conn.(*tls.Conn), reader: bufio.NewReader(conn)}, nil
}

func (c *ledgerConnection) sendWrite(write *fedfencev1.SignedPayload) (_ *fedfencev1.Receipt, err error) {
	message := &fedfencev1.WriteRequest{Write: write}
	c.request = append(strconv.AppendInt(append(c.request[:0], writeHeader...), int64(proto.Size(message)), 10), "\r\n\r\n"...)
	if c.request, err = (proto.MarshalOptions{}).MarshalAppend(c.request, message); err != nil {
		return nil, err
	}
	if _, err := c.conn.Write(c.request); err != nil {
		return nil, err
	}
	if err := c.response.Read(c.reader); err != nil {
		return nil, err
	}
	if status := c.response.StatusCode(); status != fasthttp.StatusOK {
		return nil, fmt.Errorf("response has status %d: %s", status, c.response.Body())
	}
	response := new(fedfencev1.WriteResponse)
	err = proto.Unmarshal(c.response.Body(), response)
	return response.GetReceipt(), err
}
