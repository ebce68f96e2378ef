package round

import (
	"sync"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
)

// arrivalKind names a count of fedfencev1.RoundArrivals.
type arrivalKind int

const (
	windowedArrival arrivalKind = iota
	vacancyTurnArrival
	surplusArrival
	arrivalKindCount
)

// arrivals holds the mandates of each kind in a study's latest round. A restart loses them, and the next round then invites more devices.
type arrivals struct {
	mu       sync.Mutex
	round    uint64
	mandates [arrivalKindCount]roaring.Bitmap
}

func (a *arrivals) addMandate(round uint64, kind arrivalKind, mandate uint32) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if round > a.round {
		a.round, a.mandates = round, [arrivalKindCount]roaring.Bitmap{}
	}
	if round == a.round {
		a.mandates[kind].Add(mandate)
	}
}

func (a *arrivals) countMandates(round uint64, kind arrivalKind) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	if round != a.round {
		return 0
	}
	return a.mandates[kind].GetCardinality()
}

func (a *arrivals) fillResponse(round uint64, response *fedfencev1.CollectResponse) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if round == a.round {
		response.Surplus = consent.MarshalBitmap(&a.mandates[surplusArrival])
		response.WindowedCount, response.VacancyTurnCount = uint32(a.mandates[windowedArrival].GetCardinality()), uint32(a.mandates[vacancyTurnArrival].GetCardinality())
	}
}
