package tlspsk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

const (
	recordChangeCipherSpec, recordAlert, recordHandshake, recordApplicationData = 20, 21, 22, 23

	recordHeaderSize, tagSize = 5, 16
	maxPlaintextSize          = 1 << 14
	maxCiphertextSize         = maxPlaintextSize + 256
	// maxRecordsPerKey is below the limit of AES-GCM (section 5.5). It allows 256 GiB.
	maxRecordsPerKey = 1 << 24
)

var errKeyExhausted = errors.New("the TLS connection has sent the maximum number of records under one key")

// fillInput reads until c.input has byteCount bytes. After an error of the socket it can be called again.
func (c *Conn) fillInput(byteCount int) error {
	for len(c.input) < byteCount {
		if c.buffer == nil {
			c.buffer = acquireBuffer()
		} else if len(c.input) == cap(c.input) {
			c.enlargeBuffer() // The last read has filled the buffer, so the socket probably has more input.
		}
		if len(c.input) == 0 || cap(c.input) < byteCount {
			c.input = c.buffer.bytes[:copy(c.buffer.bytes, c.input)]
		}
		count, err := c.Conn.Read(c.input[len(c.input):cap(c.input)])
		if c.input = c.input[:len(c.input)+count]; count == 0 && err != nil {
			if c.releaseBuffer(); errors.Is(err, io.EOF) {
				return io.ErrUnexpectedEOF // Only close_notify proves that the peer has ended its data.
			}
			return err
		}
	}
	return nil
}

// enlargeBuffer moves c.input to a large buffer, if it is not in one and one is available.
func (c *Conn) enlargeBuffer() {
	if c.buffer.isLarge() {
		return
	}
	if large := acquireLargeBuffer(); large != nil {
		c.input, c.plaintext = large.bytes[:copy(large.bytes, c.input)], nil
		c.buffer.returnToPool()
		c.buffer = large
	}
}

// releaseBuffer leaves an idle connection without a buffer.
func (c *Conn) releaseBuffer() {
	if c.buffer != nil && len(c.input) == 0 && len(c.plaintext) == 0 {
		c.buffer.returnToPool()
		c.buffer, c.input, c.plaintext = nil, nil, nil
	}
}

// readRecord returns the next record with its header. It is valid until the next call.
func (c *Conn) readRecord() ([]byte, error) {
	if err := c.fillInput(recordHeaderSize); err != nil {
		return nil, err
	}
	size := int(binary.BigEndian.Uint16(c.input[3:]))
	if size > maxCiphertextSize || size > maxPlaintextSize && !c.inbound.isProtected {
		return nil, c.abortConnection(errRecordOverflow)
	}
	if err := c.fillInput(recordHeaderSize + size); err != nil {
		return nil, err
	}
	record := c.input[:recordHeaderSize+size]
	c.input = c.input[len(record):]
	return record, nil
}

// openRecord removes the protection of record (section 5.2). It decrypts into output if that is large enough, which saves
// a copy, and otherwise in place. movedCount is the size of application data that are in output. All of output may change.
func (t *trafficState) openRecord(record, output []byte) (contentType byte, content []byte, movedCount int, err error) {
	header, content := record[:recordHeaderSize], record[recordHeaderSize:]
	switch {
	case !t.isProtected:
		return header[0], content, 0, nil
	case header[0] != recordApplicationData:
		return 0, nil, 0, errUnexpectedMessage
	}
	nonce, destination, isMoved := t.prepareNonce(), content[:0], len(output) >= len(content)-tagSize
	if isMoved {
		destination = output[:0]
	}
	if content, err = t.aead.Open(destination, nonce, content, header); err != nil {
		return 0, nil, 0, errBadRecordMAC
	}
	if t.sequenceNumber++; len(content) > maxPlaintextSize+1 {
		return 0, nil, 0, errRecordOverflow
	}
	if content = bytes.TrimRight(content, "\x00"); len(content) == 0 {
		return 0, nil, 0, errUnexpectedMessage
	}
	if contentType, content = content[len(content)-1], content[:len(content)-1]; isMoved && contentType == recordApplicationData {
		movedCount = len(content)
	}
	return contentType, content, movedCount, nil
}

// appendRecord appends one record. content has at most maxPlaintextSize bytes.
func (t *trafficState) appendRecord(out []byte, contentType byte, content []byte) []byte {
	if !t.isProtected {
		return append(binary.BigEndian.AppendUint16(append(out, contentType, 3, 3), uint16(len(content))), content...)
	}
	out = binary.BigEndian.AppendUint16(append(out, recordApplicationData, 3, 3), uint16(len(content)+1+tagSize))
	start, nonce := len(out), t.prepareNonce()
	out = append(append(out, content...), contentType)
	t.sequenceNumber++
	return t.aead.Seal(out[:start], nonce, out[start:], out[start-recordHeaderSize:start])
}

// bufferedConn is a connection in whose output buffer a record can be built, which saves its copy.
type bufferedConn interface {
	// ReserveOutput returns an empty slice with a capacity of at least size, for the next Write.
	ReserveOutput(size int) []byte
}

// writeRecords returns the first error of any write, so a caller may check only its last one.
func (c *Conn) writeRecords(contentType byte, content []byte) error {
	buffered, isBuffered := c.Conn.(bufferedConn)
	var buffer []byte
	if !isBuffered {
		pooled := acquireBuffer()
		defer pooled.returnToPool()
		buffer = pooled.bytes[:0]
	}
	for fragment := range slices.Chunk(content, maxPlaintextSize) {
		if c.writeError == nil && c.outbound.sequenceNumber >= maxRecordsPerKey {
			c.writeError = errKeyExhausted
		}
		if c.writeError != nil {
			break
		}
		if isBuffered {
			buffer = buffered.ReserveOutput(recordHeaderSize + len(fragment) + 1 + tagSize)
		}
		_, c.writeError = c.Conn.Write(c.outbound.appendRecord(buffer, contentType, fragment))
	}
	return c.writeError
}
