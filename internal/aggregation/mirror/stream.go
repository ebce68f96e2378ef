package mirror

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/base/netconn"
	"github.com/vuong-health-commons/fedfence/internal/node"
)

// Protocol is the ALPN name of a mirror stream. After tlspsk.TakeOver, the origin sends a size-delimited MirrorBatch and its raw payloads, and reads
// size-delimited MirrorReply messages. An empty reply only reports progress, and the first other one ends the batch.
const Protocol = "fedfence-mirror/1"

const (
	// recordSize is the largest plaintext of a TLS record.
	recordSize = 16 << 10
	// A write shows progress in chunks. Their size doubles from recordSize up to maxChunkSize while each takes less than fastChunkTime.
	maxChunkSize, fastChunkTime = 128 << 10, 10 * time.Millisecond
	// bulkChunkSize replaces maxChunkSize on a socket that shows progress within a chunk. Each system call wakes the mirror.
	bulkChunkSize = 1 << 20
	// progressInterval is well below the shortest silence timeout.
	progressInterval = 50 * time.Millisecond
	// streamTimeout bounds the wait for a batch and its transfer. It frees the connection of a machine that has lost power.
	streamTimeout = 10 * time.Minute
	// maxMessageBytes admits the tallies of all open rounds.
	maxMessageBytes = 256 << 20
)

// Stream is the origin's end of a persistent connection. It carries one batch at a time.
type Stream struct {
	connection     net.Conn
	input          *bufio.Reader
	call           *node.LinkCall
	silenceTimeout time.Duration
	flushSocket    func() error
	// The current chunk has chunkByteCount of chunkSize bytes.
	chunkByteCount, chunkSize, chunkSizeLimit int
	chunkStartTime                            time.Time
}

// NewStream takes ownership of connection, whose writes may wait for flushSocket.
func NewStream(connection net.Conn, flushSocket func() error) *Stream {
	return &Stream{connection: connection, input: bufio.NewReader(connection), flushSocket: flushSocket, chunkSize: recordSize, chunkSizeLimit: maxChunkSize}
}

// EnableBulkWrites raises the size of chunks if socket, to which the stream's connection writes, can report partial writes.
func (s *Stream) EnableBulkWrites(socket *netconn.Coalescing) {
	if netconn.EnableBulkWrites(socket.Conn, s.recordPartialWrite) {
		// The threshold leaves space for the records' overhead, so that only finishChunk flushes.
		s.chunkSizeLimit, socket.FlushThresholdBytes = bulkChunkSize, 2*bulkChunkSize
	}
}

func (s *Stream) recordPartialWrite() error {
	now := time.Now()
	s.call.RecordProgress(now, 0)
	return s.connection.SetWriteDeadline(now.Add(s.silenceTimeout))
}

// Close closes the connection.
func (s *Stream) Close() error { return s.connection.Close() }

// SendBatch is Environment.SendBatch. After an error the stream must be closed.
func (s *Stream) SendBatch(batch Batch, call *node.LinkCall, silenceTimeout time.Duration) (*fedfencev1.MirrorReply, error) {
	s.call, s.silenceTimeout = call, silenceTimeout
	err := writeMessage(progressWriter{s}, batch.Message)
	for _, part := range batch.PayloadParts {
		if err == nil {
			_, err = progressWriter{s}.Write(part)
		}
	}
	reply := new(fedfencev1.MirrorReply)
	for err = errors.Join(err, s.finishChunk()); err == nil && reply.GetProcessId() == 0; {
		now := time.Now()
		call.RecordProgress(now, 0)
		err = errors.Join(s.connection.SetReadDeadline(now.Add(silenceTimeout)), protodelim.UnmarshalFrom(s.input, reply))
	}
	return reply, err
}

// writeMessage writes a size-delimited message with one call.
func writeMessage(output io.Writer, message proto.Message) error {
	size := proto.Size(message)
	data, err := proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen32+size), uint64(size)), message)
	if err == nil {
		_, err = output.Write(data)
	}
	return err
}

type progressWriter struct{ *Stream }

func (w progressWriter) Write(data []byte) (writtenCount int, err error) {
	for record := range slices.Chunk(data, recordSize) {
		if w.chunkByteCount == 0 {
			w.chunkStartTime = time.Now()
			err = w.connection.SetWriteDeadline(w.chunkStartTime.Add(w.silenceTimeout))
		}
		count, writeErr := w.connection.Write(record)
		writtenCount, w.chunkByteCount, err = writtenCount+count, w.chunkByteCount+count, errors.Join(err, writeErr)
		if err == nil && w.chunkByteCount >= w.chunkSize {
			err = w.finishChunk()
		}
		if err != nil {
			break
		}
	}
	return writtenCount, err
}

func (s *Stream) finishChunk() error {
	err, now := s.flushSocket(), time.Now()
	if s.call.RecordProgress(now, s.chunkByteCount); s.chunkByteCount > 0 && now.Sub(s.chunkStartTime) >= fastChunkTime {
		s.chunkSize = recordSize
	} else if s.chunkByteCount >= s.chunkSize {
		s.chunkSize = min(2*s.chunkSize, s.chunkSizeLimit)
	}
	s.chunkByteCount = 0
	return err
}

// progressReader tells the origin that a batch is still arriving. The origin's last write returns long before that on a link with a deep queue.
type progressReader struct {
	connection net.Conn
	// reportTime is zero until the first bytes of a batch.
	reportTime time.Time
}

func (r *progressReader) Read(buffer []byte) (int, error) {
	count, err := r.connection.Read(buffer)
	if now := time.Now(); r.reportTime.IsZero() {
		r.reportTime = now
	} else if err == nil && now.Sub(r.reportTime) >= progressInterval {
		r.reportTime = now
		err = writeMessage(r.connection, new(fedfencev1.MirrorReply))
	}
	return count, err
}

// ServeStream retains the batches of the named aggregator until connection fails.
func (r *Replicator) ServeStream(connection net.Conn, senderName string) error {
	progress := &progressReader{connection: connection}
	input := bufio.NewReader(progress)
	for {
		progress.reportTime = time.Time{}
		if err := connection.SetDeadline(time.Now().Add(streamTimeout)); err != nil {
			return err
		}
		message := new(fedfencev1.MirrorBatch)
		if err := (protodelim.UnmarshalOptions{MaxSize: maxMessageBytes}).UnmarshalFrom(input, message); err != nil {
			return err
		}
		reply, err := r.ReceiveBatch(senderName, message, input)
		if err == nil {
			err = writeMessage(connection, reply)
		}
		if err != nil {
			return err
		}
	}
}
