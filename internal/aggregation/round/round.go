package round

import (
	"sync"
	"sync/atomic"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// maxPendingBytes of payloads take a few milliseconds to add.
const maxPendingBytes = 32 << 20

// round is one aggregator's share of an open round.
type round struct {
	info           *fedfencev1.Round
	config         *fedfencev1.RoundConfig
	coverage       consent.Round
	parameterCount int
	format         tensor.UpdateFormat
	// hasUnlimitedRecordCounts is set for a query in which nothing bounds the records that a device reports.
	hasUnlimitedRecordCounts bool
	// task and roundedTask, which is for protocol.EncodingRoundedModels, are nil until a selection needs them.
	task, roundedTask atomic.Pointer[[]byte]
	// taskMutex is held while a task is encoded, which must not delay the consent stream.
	taskMutex sync.Mutex
	// statisticScales is nil until the first upload needs it. taskMutex guards it.
	statisticScales     []float64
	unfinishedTransfers *transferSet
	exclusions          exclusionQueue
	// subtractionMutex serializes collections and exclusions, which release mu between subtractions. It is locked before mu.
	subtractionMutex sync.Mutex

	mu sync.Mutex
	// closed is set by the first collection. The accepted set is final from then on.
	closed   bool
	selected *roaring.Bitmap
	// selectedCount may grow up to selectedLimit.
	selectedCount, selectedLimit uint32
	cohortFull                   bool
	// returnCount is the number of times that the unused quota was returned.
	returnCount uint32

	// refused has, by code, the selected mandates of which an upload was refused.
	refused map[protocol.RefusalCode]*roaring.Bitmap

	// arrivalCounts has the number of updates that were accepted in each tenth of the round.
	arrivalCounts [10]uint32

	// updates has an entry for every accepted mandate.
	updates      map[uint32]update
	log          *retention.Log
	contributors *roaring.Bitmap
	excluded     *roaring.Bitmap
	clipped      *roaring.Bitmap
	sum          tensor.Sum
	// pending are updates in the log that count as part of sum, and are added before it is read.
	pending     []tensor.WeightedUpdate
	totalWeight uint64
	// unsubtracted are excluded mandates whose updates are subtracted before sum is read.
	unsubtracted     []uint32
	subtractionCount uint64
	// failure is the cause of a subtraction that could not be done, or of the round's end.
	failure error
}

type update struct {
	entry          retention.Entry
	weight         uint32
	scaleExponent  uint8
	indicatorShift int16
	// statisticMagnitude is the magnitude of the update's StatisticChange, or the unlimited record count of an answer.
	statisticMagnitude float32
	// digest tells a repeated upload from a different one.
	digest protocol.ID
}

func newRound(study *fedfencev1.Study, log *retention.Log) *round {
	format := tensor.NewRoundFormat(study)
	return &round{
		info: study.GetLastRound(), config: study.GetConfig(), coverage: consent.ConvertRoundFromProto(study.GetLastRound()),
		parameterCount: int(study.GetParameterCount()), selected: roaring.New(), refused: make(map[protocol.RefusalCode]*roaring.Bitmap),
		format: format, hasUnlimitedRecordCounts: format.Charge == 0 && query.HasUnlimitedRecordCount(study.GetLastRound().GetQuery()),
		updates: make(map[uint32]update), log: log, contributors: roaring.New(), excluded: roaring.New(), clipped: roaring.New(),
		unfinishedTransfers: new(transferSet),
	}
}

// addUpdate retains a verified update and adds it to the sum.
func (r *round) addUpdate(
	upload *protocol.Upload, payload *retention.Buffer, digest protocol.ID, isClipped bool, statisticMagnitude float32, timeMs int64,
) *protocol.Refusal {
	indicatorShift := r.format.ComputeIndicatorShift(payload.GetParts())
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return r.refuseRoundClosed(timeMs)
	}
	if earlier, ok := r.updates[upload.Mandate]; ok {
		if earlier.digest != digest {
			return newRefusal(protocol.CodeConflictingUpdate, "a different update was already accepted for this mandate in round %d", upload.Round)
		}
		return nil
	}
	if r.failure != nil {
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator has lost its share of the round")
	}
	entry, err := r.log.RetainBuffer(payload)
	if err != nil {
		return newTemporaryRefusal(protocol.CodeOverloaded, "this aggregator has no space to retain the update")
	}
	if r.sum == nil {
		r.sum = r.format.NewSum()
	}
	r.updates[upload.Mandate] = update{entry, upload.Weight, upload.ScaleExponent, indicatorShift, statisticMagnitude, digest}
	r.contributors.Add(upload.Mandate)
	r.countArrivalLocked(timeMs)
	if isClipped {
		r.clipped.Add(upload.Mandate)
	}
	r.pending = append(r.pending, tensor.WeightedUpdate{Parts: payload.GetParts(), ScaleExponent: upload.ScaleExponent, Weight: int64(upload.Weight)})
	if !entry.IsUncopied() || len(r.pending) == tensor.MaxBatchLength || len(r.pending)*payload.GetSize() >= maxPendingBytes {
		r.addPendingUpdates()
	}
	r.totalWeight += uint64(upload.Weight)
	return nil
}

func (r *round) addPendingUpdates() {
	r.format.AddBatch(r.sum, r.pending)
	clear(r.pending)
	r.pending = r.pending[:0]
}

func (r *round) isClosed() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.closed
}

func (r *round) hasContributors() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.contributors.IsEmpty()
}

// discardUpdates frees the updates of a round that has ended.
func (r *round) discardUpdates() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed, r.failure, r.pending = true, ErrRoundEnded, nil
	r.log.ReleaseBlocks()
}
