package samples

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/vuong-health-commons/fedfence/internal/base/durable"
)

const (
	// KeySize is the length of a store's key, in bytes.
	KeySize = 32
	// formatTag begins each file.
	formatTag = "fedfence/samples/1\n"
	// daysPerBlock bounds the memory of any operation to that of a few blocks.
	daysPerBlock  = 4
	stateFileName = "state"
	blockSuffix   = ".block"
)

// errDamaged means that a file has no valid content under the store's key.
var errDamaged = errors.New("file is damaged, or has another key")

// directory holds a store's files. Each is formatTag and an AES-256-GCM message of gob, which also authenticates the file's name.
type directory struct {
	path string
	key  []byte
	aead cipher.AEAD
}

func newDirectory(path string, key []byte) (*directory, error) {
	if len(key) != KeySize {
		return nil, fmt.Errorf("key of the samples has %d bytes, expected %d", len(key), KeySize)
	}
	d := &directory{path: path, key: slices.Clone(key)}
	block, err := aes.NewCipher(d.deriveKey("files", KeySize))
	if err == nil {
		d.aead, err = cipher.NewGCMWithRandomNonce(block)
	}
	return d, err
}

func (d *directory) deriveKey(purpose string, size int) []byte {
	key, _ := hkdf.Expand(sha256.New, d.key, formatTag+purpose, size) // It fails only for a size above 8,160 bytes.
	return key
}

// readValue leaves value unchanged if the file does not exist.
func (d *directory) readValue(name string, value any) error {
	data, err := os.ReadFile(filepath.Join(d.path, name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	sealed := bytes.TrimPrefix(data, []byte(formatTag))
	plain, err := d.aead.Open(sealed[:0], nil, sealed, []byte(formatTag+name))
	if err != nil || gob.NewDecoder(bytes.NewReader(plain)).Decode(value) != nil {
		return fmt.Errorf("%s: %w", filepath.Join(d.path, name), errDamaged)
	}
	return nil
}

func (d *directory) writeValue(name string, value any) error {
	var plain bytes.Buffer
	if err := gob.NewEncoder(&plain).Encode(value); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(d.path, name), d.aead.Seal([]byte(formatTag), nil, plain.Bytes(), []byte(formatTag+name)), 0o600)
}

// blockID names the entries of one code that end within daysPerBlock days of UTC. The prefix hides the code.
type blockID struct {
	prefix string
	index  int64
}

func (d *directory) derivePrefix(code string) string {
	const prefixSize = 8
	return fmt.Sprintf("%x", d.deriveKey("code "+code, prefixSize))
}

func getBlockIndex(endMs int64) int64 { return divideDown(endMs, daysPerBlock*millisecondsPerDay) }

// mayHaveDays reports whether the block can have an entry of a day from first to last. Any UTC offset is below one day.
func (id blockID) mayHaveDays(first, last day) bool {
	return day(id.index+1)*daysPerBlock >= first && day(id.index)*daysPerBlock-1 <= last
}

func (id blockID) formatName() string {
	return id.prefix + "_" + strconv.FormatInt(id.index, 10) + blockSuffix
}

// listBlocks returns the blocks by prefix, oldest first. It deletes what killed writers left, so the caller must hold the lock.
func (d *directory) listBlocks() (map[string][]blockID, error) {
	names, err := durable.ListNames(d.path)
	blocks := map[string][]blockID{}
	for _, name := range names {
		prefix, indexText, _ := strings.Cut(strings.TrimSuffix(name, blockSuffix), "_")
		if index, parseErr := strconv.ParseInt(indexText, 10, 64); parseErr == nil && strings.HasSuffix(name, blockSuffix) {
			blocks[prefix] = append(blocks[prefix], blockID{prefix, index})
		} else if durable.IsTemporary(name) {
			err = errors.Join(err, os.Remove(filepath.Join(d.path, name)))
		}
	}
	for _, ids := range blocks {
		slices.SortFunc(ids, func(a, b blockID) int { return int(a.index - b.index) })
	}
	return blocks, err
}

// storedBlock has one element per entry in each list but Details. An end is relative to the previous one.
type storedBlock struct {
	EndSteps, Durations    []int64
	Values                 []float64
	Offsets, DetailIndexes []int
	Details                []*detail
}

func (d *directory) readBlock(id blockID) ([]entry, error) {
	var block storedBlock
	if err := d.readValue(id.formatName(), &block); err != nil {
		return nil, err
	}
	entries, endMs := make([]entry, len(block.Values)), int64(0)
	for i, value := range block.Values {
		endMs += block.EndSteps[i]
		entries[i] = entry{endMs - block.Durations[i], endMs, value, block.Offsets[i], block.Details[block.DetailIndexes[i]]}
	}
	return entries, nil
}

// writeBlock deletes the file of a block without entries. The deletion is durable after the next write.
func (d *directory) writeBlock(id blockID, entries []entry) error {
	if len(entries) == 0 {
		return os.RemoveAll(filepath.Join(d.path, id.formatName()))
	}
	count := len(entries)
	block := storedBlock{make([]int64, count), make([]int64, count), make([]float64, count), make([]int, count), make([]int, count), nil}
	indexes, previousEndMs := map[[2]string]int{}, int64(0)
	for i, e := range entries {
		key := [2]string{e.detail.Unit, e.detail.Text}
		index, found := indexes[key]
		if !found || e.detail.Waveform != nil || block.Details[index].Waveform != nil {
			index, block.Details = len(block.Details), append(block.Details, e.detail)
			indexes[key] = index
		}
		block.EndSteps[i], block.Durations[i], block.Values[i], block.Offsets[i], block.DetailIndexes[i] = e.endMs-previousEndMs, e.endMs-e.startMs, e.value, e.offsetSeconds, index
		previousEndMs = e.endMs
	}
	return d.writeValue(id.formatName(), block)
}

// deleteEntries rewrites a block only if it has an entry to delete.
func (d *directory) deleteEntries(id blockID, isDeleted func(entry) bool) error {
	entries, err := d.readBlock(id)
	if remaining := slices.DeleteFunc(entries, isDeleted); len(remaining) < len(entries) {
		return d.writeBlock(id, remaining)
	}
	return err
}
