// Package reader answers the reads of a ledger: audits, receipts, versions, proofs and the consent stream.
//
// Each read runs on one immutable snapshot. The package has no access to the state machine, so
// a failed read fails only its request. A read can fail with a *segment.MissingError.
package reader

import (
	"errors"
	"io"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/ledger/archive"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// Errors that callers test with errors.Is.
var (
	// ErrRowBytes ends a read that exceeds the limit of LimitRowBytes.
	ErrRowBytes         = errors.New("read exceeds its limit of row bytes")
	ErrInvalidPageToken = errors.New("page_token is not from an earlier page of this audit")
	ErrReplaced         = errors.New("ledger state was replaced by a snapshot")
)

// Source is a ledger's state.
type Source interface {
	// ReadSnapshot calls read with the current state, which is valid only during the call. patient may be nil.
	ReadSnapshot(patient *protocol.PatientID, read func(*Snapshot) error) error
	// CountGrants returns the number of mandates that were ever granted in each study, in the order of their IDs.
	CountGrants() []uint32
	// ConvertToFirstIndexOffsets replaces each mandate index with its first_index_offset, which never changes and which no row has.
	ConvertToFirstIndexOffsets(studyID uint32, indexes []uint32) error
}

// Summary is the in-memory part of a snapshot. It stays valid after the snapshot's end.
type Summary interface {
	GetClusterInfo(nowMs int64) *fedfencev1.ClusterInfo
	// GetStudy returns nil for an unknown ID.
	GetStudy(id uint32) *fedfencev1.Study
	ListStudiesChangedAfter(position uint64) []*fedfencev1.Study
}

// Snapshot is the ledger after one entry. It is not safe for concurrent use.
type Snapshot struct {
	*archive.Reader
	Summary
	Position uint64
	// ArchivedPosition is at or before the last archived record.
	ArchivedPosition uint64
	// RestorePosition is that of the last restore from a backup, or 0.
	RestorePosition uint64
	// Patient is zero unless the read named an enrolled patient.
	Patient PatientSummary
	Caches  *Caches

	remainingRowBytes int
}

// Get implements pebble.Reader, and counts the row toward the read's limit.
func (s *Snapshot) Get(k []byte) ([]byte, io.Closer, error) {
	if s.remainingRowBytes < 0 {
		return nil, nil, ErrRowBytes
	}
	value, closer, err := s.Reader.Get(k)
	s.remainingRowBytes -= len(value)
	return value, closer, err
}

// Caches hold immutable values for all snapshots of one database. The zero value is empty.
type Caches struct {
	recentEffects recentEffects
	mandateBlocks blockCache
	// Without these, an audit would decode up to 63 manifests per study, at a cost that grows with the study's size.
	summaries versionCache[versionSummary]
	manifests versionCache[*roaring.Bitmap]
}

// Reader is safe for concurrent use. The messages that it returns are shared, and must not be modified.
type Reader struct {
	source      Source
	maxRowBytes int
	// Limits may be changed before the first read.
	Limits Limits
}

// Limits size the steps of long reads.
type Limits struct {
	// AuditWindowSize bounds the grants and revocations that one page of an audit lists.
	AuditWindowSize int
	// MessageBytes is the estimated size at which a message of the consent stream is sent.
	MessageBytes int
	// MinSnapshotBacklog is the number of records below which no snapshot replaces them in the stream.
	MinSnapshotBacklog uint64
	// CachedEffectCount is the number of records that stay decoded besides those of the stream's last read.
	CachedEffectCount uint64
	// MandateBlockLength is the number of mandate indexes that one block of a snapshot spans.
	MandateBlockLength uint32
}

// New returns a Reader with the default limits.
func New(source Source) *Reader {
	return &Reader{source, math.MaxInt, Limits{AuditWindowSize: 1000, MessageBytes: 256 << 10, MinSnapshotBacklog: 10_000, CachedEffectCount: 16_384, MandateBlockLength: 8192}}
}

// LimitRowBytes returns a Reader whose reads each fail with ErrRowBytes once they have looked up more than maxBytes of rows.
func (r *Reader) LimitRowBytes(maxBytes int) *Reader { return &Reader{r.source, maxBytes, r.Limits} }

func readSnapshot[T any](r *Reader, patient *protocol.PatientID, read func(*Snapshot) (T, error)) (value T, err error) {
	err = r.source.ReadSnapshot(patient, func(s *Snapshot) (err error) {
		s.remainingRowBytes = r.maxRowBytes
		value, err = read(s)
		return err
	})
	return value, err
}
