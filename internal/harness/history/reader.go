package history

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"reflect"
	"runtime"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxShardCount bounds the shards of one run.
const MaxShardCount = 1 << 16

var getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
	return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockSize), zstd.WithDecoderConcurrency(0))
})

// blockExtent locates the compressed data of a block.
type blockExtent struct {
	section Section
	offset  int64
	size    int64
}

// Shard is one file of a History.
type Shard struct {
	Header
	path          string
	formatVersion uint8
	extents       []blockExtent
}

// History is the complete set of shards of one run. It keeps no file open.
type History struct {
	// Header is the header of shard 0, with the largest ClockUncertainty of any shard.
	Header
	shards []*Shard
}

// GetFormatVersion returns the format version of the history's files.
func (h *History) GetFormatVersion() uint8 { return h.shards[0].formatVersion }

// OpenShards validates the framing of each file, and that the files are all the shards of one run.
func OpenShards(paths ...string) (*History, error) {
	if len(paths) == 0 {
		return nil, errors.New("open history: no file was given")
	}
	h := new(History)
	for _, path := range paths {
		shard, err := openShard(path)
		if err != nil {
			return nil, fmt.Errorf("open history %s: %w", path, err)
		}
		h.shards = append(h.shards, shard)
	}
	slices.SortFunc(h.shards, func(a, b *Shard) int { return a.ShardIndex - b.ShardIndex })
	h.Header = h.shards[0].Header
	for index, shard := range h.shards {
		h.ClockUncertainty = max(h.ClockUncertainty, shard.ClockUncertainty)
		expected := h.Header
		expected.ShardIndex, expected.ClockUncertainty, expected.FollowsClockSteps = shard.ShardIndex, shard.ClockUncertainty, shard.FollowsClockSteps
		if !reflect.DeepEqual(shard.Header, expected) {
			return nil, fmt.Errorf("histories %s and %s are from different runs: their headers differ", h.shards[0].path, shard.path)
		}
		if shard.ShardIndex != index || shard.ShardCount != len(paths) {
			return nil, fmt.Errorf("history %s has shard_index %d and shard_count %d, expected %d and %d: give each shard of the run once",
				shard.path, shard.ShardIndex, shard.ShardCount, index, len(paths))
		}
	}
	return h, nil
}

func openShard(path string) (*Shard, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	shard := &Shard{path: path}
	if shard.formatVersion, err = readFormatVersion(file); err != nil {
		return nil, err
	}
	if shard.extents, err = readExtents(file); err != nil {
		return nil, err
	}
	if len(shard.extents) == 0 || shard.extents[0].section != headerSection {
		return nil, errors.New("first block is not a header")
	}
	headerData, err := readBlock(file, shard.extents[0])
	if err == nil {
		err = json.Unmarshal(headerData, &shard.Header)
	}
	if err != nil {
		return nil, fmt.Errorf("read header: %w", err)
	}
	if shard.ShardCount > MaxShardCount || shard.LedgerCount < 1 || shard.ClockUncertainty < 0 {
		return nil, fmt.Errorf("header has shard_count %d, ledger_count %d and clock uncertainty %v, expected at most %d, at least 1 and at least 0",
			shard.ShardCount, shard.LedgerCount, shard.ClockUncertainty, MaxShardCount)
	}
	return shard, nil
}

func readFormatVersion(input io.ReaderAt) (uint8, error) {
	start := make([]byte, len(magic)+1)
	if _, err := input.ReadAt(start, 0); err != nil || !bytes.HasPrefix(start, []byte(magic)) {
		return 0, errors.Join(errors.New("file is not a fedfence history"), err)
	}
	version := start[len(magic)]
	if version < minFormatVersion || version > FormatVersion {
		return 0, fmt.Errorf("file has format version %d, expected %d to %d", version, minFormatVersion, FormatVersion)
	}
	return version, nil
}

func readExtents(input io.ReaderAt) ([]blockExtent, error) {
	var extents []blockExtent
	prefix := make([]byte, blockPrefixSize)
	for offset := int64(len(magic) + 1); ; {
		if _, err := input.ReadAt(prefix, offset); err != nil {
			return nil, fmt.Errorf("file is truncated at the block at offset %d: %w", offset, err)
		}
		extent := blockExtent{Section(prefix[0]), offset + blockPrefixSize, int64(binary.BigEndian.Uint32(prefix[1:]))}
		if crc32.ChecksumIEEE(prefix[:5]) != binary.BigEndian.Uint32(prefix[5:]) || extent.size > maxBlockSize {
			return nil, fmt.Errorf("block at offset %d has a corrupt prefix", offset)
		}
		if extent.section == endSection {
			return extents, nil
		}
		extents = append(extents, extent)
		offset = extent.offset + extent.size
	}
}

func readBlock(input io.ReaderAt, extent blockExtent) ([]byte, error) {
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	frame := make([]byte, extent.size)
	if _, err := input.ReadAt(frame, extent.offset); err != nil {
		return nil, err
	}
	return decoder.DecodeAll(frame, nil)
}

// ScanEvents calls visit for each event of section, shard by shard and on the calling
// goroutine, while other goroutines decode a bounded number of blocks ahead.
// visit may keep the event. ScanEvents is safe for concurrent use.
func (h *History) ScanEvents(section Section, visit func(*Shard, Event)) error {
	for _, shard := range h.shards {
		if err := shard.scanSection(section, visit); err != nil {
			return fmt.Errorf("read history %s: %w", shard.path, err)
		}
	}
	return nil
}

// ScanFile is ScanEvents for one file, without the other shards of its run.
func ScanFile(path string, section Section, visit func(*Shard, Event)) error {
	shard, err := openShard(path)
	if err != nil {
		return fmt.Errorf("open history %s: %w", path, err)
	}
	return (&History{shards: []*Shard{shard}}).ScanEvents(section, visit)
}

type decodedBlock struct {
	events []Event
	err    error
}

func (s *Shard) scanSection(section Section, visit func(*Shard, Event)) error {
	file, err := os.Open(s.path)
	if err != nil {
		return err
	}
	defer file.Close()
	remaining := slices.DeleteFunc(slices.Clone(s.extents), func(e blockExtent) bool { return e.section != section })
	var pending []chan decodedBlock
	for len(remaining)+len(pending) > 0 {
		for ; len(remaining) > 0 && len(pending) <= runtime.GOMAXPROCS(0); remaining = remaining[1:] {
			result := make(chan decodedBlock, 1)
			go func(extent blockExtent) { result <- s.decodeBlock(file, extent) }(remaining[0])
			pending = append(pending, result)
		}
		next := <-pending[0]
		if pending = pending[1:]; next.err != nil {
			return next.err
		}
		for _, event := range next.events {
			visit(s, event)
		}
	}
	return nil
}

func (s *Shard) decodeBlock(input io.ReaderAt, extent blockExtent) decodedBlock {
	var events []Event
	data, err := readBlock(input, extent)
	if err == nil {
		events, err = decodeEvents(data, s.formatVersion)
	}
	if err != nil {
		return decodedBlock{err: fmt.Errorf("block at offset %d: %w", extent.offset-blockPrefixSize, err)}
	}
	return decodedBlock{events: events}
}
