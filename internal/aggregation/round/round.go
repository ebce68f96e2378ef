package round

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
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
	// answerChecker is set for a known query without privacy.
	answerChecker *query.AnswerChecker
	// task and roundedTask, which is for protocol.EncodingRoundedModels, are nil until a selection needs them.
	task, roundedTask atomic.Pointer[[]byte]
	// taskMutex is held while a task is encoded, which must not delay the consent stream.
	taskMutex sync.Mutex
	// statisticScales is nil until the first upload needs it. taskMutex guards it.
	statisticScales     []float64
	unfinishedTransfers *transferSet
	exclusions          exclusionQueue
	// unmirroredQuota is nil unless this process has granted itself a block that no other one knows.
	unmirroredQuota atomic.Pointer[fedfencev1.SavedQuota]
	// subtractionMutex serializes collections and exclusions, which release mu between subtractions. It is locked before mu.
	subtractionMutex sync.Mutex

	mu sync.Mutex
	// closed is set by the first collection. From then on, only requestedAdoptions extend the accepted set.
	closed   bool
	selected *roaring.Bitmap
	// selectedCount may grow up to selectedLimit.
	selectedCount, selectedLimit uint32
	cohortFull                   bool
	// returnCount is the number of times that the unused quota was returned.
	returnCount uint32
	// confirmedLimit is the part of selectedLimit that the coordinator of quotaEpoch does not take back.
	confirmedLimit uint32
	quotaEpoch     uint64
	// quotaCall is nil unless one is in progress. waitingCount check-ins need its quota.
	quotaCall    *quotaCall
	waitingCount uint32

	// tally counts only acknowledged uploads as accepted, and includes the adopted tallies.
	tally *roundcount.Journal
	// acknowledged are the mandates whose upload this process has acknowledged.
	acknowledged roaring.Bitmap
	// confirmed are those whose upload a mirror retains or needs no mirror, also if a stale view has prevented the acknowledgement.
	confirmed roaring.Bitmap
	// acceptedElsewhere are the mandates that other aggregators had accepted and not excluded, as known at the last collection.
	acceptedElsewhere *roaring.Bitmap
	// collected are the contributors at the last collection, which all covered the round in a view of collectedConfirmationTime.
	collected                 *roaring.Bitmap
	collectedConfirmationTime time.Time
	// supplied are the contributors of the last sum that a coordinator requested.
	supplied *roaring.Bitmap
	// requestedAdoptions are the mandates whose copies a coordinator has asked for.
	requestedAdoptions roaring.Bitmap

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
	entry         retention.Entry
	weight        uint32
	scaleExponent uint8
	indicator     int16
	checksum      uint32
	// statisticMagnitude is the magnitude of the update's StatisticChange, or the result of AnswerChecker.MeasureAnswer.
	statisticMagnitude float32
}

func newRound(study *fedfencev1.Study, aggregatorName string, log *retention.Log) *round {
	format := tensor.NewRoundFormat(study)
	return &round{
		info: study.GetLastRound(), config: study.GetConfig(), coverage: consent.ConvertRoundFromProto(study.GetLastRound()),
		parameterCount: int(study.GetParameterCount()), selected: roaring.New(), tally: roundcount.NewJournal(aggregatorName),
		format: format, answerChecker: query.NewAnswerChecker(study.GetLastRound().GetQuery(), format),
		updates: make(map[uint32]update), log: log, contributors: roaring.New(), excluded: roaring.New(), clipped: roaring.New(),
		unfinishedTransfers: new(transferSet), collected: roaring.New(), acceptedElsewhere: roaring.New(), supplied: roaring.New(),
	}
}

// newUpdate returns an update without an entry. It reads the whole payload, so the caller holds no lock.
func (r *round) newUpdate(header *fedfencev1.UpdateHeader, payloadParts [][]byte) update {
	weight, scaleExponent := header.GetWeight(), uint8(header.GetScaleExponent())
	return update{
		weight: weight, scaleExponent: scaleExponent, indicator: r.format.ReadIndicator(payloadParts),
		checksum: computeChecksum(weight, scaleExponent, payloadParts), statisticMagnitude: header.GetStatisticMagnitude(),
	}
}

// hasEndedIn reports whether the round is no longer the open one of study.
func (r *round) hasEndedIn(study *fedfencev1.Study) bool {
	last := study.GetLastRound()
	return last.GetNumber() != r.info.GetNumber() || last.GetState() != fedfencev1.RoundState_ROUND_STATE_OPEN
}

// addUpload is addUpdateLocked for a device's upload. It reports whether the same one was acknowledged before.
func (r *round) addUpload(header *fedfencev1.UpdateHeader, payload *retention.Buffer, timeMs int64) (isAcknowledged bool, refusal *protocol.Refusal) {
	added := r.newUpdate(header, payload.GetParts())
	r.mu.Lock()
	defer r.mu.Unlock()
	if earlier, ok := r.updates[header.GetMandateIndex()]; ok {
		if errors.Is(r.failure, ErrRoundEnded) {
			return false, refuseEndingRound()
		}
		isEqual, err := r.log.IsEntryEqual(earlier.entry, payload)
		if err != nil {
			return false, newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator cannot read the mandate's earlier update")
		}
		if !isEqual || earlier.weight != header.GetWeight() || uint32(earlier.scaleExponent) != header.GetScaleExponent() {
			return false, refuseConflictingUpdate(header.GetRound())
		}
		return r.acknowledged.Contains(header.GetMandateIndex()), nil
	}
	if r.closed {
		return false, r.refuseLateUploadLocked(header.GetMandateIndex(), timeMs)
	}
	if refusal = r.addUpdateLocked(header, payload, added); refusal == nil {
		r.countArrivalLocked(timeMs)
	}
	return false, refusal
}

// addUpdateLocked retains the first verified update of a mandate, and adds it to the sum.
func (r *round) addUpdateLocked(header *fedfencev1.UpdateHeader, payload *retention.Buffer, added update) *protocol.Refusal {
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
	added.entry = entry
	r.updates[header.GetMandateIndex()] = added
	r.contributors.Add(header.GetMandateIndex())
	if header.GetIsClipped() {
		r.clipped.Add(header.GetMandateIndex())
	}
	parts, isStable := r.log.FindStableParts(entry)
	if !isStable {
		parts = payload.GetParts()
	}
	r.pending = append(r.pending, tensor.WeightedUpdate{Parts: parts, ScaleExponent: added.scaleExponent, Weight: int64(added.weight)})
	if !isStable || len(r.pending) == tensor.MaxBatchLength || len(r.pending)*payload.GetSize() >= maxPendingBytes {
		r.addPendingUpdates()
	}
	r.totalWeight += uint64(added.weight)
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

func (r *round) hasOrAwaitsUpdates() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return !r.contributors.IsEmpty() || !r.closed && !roaring.AndNot(r.selected, r.excluded).IsEmpty()
}

// discardUpdates frees the updates of a round that has ended.
func (r *round) discardUpdates() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed, r.failure, r.pending = true, ErrRoundEnded, nil
	r.log.ReleaseBlocks()
}
