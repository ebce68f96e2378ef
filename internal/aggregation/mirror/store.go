package mirror

import (
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/retention"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/consent/roundcount"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// store is the state of the mirror role.
type store struct {
	storeMutex sync.Mutex
	rounds     map[RoundKey]*mirroredRound
}

// mirroredRound holds what other processes have sent for one round.
type mirroredRound struct {
	key RoundKey
	// mutex guards the fields below and all holdings. It is locked before any lock of the Share.
	mutex    sync.Mutex
	holdings []*holding
	// collectedNames are the aggregators from which the coordinator last collected, or nil.
	collectedNames []string
	// discardTime is zero until the round's end.
	discardTime time.Time
}

// holding is what one origin has sent for one round.
type holding struct {
	origin process
	tally  roundcount.Journal
	log    *retention.Log
	copies map[uint32]storedCopy
	// mandates has the keys of copies, and uncovered the mandates whose copies were erased.
	mandates, uncovered *roaring.Bitmap
}

type storedCopy struct {
	header *fedfencev1.UpdateHeader
	entry  retention.Entry
}

func (r *Replicator) getOrAddRound(key RoundKey) *mirroredRound {
	r.storeMutex.Lock()
	defer r.storeMutex.Unlock()
	if r.rounds[key] == nil {
		if r.rounds[key] = (&mirroredRound{key: key}); r.hasEnded(key) {
			r.rounds[key].discardTime = r.config.Environment.ReadClock()
		}
	}
	return r.rounds[key]
}

// listRounds returns the rounds in the order of their keys.
func (r *Replicator) listRounds() (rounds []*mirroredRound) {
	r.storeMutex.Lock()
	defer r.storeMutex.Unlock()
	for _, round := range r.rounds {
		rounds = append(rounds, round)
	}
	slices.SortFunc(rounds, func(a, b *mirroredRound) int { return compareRoundKeys(a.key, b.key) })
	return rounds
}

func (m *mirroredRound) getOrAddHoldingLocked(origin process, store *retention.Store) *holding {
	if index := slices.IndexFunc(m.holdings, func(h *holding) bool { return h.origin == origin }); index >= 0 {
		return m.holdings[index]
	}
	h := &holding{origin: origin, log: store.NewLog(), copies: make(map[uint32]storedCopy), mandates: roaring.New(), uncovered: roaring.New()}
	m.holdings = append(m.holdings, h)
	return h
}

func (m *mirroredRound) listHoldings() []*holding {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.holdings)
}

// hasHolding reports whether any round has a holding whose origin matches.
func (r *Replicator) hasHolding(matchesOrigin func(process) bool) bool {
	return slices.ContainsFunc(r.listRounds(), func(round *mirroredRound) bool {
		return slices.ContainsFunc(round.listHoldings(), func(h *holding) bool { return matchesOrigin(h.origin) })
	})
}

// HoldsCopy reports whether this process retains a copy of the mandate's update in a round.
func (r *Replicator) HoldsCopy(key RoundKey, mandate uint32) bool {
	round := r.getOrAddRound(key)
	round.mutex.Lock()
	defer round.mutex.Unlock()
	return slices.ContainsFunc(round.holdings, func(h *holding) bool { return h.mandates.Contains(mandate) })
}

// ReceiveBatch retains a batch of the named aggregator, whose payloads it reads from payloads.
// It does not need the view to have reached their rounds.
func (r *Replicator) ReceiveBatch(senderName string, message *fedfencev1.MirrorBatch, payloads io.Reader) (*fedfencev1.MirrorReply, error) {
	origin, reply := process{senderName, message.GetProcessId()}, &fedfencev1.MirrorReply{ProcessId: r.config.ProcessID}
	for index, header := range message.GetCopies() {
		isLate, err := r.receiveCopy(origin, header, payloads)
		if err != nil {
			return nil, fmt.Errorf("copy %d of %d: %w", index, len(message.GetCopies()), err)
		}
		if isLate {
			reply.LateIndexes = append(reply.LateIndexes, uint32(index))
		}
	}
	for _, tally := range message.GetTallies() {
		round := r.getOrAddRound(GetRoundKey(tally))
		round.mutex.Lock()
		round.getOrAddHoldingLocked(origin, r.config.Retention).tally.AddEntries(tally.GetEntries())
		round.mutex.Unlock()
	}
	for _, quota := range message.GetQuotas() {
		if !r.config.Share.RecordQuota(quota) {
			reply.SupersededStudyIds = append(reply.SupersededStudyIds, quota.GetStudyId())
		}
	}
	reply.AwaitsAdoption = len(message.GetCopies())+len(message.GetTallies()) > 0 || r.hasHolding(func(other process) bool { return other == origin })
	return reply, nil
}

var smallPayloads = sync.Pool{New: func() any { return new([retention.BlockSize]byte) }}

func (r *Replicator) receiveCopy(origin process, header *fedfencev1.UpdateHeader, payloads io.Reader) (isLate bool, err error) {
	size := int(header.GetPayloadSize())
	if size > tensor.MaxModelSize {
		return false, fmt.Errorf("payload_size is %d, above the limit of %d", size, tensor.MaxModelSize)
	}
	// Small payloads share the log's blocks. A large one is read into blocks that the log then takes.
	if size <= retention.BlockSize {
		buffer := smallPayloads.Get().(*[retention.BlockSize]byte)
		defer smallPayloads.Put(buffer)
		if _, err := io.ReadFull(payloads, buffer[:size]); err != nil {
			return false, err
		}
		return r.retainCopy(origin, header, retention.WrapBytes(buffer[:size]))
	}
	payload := r.config.Retention.NewBuffer()
	defer payload.ReleaseBlocks()
	for payload.GetSize() < size {
		if _, err := io.ReadFull(payloads, payload.AppendPart(min(size-payload.GetSize(), retention.BlockSize))); err != nil {
			return false, err
		}
	}
	return r.retainCopy(origin, header, payload)
}

func (r *Replicator) retainCopy(origin process, header *fedfencev1.UpdateHeader, payload *retention.Buffer) (isLate bool, err error) {
	round, mandate := r.getOrAddRound(GetRoundKey(header)), header.GetMandateIndex()
	round.mutex.Lock()
	defer round.mutex.Unlock()
	// A coordinator that drops the origin after this point asks this aggregator again.
	isCollected := slices.Contains(round.collectedNames, origin.name)
	if !round.discardTime.IsZero() {
		return !isCollected, nil
	}
	if h := round.getOrAddHoldingLocked(origin, r.config.Retention); h.mandates.CheckedAdd(mandate) {
		entry, err := h.log.RetainBuffer(payload)
		if err != nil {
			h.mandates.Remove(mandate)
			return false, err
		}
		h.copies[mandate] = storedCopy{header, entry}
	}
	return round.collectedNames != nil && !isCollected, nil
}

// ListHoldings returns the mandates of a round's copies, and the tallies of other processes. The caller must read its own share
// afterwards, because adoption moves both there. Unless collectedNames is nil, later copies of other aggregators are reported as late.
// It skips the origins with skippedProcessIDs.
func (r *Replicator) ListHoldings(key RoundKey, collectedNames []string, skippedProcessIDs ...uint64) (mandates *roaring.Bitmap, tallies []*fedfencev1.ShareTally) {
	round, mandates := r.getOrAddRound(key), roaring.New()
	round.mutex.Lock()
	defer round.mutex.Unlock()
	if collectedNames != nil {
		round.collectedNames = collectedNames
	}
	for _, h := range round.holdings {
		if !slices.Contains(skippedProcessIDs, h.origin.id) {
			mandates.Or(h.mandates)
			tallies = append(tallies, h.listTallies(key)...)
		}
	}
	return mandates, tallies
}

func (h *holding) listTallies(key RoundKey) (tallies []*fedfencev1.ShareTally) {
	tallies = append(tallies, h.tally.ConvertToProto(key.StudyID, key.Number))
	if !h.uncovered.IsEmpty() {
		uncovered := consent.MarshalBitmap(h.uncovered)
		tallies = append(tallies, &fedfencev1.ShareTally{StudyId: key.StudyID, Round: key.Number, Accepted: uncovered, Excluded: uncovered})
	}
	return tallies
}

// discardRound frees the copies of a round that has ended. It keeps collectedNames for a while, for the copies in transit.
func (r *Replicator) discardRound(round *mirroredRound) {
	const maxTransitTime = 5 * time.Second
	now := r.config.Environment.ReadClock()
	round.mutex.Lock()
	defer round.mutex.Unlock()
	for _, h := range round.holdings {
		h.releaseCopies()
	}
	if round.holdings = nil; round.discardTime.IsZero() {
		round.discardTime = now
	} else if now.Sub(round.discardTime) > maxTransitTime {
		r.storeMutex.Lock()
		defer r.storeMutex.Unlock()
		delete(r.rounds, round.key)
	}
}

func (h *holding) releaseCopies() {
	h.mandates.Clear()
	clear(h.copies)
	h.log.ReleaseBlocks()
}

func (h *holding) eraseCopy(mandate uint32) {
	h.log.EraseEntry(h.copies[mandate].entry)
	h.mandates.Remove(mandate)
	delete(h.copies, mandate)
}

// Close discards all copies. No other call may be in progress.
func (r *Replicator) Close() {
	for _, round := range r.listRounds() {
		r.discardRound(round)
	}
}
