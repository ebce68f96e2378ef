package ledgerapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	rpc "github.com/vuong-health-commons/fedfence/api/fedfence/v1/fedfencev1connect"
)

const (
	// maxFastRequestBytes bounds the header and the body together.
	maxFastRequestBytes = 4 << 10
	protoContentType    = "application/proto"
)

// fastPath serves the two calls that patients make in bulk without net/http,
// which costs more CPU time than a consent write itself.
//
// It takes only one form of request: Connect with binary Protobuf over HTTP/1.1,
// without a client certificate, and with known headers alone. It refuses nothing
// for its form. At any other request it consumes no byte, and net/http serves
// the connection from there.
type fastPath struct {
	server *server
	// methods is keyed by the request line.
	methods map[string]fastMethod
	readers sync.Pool
}

type fastMethod struct {
	procedure  string
	policy     policy
	newRequest func() proto.Message
	call       func(context.Context, proto.Message) (proto.Message, error)
}

func newFastPath(s *server) *fastPath {
	f := &fastPath{server: s, methods: make(map[string]fastMethod)}
	f.readers.New = func() any { return bufio.NewReaderSize(nil, maxFastRequestBytes) }
	addFastMethod(f, rpc.PatientServiceWriteProcedure, patientService{s}.Write)
	addFastMethod(f, rpc.PatientServiceGetAuditProcedure, patientService{s}.GetAudit)
	return f
}

// addFastMethod leaves out a procedure whose policy needs more of the guard than checkServing and a timeout.
func addFastMethod[Request, Response proto.Message](f *fastPath, procedure string, call func(context.Context, Request) (Response, error)) {
	p := policies[procedure]
	if !p.public || p.timeout == 0 || p.maxRequestBytes < maxFastRequestBytes {
		return
	}
	var prototype Request
	f.methods["POST "+procedure+" HTTP/1.1"] = fastMethod{
		procedure: procedure, policy: p,
		newRequest: func() proto.Message { return prototype.ProtoReflect().Type().New().Interface() },
		call: func(ctx context.Context, request proto.Message) (proto.Message, error) {
			return call(ctx, request.(Request))
		},
	}
}

// fastRequest is a request that the fast path can serve.
type fastRequest struct {
	fastMethod
	message              proto.Message
	headerSize, bodySize int
	timeout              time.Duration
	closesConnection     bool
}

// serveCalls returns nil when the connection has ended. Otherwise it returns a
// reader that begins with a request for net/http.
func (f *fastPath) serveCalls(conn *tls.Conn, socket *gatedSocket, connections *connectionLimiter) *bufio.Reader {
	reader := f.readers.Get().(*bufio.Reader)
	reader.Reset(conn)
	var output []byte
	for keepAlive := true; keepAlive; {
		if _, err := reader.Peek(1); err != nil {
			break
		}
		connections.touchSocket(socket)
		_ = socket.SetDeadline(time.Now().Add(shortTimeout + writeGracePeriod)) // The next read or write reports a closed socket.
		request, isFast, err := f.peekRequest(reader)
		if err != nil {
			break
		}
		if !isFast {
			return reader
		}
		_, _ = reader.Discard(request.headerSize + request.bodySize) // The bytes are buffered.
		output, keepAlive = f.serveRequest(conn, socket, &request, output[:0])
		_ = socket.SetReadDeadline(time.Now().Add(idleTimeout))
	}
	reader.Reset(nil)
	f.readers.Put(reader)
	return nil
}

// peekRequest consumes nothing from reader.
func (f *fastPath) peekRequest(reader *bufio.Reader) (request fastRequest, isFast bool, err error) {
	data, _ := reader.Peek(reader.Buffered())
	if request, isFast = f.parseHeader(data); !isFast {
		return request, false, nil
	}
	if data, err = reader.Peek(request.headerSize + request.bodySize); err != nil {
		return request, false, err
	}
	request.message = request.newRequest()
	return request, proto.Unmarshal(data[request.headerSize:], request.message) == nil, nil
}

var lineEnd = []byte("\r\n")

// parseHeader reports whether data begins with a whole header that the fast path understands.
func (f *fastPath) parseHeader(data []byte) (request fastRequest, isFast bool) {
	line, rest, isWhole := bytes.Cut(data, lineEnd)
	if request.fastMethod, isFast = f.methods[string(line)]; !isFast || !isWhole {
		return request, false
	}
	request.timeout = request.policy.timeout
	var hostCount, typeCount, lengthCount int
	for isFast {
		if line, rest, isWhole = bytes.Cut(rest, lineEnd); !isWhole || bytes.ContainsFunc(line, isNotPrintableASCII) {
			return request, false
		}
		if len(line) == 0 {
			break
		}
		name, value, hasValue := bytes.Cut(line, []byte(": "))
		var number int
		switch string(name) {
		case "User-Agent", "Accept", "Accept-Encoding":
		case "Host":
			hostCount++
		case "Content-Type":
			typeCount, isFast = typeCount+1, string(value) == protoContentType
		case "Content-Length":
			lengthCount++
			request.bodySize, isFast = parseDecimal(value)
		case "Connect-Protocol-Version":
			isFast = string(value) == "1"
		case "Connect-Timeout-Ms":
			number, isFast = parseDecimal(value)
			request.timeout = min(request.timeout, time.Duration(number)*time.Millisecond)
		case "Connection":
			request.closesConnection, isFast = true, string(value) == "close"
		default:
			isFast = false
		}
		isFast = isFast && hasValue
	}
	request.headerSize = len(data) - len(rest)
	return request, isFast && hostCount == 1 && typeCount == 1 && lengthCount == 1 && request.bodySize <= maxFastRequestBytes-request.headerSize
}

func isNotPrintableASCII(character rune) bool { return character < ' ' || character > '~' }

func parseDecimal(text []byte) (number int, isValid bool) {
	parsed, err := strconv.ParseUint(string(text), 10, 31)
	return int(parsed), err == nil
}

// serveRequest sends the response, which it builds in output, and returns that buffer for reuse.
func (f *fastPath) serveRequest(conn *tls.Conn, socket *gatedSocket, request *fastRequest, output []byte) (_ []byte, keepAlive bool) {
	f.server.activeCount.Add(1)
	defer f.server.activeCount.Add(-1)
	response, err := f.callMethod(request)
	if err == nil {
		output = append(output, "HTTP/1.1 200 OK\r\nContent-Type: "+protoContentType+"\r\n"...)
		output = appendHeaderEnd(output, proto.Size(response), request.closesConnection)
		output, err = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(output, response)
	}
	if err != nil {
		output = appendErrorResponse(output[:0], errorTranslator{f.server.logger}.translateError(request.procedure, err), request.closesConnection)
	}
	if _, err = conn.Write(output); err == nil && request.closesConnection {
		err = conn.CloseWrite()
		// CloseWrite has made every later write time out, and the flush is one.
		_ = socket.SetWriteDeadline(time.Now().Add(writeGracePeriod))
	}
	if cap(output) > maxFastRequestBytes {
		output = nil
	}
	return output, socket.Flush() == nil && err == nil && !request.closesConnection
}

func (f *fastPath) callMethod(request *fastRequest) (proto.Message, error) {
	if err := f.server.checkServing(request.policy); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), request.timeout)
	defer cancel()
	return request.call(ctx, request.message)
}

func appendHeaderEnd(output []byte, bodySize int, closesConnection bool) []byte {
	if closesConnection {
		output = append(output, "Connection: close\r\n"...)
	}
	return append(strconv.AppendInt(append(output, "Content-Length: "...), int64(bodySize), 10), "\r\n\r\n"...)
}

var (
	fastErrorWriter = connect.NewErrorWriter()
	// unaryConnectRequest tells fastErrorWriter the protocol.
	unaryConnectRequest = &http.Request{Method: http.MethodPost, Header: http.Header{"Content-Type": {protoContentType}}}
)

func appendErrorResponse(output []byte, err error, closesConnection bool) []byte {
	var body bytes.Buffer
	recorded := &recordedResponse{Writer: &body, header: make(http.Header)}
	_ = fastErrorWriter.Write(recorded, unaryConnectRequest, err) // Writes to a buffer do not fail.
	head := bytes.NewBuffer(output)
	head.WriteString("HTTP/1.1 " + strconv.Itoa(recorded.status) + " " + http.StatusText(recorded.status) + "\r\n")
	_ = recorded.header.Write(head)
	return append(appendHeaderEnd(head.Bytes(), body.Len(), closesConnection), body.Bytes()...)
}

// recordedResponse is an http.ResponseWriter in memory.
type recordedResponse struct {
	io.Writer
	header http.Header
	status int
}

func (r *recordedResponse) Header() http.Header    { return r.header }
func (r *recordedResponse) WriteHeader(status int) { r.status = status }
