package history

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	targetBlockSize = 512 << 10
	// queuedBlockCount bounds the memory of blocks that await compression.
	// RecordEvent blocks when the queue is full: an event is never dropped.
	queuedBlockCount = 128
)

type block struct {
	section Section
	data    []byte
}

type sectionBuffer struct {
	mutex    sync.Mutex
	codec    codec
	isClosed bool
}

// Recorder writes one shard. It is safe for concurrent use. Compression and
// I/O happen on its own goroutine.
type Recorder struct {
	buffers [sectionCount]sectionBuffer
	blocks  chan block
	// written receives the first error of the output once blocks is drained.
	written chan error
	close   func() error
}

// CreateShard starts a shard in a new or truncated file. The file links patients to
// studies, so only its owner can read it.
func CreateShard(path string, header Header) (*Recorder, error) {
	headerData, err := json.Marshal(header)
	if err != nil {
		return nil, fmt.Errorf("encode history header: %w", err)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, fmt.Errorf("create history compressor: %w", err)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	r := &Recorder{blocks: make(chan block, queuedBlockCount), written: make(chan error, 1)}
	r.close = sync.OnceValue(r.flushAndClose)
	r.blocks <- block{headerSection, headerData}
	go func() { r.written <- errors.Join(writeBlocks(file, encoder, r.blocks), file.Close()) }()
	return r, nil
}

// writeBlocks drains blocks also after an error, so that RecordEvent never blocks forever.
func writeBlocks(output io.Writer, encoder *zstd.Encoder, blocks <-chan block) error {
	_, err := output.Write(append([]byte(magic), FormatVersion))
	frame := make([]byte, blockPrefixSize)
	for next := range blocks {
		if err != nil {
			continue
		}
		frame = encoder.EncodeAll(next.data, frame[:blockPrefixSize])
		frame[0] = byte(next.section)
		binary.BigEndian.PutUint32(frame[1:], uint32(len(frame)-blockPrefixSize))
		binary.BigEndian.PutUint32(frame[5:], crc32.ChecksumIEEE(frame[:5]))
		_, err = output.Write(frame)
	}
	return err
}

// RecordEvent appends event, and keeps no reference to it. Close reports errors.
func (r *Recorder) RecordEvent(event Event) {
	section := kinds[event.getKind()].section
	buffer := &r.buffers[section]
	buffer.mutex.Lock()
	defer buffer.mutex.Unlock()
	if buffer.isClosed {
		return
	}
	if buffer.codec.encodeEvent(event); len(buffer.codec.data) >= targetBlockSize {
		r.blocks <- block{section, buffer.codec.data}
		buffer.codec = codec{data: make([]byte, 0, targetBlockSize+targetBlockSize/8), err: buffer.codec.err}
	}
}

// Close completes the shard and returns the first error of any RecordEvent call.
// Later RecordEvent calls are ignored, and later Close calls return the same result.
func (r *Recorder) Close() error { return r.close() }

func (r *Recorder) flushAndClose() error {
	var err error
	for section := range sectionCount {
		buffer := &r.buffers[section]
		buffer.mutex.Lock()
		buffer.isClosed = true
		if len(buffer.codec.data) > 0 {
			r.blocks <- block{section, buffer.codec.data}
		}
		err = cmp.Or(err, buffer.codec.err)
		buffer.mutex.Unlock()
	}
	if err == nil {
		r.blocks <- block{section: endSection}
	}
	close(r.blocks)
	if err = errors.Join(err, <-r.written); err != nil {
		return fmt.Errorf("write history: %w", err)
	}
	return nil
}
