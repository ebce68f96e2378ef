package consent

import (
	"fmt"
	"math"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
)

// MaxBitmapCardinality bounds the mandates in one manifest, and with them the
// work that a few bytes of run-length encoding can cause.
const MaxBitmapCardinality = 1 << 24

// ConvertScopeFromProto converts a scope without validating it. A nil scope gives the zero Scope.
func ConvertScopeFromProto(scope *fedfencev1.Scope) protocol.Scope {
	return protocol.Scope{
		Purpose: scope.GetPurpose(), Fields: scope.GetFields(),
		Compensation: scope.GetCompensation(), Currency: scope.GetCurrency(),
	}
}

// ConvertScopeToProto is the inverse of ConvertScopeFromProto.
func ConvertScopeToProto(scope protocol.Scope) *fedfencev1.Scope {
	return &fedfencev1.Scope{
		Purpose: scope.Purpose, Fields: scope.Fields,
		Compensation: scope.Compensation, Currency: scope.Currency,
	}
}

// ConvertRoundFromProto returns the part of round that coverage depends on.
func ConvertRoundFromProto(round *fedfencev1.Round) Round {
	converted := NewFutureRound(round.GetTerms())
	converted.OpenPosition = round.GetOpenPosition()
	return converted
}

// NewFutureRound returns a round with the given terms that opens after every grant so far.
func NewFutureRound(terms *fedfencev1.Terms) Round {
	return Round{Scope: ConvertScopeFromProto(terms.GetScope()), ConsentPosition: terms.GetConsentPosition(), OpenPosition: math.MaxUint64}
}

// MarshalBitmap returns the portable serialization of a set of mandate indexes.
func MarshalBitmap(bitmap *roaring.Bitmap) []byte {
	data, err := bitmap.ToBytes()
	if err != nil {
		panic(fmt.Sprintf("serialize bitmap to memory: %v", err))
	}
	return data
}

// ParseBitmap parses and validates a set of mandate indexes. Empty data is the empty set.
func ParseBitmap(data []byte) (*roaring.Bitmap, error) {
	bitmap := roaring.New()
	if len(data) == 0 {
		return bitmap, nil
	}
	if err := bitmap.UnmarshalBinary(data); err != nil {
		return nil, fmt.Errorf("parse bitmap of %d bytes: %w", len(data), err)
	}
	if err := bitmap.Validate(); err != nil {
		return nil, fmt.Errorf("validate bitmap of %d bytes: %w", len(data), err)
	}
	if count := bitmap.GetCardinality(); count > MaxBitmapCardinality {
		return nil, fmt.Errorf("bitmap has %d indexes, above the limit of %d", count, MaxBitmapCardinality)
	}
	return bitmap, nil
}
