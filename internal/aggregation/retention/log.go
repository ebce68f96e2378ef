package retention

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
)

// Log is the append-only byte sequence of one round's updates. It is not safe
// for concurrent use.
type Log struct {
	store *Store
	// blocks are the full blocks in order. A nil block is in the spill file.
	blocks [][]byte
	tail   []byte
	// hasHeapTail is set if the budget had no block for tail. Only such a tail is reused.
	hasHeapTail bool
	// borrowed are the blocks that belong to the store's budget.
	borrowed   [][]byte
	spill      *spillFile
	readBuffer []byte
}

// NewLog returns an empty log.
func (s *Store) NewLog() *Log { return &Log{store: s} }

func (l *Log) getSize() int64 { return int64(len(l.blocks))*BlockSize + int64(len(l.tail)) }

// appendBytes adds data and returns its offset. After an error the log is still
// usable, and everything appended earlier is intact.
func (l *Log) appendBytes(data []byte) (offset int64, err error) {
	offset = l.getSize()
	for len(data) > 0 {
		for len(l.tail) == cap(l.tail) {
			if err := l.startBlock(); err != nil {
				return 0, err
			}
		}
		count := min(len(data), BlockSize-len(l.tail))
		l.tail, data = append(l.tail, data[:count]...), data[count:]
	}
	return offset, nil
}

// startBlock replaces a full or missing tail.
func (l *Log) startBlock() error {
	next := l.store.allocateBlock()
	if next != nil {
		l.borrowed = append(l.borrowed, next)
	}
	switch {
	case !l.hasHeapTail:
		if l.tail != nil {
			l.blocks = append(l.blocks, l.tail)
		}
		if l.tail, l.hasHeapTail = next, next == nil; l.hasHeapTail {
			l.tail = make([]byte, 0, BlockSize)
		}
	case next != nil:
		// The block replaces the full tail, which the next call then finishes.
		l.tail, l.hasHeapTail = append(next, l.tail...), false
	default:
		if err := l.spillTail(); err != nil {
			return fmt.Errorf("write retained updates to %s: %w", l.store.spillDirectory, err)
		}
		l.blocks, l.tail = append(l.blocks, nil), l.tail[:0]
	}
	return nil
}

func (l *Log) spillTail() error {
	defer l.store.Watchdog.StartOperation("a write of retained updates to the data directory")()
	if l.spill == nil {
		spill, err := createSpillFile(l.store.spillDirectory)
		if err != nil {
			return err
		}
		l.spill = spill
	}
	return l.spill.writeBlock(len(l.blocks), l.tail)
}

func (l *Log) readSpilledBlock(index int) ([]byte, error) {
	defer l.store.Watchdog.StartOperation("a read of retained updates from the data directory")()
	return l.spill.readBlock(index)
}

// getBlock returns nil for a block in the spill file.
func (l *Log) getBlock(index int) []byte {
	if index < len(l.blocks) {
		return l.blocks[index]
	}
	return l.tail
}

// readAt fills buffer with the bytes at an offset that appendBytes returned. It fails
// rather than return bytes that changed on disk.
func (l *Log) readAt(buffer []byte, offset int64) error {
	for len(buffer) > 0 {
		index := int(offset / BlockSize)
		block := l.getBlock(index)
		if block == nil {
			var err error
			if block, err = l.readSpilledBlock(index); err != nil {
				return fmt.Errorf("read block %d of retained updates: %w", index, err)
			}
		}
		count := copy(buffer, block[offset%BlockSize:])
		buffer, offset = buffer[count:], offset+int64(count)
	}
	return nil
}

// ReleaseBlocks discards the log's content and returns its memory to the store.
func (l *Log) ReleaseBlocks() {
	l.store.releaseBlocks(l.borrowed)
	if l.spill != nil {
		defer l.store.Watchdog.StartOperation("the deletion of retained updates from the data directory")()
		// The file is unlinked and its content is no longer needed.
		_ = l.spill.file.Close()
	}
	*l = Log{store: l.store}
}

// spillFile stores block i, sealed with AES-GCM, in slot i.
type spillFile struct {
	file   *os.File
	cipher cipher.AEAD
	sealed []byte
}

func createSpillFile(directory string) (*spillFile, error) {
	key := make([]byte, 16)
	rand.Read(key)
	blockCipher, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	aead, err := cipher.NewGCM(blockCipher)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "updates-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spillFile{file: file, cipher: aead, sealed: make([]byte, BlockSize+aead.Overhead())}, nil
}

// getNonce derives the nonce from the slot. A slot is written again only after
// a failed write, and then with the same plaintext.
func (f *spillFile) getNonce(index int) []byte {
	nonce := make([]byte, f.cipher.NonceSize())
	binary.BigEndian.PutUint64(nonce, uint64(index))
	return nonce
}

func (f *spillFile) writeBlock(index int, block []byte) error {
	f.cipher.Seal(f.sealed[:0], f.getNonce(index), block, nil)
	_, err := f.file.WriteAt(f.sealed, int64(index)*int64(len(f.sealed)))
	return err
}

// readBlock returns a slice that is valid until the next call on f.
func (f *spillFile) readBlock(index int) ([]byte, error) {
	if _, err := f.file.ReadAt(f.sealed, int64(index)*int64(len(f.sealed))); err != nil {
		return nil, err
	}
	return f.cipher.Open(f.sealed[:0], f.getNonce(index), f.sealed, nil)
}
