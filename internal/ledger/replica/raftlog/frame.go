package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	peerv1 "github.com/vuong-health-commons/fedfence/api/fedfence/peer/v1"
)

// A frame is frameMagic, the payload size, a checksum and the payload. The checksum
// covers the segment number and the offset too, so a misplaced frame is invalid.
const (
	frameMagic      = "\xf3FRL"
	frameHeaderSize = 12
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(segment uint64, offset int, payload []byte) uint32 {
	var prefix [20]byte
	binary.LittleEndian.PutUint64(prefix[:], segment)
	binary.LittleEndian.PutUint64(prefix[8:], uint64(offset))
	binary.LittleEndian.PutUint32(prefix[16:], uint32(len(payload)))
	return crc32.Update(crc32.Checksum(prefix[:], castagnoli), castagnoli, payload)
}

// encodeFrame returns the frame of record for the given offset. It reuses buffer.
func encodeFrame(buffer []byte, segment uint64, offset int, record *peerv1.LogRecord) ([]byte, error) {
	buffer = append(append(buffer[:0], frameMagic...), make([]byte, frameHeaderSize-len(frameMagic))...)
	buffer, err := proto.MarshalOptions{}.MarshalAppend(buffer, record)
	if err != nil {
		return nil, fmt.Errorf("encode log record: %w", err)
	}
	payload := buffer[frameHeaderSize:]
	binary.LittleEndian.PutUint32(buffer[4:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(buffer[8:], computeChecksum(segment, offset, payload))
	return buffer, nil
}

// decodeFrame returns the payload of the frame at offset, if a valid frame starts there.
func decodeFrame(data []byte, segment uint64, offset int) (payload []byte, valid bool) {
	frame := data[offset:]
	if len(frame) < frameHeaderSize || string(frame[:len(frameMagic)]) != frameMagic {
		return nil, false
	}
	size := binary.LittleEndian.Uint32(frame[4:])
	if uint64(size) > uint64(len(frame)-frameHeaderSize) {
		return nil, false
	}
	payload = frame[frameHeaderSize:][:size]
	return payload, binary.LittleEndian.Uint32(frame[8:]) == computeChecksum(segment, offset, payload)
}

// decodeSegment returns the records of a segment and the offset after the last one.
//
// Frames are written one at a time, each after the fsync of its predecessor. An
// invalid frame is therefore a torn write only if no valid frame follows it.
func decodeSegment(data []byte, segment uint64) (records []*peerv1.LogRecord, endOffset int, err error) {
	for {
		payload, valid := decodeFrame(data, segment, endOffset)
		if !valid || len(payload) == 0 {
			break
		}
		record := new(peerv1.LogRecord)
		if err := proto.Unmarshal(payload, record); err != nil {
			return nil, 0, fmt.Errorf("%w: segment %d, offset %d: %w", ErrCorrupt, segment, endOffset, err)
		}
		// Every format keeps the first frame as it is, because later frames of a newer one look damaged.
		if header := record.Header; header != nil && header.FormatVersion != formatVersion {
			return nil, 0, fmt.Errorf("raft log segment %d has format_version %d, but this build reads only version %d", segment, header.FormatVersion, formatVersion)
		}
		records = append(records, record)
		endOffset += frameHeaderSize + len(payload)
	}
	for offset := endOffset + 1; offset < len(data); offset++ {
		distance := bytes.Index(data[offset:], []byte(frameMagic))
		if distance < 0 {
			break
		}
		offset += distance
		if _, valid := decodeFrame(data, segment, offset); valid {
			return nil, 0, fmt.Errorf("%w: segment %d has an invalid frame at offset %d and a valid one at offset %d",
				ErrCorrupt, segment, endOffset, offset)
		}
	}
	return records, endOffset, nil
}
