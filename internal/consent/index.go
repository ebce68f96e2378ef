package consent

import (
	"iter"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/vuong-health-commons/fedfence/protocol"
)

// Index holds the active mandates of one study by mandate index. Active means
// neither revoked nor superseded; an active mandate may have expired.
// The zero Index is empty. Concurrent reads are safe; writes need exclusive access.
type Index struct {
	entries  entryTable
	scopes   []sharedScope
	scopeIDs map[string]uint32
	// freeScopeIDs are the elements of scopes that no active mandate uses.
	freeScopeIDs []uint32
}

// sharedScope is freed with its last active mandate, because a patient can put a new scope in every grant.
type sharedScope struct {
	protocol.Scope
	mandateCount uint32
}

// GrantMandate activates the mandate with the given index. GrantPosition must be positive.
func (x *Index) GrantMandate(index uint32, mandate Mandate) {
	x.EndMandate(index)
	x.entries.insertEntry(index, entry{mandate.GrantPosition, mandate.ExpiryMs, x.internScope(mandate.Scope)})
}

// GrantWithScopeOf is GrantMandate for the scope of the active mandate otherIndex, which saves its lookup.
func (x *Index) GrantWithScopeOf(otherIndex, index uint32, grantPosition uint64, expiryMs int64) {
	scopeID := x.entries.getEntry(otherIndex).scopeID
	x.scopes[scopeID].mandateCount++
	x.EndMandate(index)
	x.entries.insertEntry(index, entry{grantPosition, expiryMs, scopeID})
}

func (x *Index) internScope(scope protocol.Scope) uint32 {
	key := scope.Append(make([]byte, 0, 256))
	id, ok := x.scopeIDs[string(key)]
	if !ok {
		if x.scopeIDs == nil {
			x.scopeIDs = make(map[string]uint32)
		}
		if last := len(x.freeScopeIDs) - 1; last >= 0 {
			id, x.freeScopeIDs = x.freeScopeIDs[last], x.freeScopeIDs[:last]
		} else {
			id, x.scopes = uint32(len(x.scopes)), append(x.scopes, sharedScope{})
		}
		x.scopes[id].Scope, x.scopeIDs[string(key)] = scope, id
	}
	x.scopes[id].mandateCount++
	return id
}

// EndMandate records that the mandate was revoked or superseded. An unknown index is ignored.
func (x *Index) EndMandate(index uint32) {
	e := x.entries.getEntry(index)
	if e.grantPosition == 0 {
		return
	}
	x.entries.deleteEntry(index)
	shared := &x.scopes[e.scopeID]
	if shared.mandateCount--; shared.mandateCount == 0 {
		delete(x.scopeIDs, string(shared.Append(nil)))
		*shared, x.freeScopeIDs = sharedScope{}, append(x.freeScopeIDs, e.scopeID)
	}
}

// ContainsMandate reports whether the mandate is active.
func (x *Index) ContainsMandate(index uint32) bool {
	return x.entries.getEntry(index).grantPosition != 0
}

// GetMandate returns the zero Mandate, which has expired, unless the mandate is active.
func (x *Index) GetMandate(index uint32) Mandate {
	e := x.entries.getEntry(index)
	if e.grantPosition == 0 {
		return Mandate{}
	}
	return Mandate{x.scopes[e.scopeID].Scope, e.grantPosition, e.expiryMs}
}

// IterateActiveMandates iterates over the active mandates in index order.
func (x *Index) IterateActiveMandates() iter.Seq2[uint32, Mandate] {
	return func(yield func(uint32, Mandate) bool) {
		for index, e := range x.entries.iterateEntries() {
			if !yield(index, Mandate{x.scopes[e.scopeID].Scope, e.grantPosition, e.expiryMs}) {
				return
			}
		}
	}
}

// CoversRound reports whether the mandate covers round both at the round's open
// position and in the index's current state at ledger time timeMs.
func (x *Index) CoversRound(index uint32, round Round, timeMs int64) bool {
	return x.entryCoversRound(x.entries.getEntry(index), &round, timeMs)
}

func (x *Index) entryCoversRound(e entry, round *Round, timeMs int64) bool {
	return round.admitsGrant(e.grantPosition, e.expiryMs, timeMs) && PermitsTerms(x.scopes[e.scopeID].Scope, round.Scope)
}

// getCoveringBlock returns the block if its bounds prove that all of its entries cover round, and otherwise nil.
// The proof holds because admitsGrant accepts an interval of each argument.
func (x *Index) getCoveringBlock(number int, round *Round, timeMs int64) *entryBlock {
	if number >= len(x.entries.blocks) {
		return nil
	}
	b := &x.entries.blocks[number]
	if b.lowest.scopeID != b.highest.scopeID || !x.entryCoversRound(b.lowest, round, timeMs) || !x.entryCoversRound(b.highest, round, timeMs) {
		return nil
	}
	return b
}

// FindUncovered returns the indexes in manifest for which CoversRound is false. Every consent write
// waits for it, and reading an entry is a cache miss, so it reads only those that their block does not decide.
func (x *Index) FindUncovered(manifest *roaring.Bitmap, round Round, timeMs int64) *roaring.Bitmap {
	const lookupBatchSize = 256
	uncovered, blockNumber := roaring.New(), -1
	var covering *entryBlock
	// Most mandates of a study share one scope, so remember the last that passed.
	permittedScopeID := int64(-1)
	var indexes [lookupBatchSize]uint32
	var entries [lookupBatchSize]entry
	iterator := manifest.ManyIterator()
	for count := iterator.NextMany(indexes[:]); count > 0; count = iterator.NextMany(indexes[:]) {
		undecided := slices.DeleteFunc(indexes[:count], func(index uint32) bool {
			if number := int(index / blockLength); number != blockNumber {
				blockNumber, covering = number, x.getCoveringBlock(number, &round, timeMs)
			}
			return covering != nil && covering.containsIndex(index)
		})
		// A separate loop lets the cache misses overlap.
		for i, index := range undecided {
			entries[i] = x.entries.getEntry(index)
		}
		for i, e := range entries[:len(undecided)] {
			if round.admitsGrant(e.grantPosition, e.expiryMs, timeMs) && (int64(e.scopeID) == permittedScopeID || PermitsTerms(x.scopes[e.scopeID].Scope, round.Scope)) {
				permittedScopeID = int64(e.scopeID)
			} else {
				uncovered.Add(undecided[i])
			}
		}
	}
	return uncovered
}
