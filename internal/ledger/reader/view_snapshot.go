package reader

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
)

const (
	// cachedBlockCount blocks take about 50 MB.
	cachedBlockCount = 256
	// maxScanConcurrency cores read mandates faster than an aggregator adds them to its view.
	maxScanConcurrency = 4
)

// blockKey names the mandates of a study from startIndex, for Limits.MandateBlockLength indexes.
type blockKey struct{ studyID, startIndex uint32 }

func compareBlockKeys(a, b blockKey) int {
	return cmp.Or(cmp.Compare(a.studyID, b.studyID), cmp.Compare(a.startIndex, b.startIndex))
}

// mandateBlock is a serialized MandateBlock with the mandates that are active at position.
type mandateBlock struct {
	key      blockKey
	position uint64
	data     []byte
}

// blockCache lets concurrent snapshots share one scan of the mandates. A snapshot takes its blocks in any order,
// so it joins the scan wherever that is, and continues it cyclically. The mutex is held during a scan, which
// keeps the snapshots together, and bounds their reads to half of the cores.
type blockCache struct {
	mutex       sync.Mutex
	streamCount int
	// blocks are ordered oldest first, and are dropped with the last snapshot.
	blocks []mandateBlock
}

func (c *blockCache) addStreams(delta int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streamCount += delta; c.streamCount == 0 {
		c.blocks = nil
	}
}

// takeBlock returns a block as of at least minPosition, and its index in the sorted keys.
func (c *blockCache) takeBlock(r *Reader, keys []blockKey, minPosition uint64) (block mandateBlock, index int, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var isNeeded bool
	for _, block = range c.blocks {
		if index, isNeeded = slices.BinarySearchFunc(keys, block.key, compareBlockKeys); isNeeded && block.position >= minPosition {
			return block, index, nil
		}
	}
	index %= len(keys)
	blocks := make([]mandateBlock, min(len(keys)-index, max(runtime.GOMAXPROCS(0)/2, 1), maxScanConcurrency))
	var scans errgroup.Group
	for i := range blocks {
		scans.Go(func() (err error) {
			blocks[i], err = r.readBlock(keys[index+i])
			return err
		})
	}
	if err := scans.Wait(); err != nil {
		return mandateBlock{}, 0, err
	}
	c.blocks = append(c.blocks, blocks...)
	c.blocks = slices.Delete(c.blocks, 0, max(len(c.blocks)-cachedBlockCount, 0))
	return blocks[0], index, nil
}

func (r *Reader) readBlock(key blockKey) (mandateBlock, error) {
	var builder consent.MandateBlockBuilder
	var scopes scopeTable
	indexes := make([]uint32, 0, r.Limits.MandateBlockLength)
	start, end := schema.GetMandateKey(key.studyID, key.startIndex), schema.GetMandateKey(key.studyID, key.startIndex+r.Limits.MandateBlockLength)
	position, err := readSnapshot(r, nil, func(s *Snapshot) (uint64, error) {
		return s.Position, schema.ScanRows(s, start, end, func(k schema.Key, value []byte) error {
			row, err := schema.ParseMandateRow(k, value)
			if err != nil {
				return err
			}
			scopeIndex, err := scopes.findOrAddScope(row.Scope)
			builder.AppendMandate(row.Index, row.GrantPosition, row.ExpiryMs, scopeIndex, row.Fingerprints)
			indexes = append(indexes, row.Index)
			return err
		})
	})
	if err == nil {
		err = r.source.ConvertToFirstIndexOffsets(key.studyID, indexes)
	}
	if err != nil {
		return mandateBlock{}, err
	}
	builder.Block.StudyId, builder.Block.Scopes, builder.Block.FirstIndexOffsets = key.studyID, scopes.values, indexes
	return mandateBlock{key, position, schema.AppendMessage(nil, &builder.Block)}, nil
}

// sendSnapshot sends the studies of h and the active mandates. Each block is from its own
// position, so the view is exact only with the changes after the returned one, the lowest of them.
func (c *changeStream) sendSnapshot(ctx context.Context, h *Snapshot) (position uint64, err error) {
	r, cache := c.reader, &h.Caches.mandateBlocks
	c.message.SnapshotStart, c.message.GrantCounts = true, r.source.CountGrants()
	var keys []blockKey
	for i, count := range c.message.GrantCounts {
		for index := uint32(0); index < count; index += r.Limits.MandateBlockLength {
			keys = append(keys, blockKey{uint32(i + 1), index})
		}
	}
	if err := c.addStudies(ctx, 0, h); err != nil {
		return 0, err
	}
	cache.addStreams(1)
	defer cache.addStreams(-1)
	minPosition := max(h.ArchivedPosition, h.Position-min(h.Position, r.Limits.MinSnapshotBacklog))
	for position = h.Position; len(keys) > 0; {
		if err := c.sendIfFull(ctx); err != nil {
			return 0, err
		}
		block, index, err := cache.takeBlock(r, keys, minPosition)
		if err != nil {
			return 0, err
		}
		keys, position = slices.Delete(keys, index, index+1), min(position, block.position)
		c.message.MandateBlocks, c.sizeBytes = append(c.message.MandateBlocks, block.data), c.sizeBytes+len(block.data)
	}
	return position, c.sendMessage()
}

// ExpandMandateBlocks returns a send function for an aggregator of 1716145b, which reads only granted.
func ExpandMandateBlocks(send func(*fedfencev1.FollowResponse) error) func(*fedfencev1.FollowResponse) error {
	return func(message *fedfencev1.FollowResponse) error {
		blocks := message.MandateBlocks
		message.MandateBlocks = nil
		if err := send(message); err != nil {
			return err
		}
		for _, data := range blocks {
			block, err := consent.ParseMandateBlock(data)
			if err != nil {
				return err
			}
			expanded := &fedfencev1.FollowResponse{Scopes: block.Scopes}
			for mandate := range consent.IterateMandateBlock(block) {
				expanded.Granted = append(expanded.Granted, proto.CloneOf(mandate))
			}
			if err := send(expanded); err != nil {
				return err
			}
		}
		return nil
	}
}
