package round

import (
	"crypto/hmac"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/vuong-health-commons/fedfence/internal/aggregation/schedule"
	"github.com/vuong-health-commons/fedfence/internal/aggregation/view"
	"github.com/vuong-health-commons/fedfence/protocol"
)

const (
	// adoptionTimeMs after a rotation, every aggregator has adopted it or has a stale view.
	adoptionTimeMs = int64(view.FreshnessBound / time.Millisecond)
	// maxRoundDurationMs is the range of RoundConfig.duration_ms.
	maxRoundDurationMs = math.MaxUint32
)

// RetiredKey is an earlier Config.MACKey, which still verifies the tickets of the rounds in which an aggregator may have
// used it. A forged ticket skips only the selection: its upload needs a covering mandate and the device's signature.
type RetiredKey struct {
	Key [32]byte `json:"key"`
	// EndTimeMs is the ledger time until which this aggregator issues tickets with the key.
	EndTimeMs int64 `json:"end_time_ms"`
}

// RotateKeys replaces Config.MACKey and Config.ScheduleKey at ledger time timeMs, and returns the argument for the next process's
// SetRetiredKeys. Devices that are training can still upload. Earlier tokens end at once, so each
// device signs its next check-in. Its appointment holds. Calls must not overlap.
func (a *Aggregator) RotateKeys(macKey, scheduleKey [32]byte, timeMs int64) []RetiredKey {
	previous := a.macs.keys.Load()
	// Other aggregators may lack the new key, unless this one is late.
	if _, isFresh := a.config.View.GetTime(a.config.Environment.ReadClock()); isFresh {
		timeMs += adoptionTimeMs
	}
	retired := slices.DeleteFunc(slices.Clone(previous.retired), func(key RetiredKey) bool { return timeMs-key.EndTimeMs > maxRoundDurationMs })
	retired = append(retired, RetiredKey{previous.currentKey, timeMs})
	a.macs.setKeys(macKey, retired)
	a.scheduleKey.Store(new(schedule.NewKey(scheduleKey)))
	return retired
}

// SetRetiredKeys must precede RotateKeys.
func (a *Aggregator) SetRetiredKeys(retired []RetiredKey) {
	a.macs.setKeys(a.macs.keys.Load().currentKey, retired)
}

// SetMissedRotation records that this aggregator may never have had a key that was replaced at or before ledger time timeMs.
// The others adopt its successor within adoptionTimeMs, and issue tickets with it for as long again. In a round that
// opens before then, this aggregator leaves the tickets that it cannot verify to them.
func (a *Aggregator) SetMissedRotation(timeMs int64) {
	a.macs.missedKeyEndTimeMs.Store(timeMs + 2*adoptionTimeMs)
}

func (a *authenticator) setKeys(current [32]byte, retired []RetiredKey) {
	keys := &macKeys{current: newMACPool(current), currentKey: current, retired: retired}
	for _, key := range retired {
		keys.retiredPools = append(keys.retiredPools, newMACPool(key.Key))
	}
	a.keys.Store(keys)
}

// computeTicket returns the proof that a device was selected for a round under a mandate, at ledger time timeMs.
func (a *authenticator) computeTicket(device protocol.ID, study uint32, round uint64, mandate uint32, timeMs int64) protocol.MAC {
	keys := a.keys.Load()
	states := keys.current
	if i := slices.IndexFunc(keys.retired, func(key RetiredKey) bool { return timeMs < key.EndTimeMs }); i >= 0 {
		states = keys.retiredPools[i]
	}
	return computePooledTicket(states, device, study, round, mandate)
}

func computePooledTicket(states *sync.Pool, device protocol.ID, study uint32, round uint64, mandate uint32) protocol.MAC {
	return computePooledMAC(states, ticketFormat, device, uint64(study), round, uint64(mandate))
}

func (a *Aggregator) hasValidTicket(upload *protocol.Upload, device protocol.ID) bool {
	isValid := func(states *sync.Pool) bool {
		ticket := computePooledTicket(states, device, upload.Study, upload.Round, upload.Mandate)
		return hmac.Equal(ticket[:], upload.Ticket[:])
	}
	keys := a.macs.keys.Load()
	if isValid(keys.current) {
		return true
	}
	round := a.config.View.GetStudy(upload.Study).GetLastRound()
	for i, key := range keys.retired {
		if (upload.Round < round.GetNumber() || round.GetOpenTimeMs() < key.EndTimeMs+adoptionTimeMs) && isValid(keys.retiredPools[i]) {
			return true
		}
	}
	return false
}

// checkTicket makes a refusal final only after a new quorum read, which brings every secret that the issuer can have had.
func (a *Aggregator) checkTicket(upload *protocol.Upload, device protocol.ID) *protocol.Refusal {
	if a.hasValidTicket(upload, device) {
		return nil
	}
	if !a.replicator.AwaitQuorumRead(a.config.Environment.ReadClock(), func(view.Presence) bool { return true }) {
		return newTemporaryRefusal(protocol.CodeStaleView, "this aggregator cannot confirm that it has the latest ticket key")
	}
	if a.hasValidTicket(upload, device) {
		return nil
	}
	round := a.config.View.GetStudy(upload.Study).GetLastRound()
	if round.GetNumber() == upload.Round && round.GetOpenTimeMs() < a.macs.missedKeyEndTimeMs.Load() {
		return newTemporaryRefusal(protocol.CodeUnavailable, "this aggregator may lack the ticket's key, because the secret was rotated recently")
	}
	return newRefusal(protocol.CodeBadTicket, "the ticket was not issued to this key and mandate for round %d of study %d", upload.Round, upload.Study)
}
