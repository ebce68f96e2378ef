package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// A batch is the records that are in memory at once.
	maxBatchRecordCount = 16384
	maxBatchBytes       = 32 << 20
	// chunkLength is the number of records that one goroutine parses, or of signatures that it verifies.
	chunkLength = 128
)

var errNotExport = errors.New("file is not a ledger export: 'fedfence ledger export' writes one")

// ReplayOptions add to what ReplayExport does.
type ReplayOptions struct {
	// Earlier documents must have checkpoints that the export extends. The last
	// versions in a revocation's receipt must match the manifests.
	Earlier []*Document
	// Statement, unless nil, receives every contribution.
	Statement *Statement
	// SaveState, unless nil, receives the state of a successful replay. One of a longer export can take it as SavedState.
	SaveState  func([]byte) error
	SavedState []byte
	// OnProgress, unless nil, receives the number of records verified since its last call.
	OnProgress func(recordCount int)
}

// Summary counts what a replay verified.
type Summary struct {
	SignatureCount    uint64 `json:"signature_count"`
	VersionCount      uint64 `json:"version_count"`
	ContributionCount uint64 `json:"contribution_count"`
	RestoreCount      uint64 `json:"restore_count"`
	// IsBenchmarkCluster means that the servers were allowed to save their noise.
	IsBenchmarkCluster bool `json:"benchmark_cluster"`
}

// ReplayExport reads the records of an export, and verifies every signature,
// every change of consent or terms, every version's parent, charge and manifest, and the
// checkpoint. An error about one record is a PositionError for the first such record.
func (v *Verifier) ReplayExport(ctx context.Context, export *Document, options ReplayOptions) (Summary, error) {
	if !export.IsExport() {
		return Summary{}, errNotExport
	}
	for _, earlier := range options.Earlier {
		if earlier.Checkpoint.Size > export.Checkpoint.Size {
			return Summary{}, CheckConsistency(earlier.Checkpoint, export.Checkpoint, nil)
		}
	}
	r := &replay{state: newState(v.firstCluster, options.Statement), clusters: v.clusters, earlier: options.Earlier}
	if err := r.resumeReplay(ctx, export.records, export.Checkpoint.Size, options); err != nil {
		return Summary{}, err
	}
	for r.tree.size < export.Checkpoint.Size {
		batch := readBatch(export.records, export.Checkpoint.Size-r.tree.size)
		if err := errors.Join(r.replayBatch(batch), ctx.Err()); err != nil {
			return Summary{}, err
		}
		if options.OnProgress != nil {
			options.OnProgress(len(batch))
		}
	}
	if _, err := export.records.Peek(1); !errors.Is(err, io.EOF) {
		return Summary{}, errors.Join(&PositionError{r.tree.size + 1, errors.New("export continues past its checkpoint")}, err)
	}
	if r.state.Cluster != export.key.cluster {
		return Summary{}, fmt.Errorf("export ends in cluster %v, expected %v: a restore record is missing", r.state.Cluster, export.key.cluster)
	}
	r.state.completeStatement(r.tree.size)
	if err := compareRoots(r.tree.getCheckpoint(), export.Checkpoint); err != nil || options.SaveState == nil {
		return r.state.Summary, err
	}
	data, err := savedState{export.Checkpoint, r.state}.encodeState()
	if err != nil {
		return Summary{}, err
	}
	return r.state.Summary, options.SaveState(data)
}

// pendingRecord is one record of a batch.
type pendingRecord struct {
	// frame is the record followed by its leaf hash.
	frame []byte
	hash  tlog.Hash
	entry Entry
	// err is the first check that the record failed.
	err error
}

// readBatch reads up to maxCount records. A read error is that of the last.
func readBatch(reader io.Reader, maxCount uint64) []pendingRecord {
	batch := make([]pendingRecord, 0, min(maxCount, maxBatchRecordCount))
	for sizeBytes := 0; len(batch) < cap(batch) && sizeBytes < maxBatchBytes; {
		frame, err := readFrame(reader, tlog.HashSize)
		if batch = append(batch, pendingRecord{frame: frame, err: err}); err != nil {
			break
		}
		sizeBytes += len(frame)
	}
	return batch
}

func (p *pendingRecord) parseFrame(position uint64) {
	if p.err != nil {
		return
	}
	var leaf []byte
	if leaf, p.hash, p.err = checkLeafHash(p.frame); p.err == nil {
		p.entry, p.err = parseEntry(position, leaf)
	}
}

type replay struct {
	state    *state
	tree     treeHasher
	earlier  []*Document
	clusters []protocol.ClusterID
}

// checkRestore requires a restore to lead to a new, listed cluster. In an earlier one, revoked grants would be valid again.
func (r *replay) checkRestore(restore *fedfencev1.Restore) error {
	if restore == nil {
		return nil
	}
	switch cluster := protocol.ClusterID(restore.GetClusterId()); {
	case slices.Contains(r.state.PreviousClusters, cluster):
		return fmt.Errorf("restore returns to cluster %v, which an earlier restore replaced", cluster)
	case !slices.Contains(r.clusters, cluster):
		return fmt.Errorf("restore leads to cluster %v, which the cluster file does not list", cluster)
	}
	return nil
}

// replayBatch parses records in parallel, applies them in order, and verifies their signatures in parallel.
func (r *replay) replayBatch(batch []pendingRecord) error {
	firstPosition := r.tree.size + 1
	forEachChunk(len(batch), func(start, end int) {
		for i := start; i < end; i++ {
			batch[i].parseFrame(firstPosition + uint64(i))
		}
	})
	var messages []protocol.SignedMessage
	var signedRecords []*pendingRecord
	var historyErr error
	for i := 0; i < len(batch) && batch[i].err == nil && historyErr == nil; i++ {
		record := &batch[i]
		if record.err = cmp.Or(r.state.applyEntry(record.entry), r.checkRestore(record.entry.Record.GetCommand().GetRestore())); record.err != nil {
			break
		}
		if signed := record.entry.getSignedPayload(); signed != nil {
			key := r.state.getSigningKey(record.entry)
			messages = append(messages, protocol.SignedMessage{Key: key, Message: signed.GetPayload(), Signature: signed.GetSignature()})
			signedRecords = append(signedRecords, record)
		}
		r.tree.appendHash(record.hash)
		historyErr = r.checkEarlierDocuments(record.entry.Record)
	}
	forEachChunk(len(messages), func(start, end int) {
		for i, isValid := range protocol.VerifyBatch(messages[start:end]) {
			if !isValid {
				signedRecords[start+i].err = errors.New("signature is not from the patient's enrolled key")
			}
		}
	})
	r.state.Summary.SignatureCount += uint64(len(messages))
	if i := slices.IndexFunc(batch, func(record pendingRecord) bool { return record.err != nil }); i >= 0 {
		return &PositionError{Position: firstPosition + uint64(i), Err: batch[i].err}
	}
	return historyErr
}

// checkEarlierDocuments compares the state after a record with what the ledger signed about it before.
func (r *replay) checkEarlierDocuments(record *fedfencev1.Record) error {
	for _, earlier := range r.earlier {
		if earlier.Checkpoint.Size == r.tree.size && earlier.Checkpoint != r.tree.getCheckpoint() {
			return newForkError(earlier.Checkpoint)
		}
		if receipt := earlier.Receipt; receipt != nil && receipt.Record.GetPosition() == r.tree.size {
			if err := cmp.Or(receipt.checkSummary(record), r.state.checkLastVersions(receipt)); err != nil {
				return &PositionError{Position: r.tree.size, Err: err}
			}
		}
	}
	return nil
}

// forEachChunk divides the indexes below count among all cores.
func forEachChunk(count int, process func(start, end int)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for start := 0; start < count; start += chunkLength {
		group.Go(func() error {
			process(start, min(start+chunkLength, count))
			return nil
		})
	}
	_ = group.Wait() // No goroutine returns an error.
}
