package tensor

import (
	"fmt"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// UpdateFormat describes the updates of one round, and their Sum.
//
// A plain payload has one little-endian int16 per parameter, in steps of ClipNorm / MaxQuantized / 2^e
// for the update's scale exponent e, and then digitCount more for each of StatisticCount statistics.
type UpdateFormat struct {
	// ParameterCount includes the clipping indicator, which is then the last of those values.
	ParameterCount       int
	HasClippingIndicator bool
	// TargetClippedShare, if positive, is the share at which the clipping indicators and their shifts add up to 0.
	TargetClippedShare float64
	// StatisticCount is the number of values that the norm bound does not apply to.
	StatisticCount int
	ClipNorm       float64
	MaxWeight      uint32
	// MaxScaleExponent is also the scale exponent of the Sum.
	MaxScaleExponent uint8
	// Charge is that of the round's terms. It is positive if the round is private.
	Charge uint64
	// IsQuery is set in a query's round, whose payloads are never compact.
	IsQuery bool
}

// NewUpdateFormat returns the format of a round whose terms have the given charge. In a
// private round every update changes the Sum by an L2 norm of at most MaxQuantized. Finer steps
// would gain nothing there, because the noise has a scale of thousands of steps.
func NewUpdateFormat(config *fedfencev1.RoundConfig, parameterCount int, charge uint64) UpdateFormat {
	format := UpdateFormat{ParameterCount: parameterCount, ClipNorm: config.GetClipNorm(), MaxWeight: 1, Charge: charge}
	if charge == 0 {
		format.StatisticCount, format.MaxWeight, format.MaxScaleExponent = int(config.GetStatisticCount()), config.GetMaxWeight(), uint8(config.GetMaxScaleExponent())
	} else if config.GetReportsClipping() {
		format.ParameterCount, format.HasClippingIndicator = parameterCount+1, true
		format.TargetClippedShare = config.GetTargetClippedShare()
	}
	return format
}

// NewRoundFormat returns the format of the study's last round.
func NewRoundFormat(study *fedfencev1.Study) UpdateFormat {
	charge := study.GetLastRound().GetTerms().GetPrivacy().GetCharge()
	if query := study.GetLastRound().GetQuery(); query != nil {
		return NewQueryFormat(int(query.GetValueCount()), charge)
	}
	return NewUpdateFormat(study.GetConfig(), int(study.GetParameterCount()), charge)
}

func (f UpdateFormat) countValues() int { return f.ParameterCount + digitCount*f.StatisticCount }

// GetPayloadSize returns the number of bytes in a plain payload.
func (f UpdateFormat) GetPayloadSize() int { return quantizedSize * f.countValues() }

// NewSum returns the sum of no updates.
func (f UpdateFormat) NewSum() Sum { return make(Sum, f.countValues()) }

// CheckNorm reports whether a plain or compact payload has an L2 norm of at most ClipNorm.
func (f UpdateFormat) CheckNorm(payload []byte, scaleExponent uint8) bool {
	isValid, _ := f.MeasureNorm([][]byte{payload}, scaleExponent)
	return isValid
}

func (f UpdateFormat) computeSquaredNorm(parts [][]byte) (squaredNorm uint64) {
	buffer := windowBuffers.Get().(*windowBuffer)
	defer windowBuffers.Put(buffer)
	for reader := f.newPayloadReader(parts); reader.index < f.ParameterCount; {
		if _, blocks := reader.readBlocks(); len(blocks) > 0 {
			squaredNorm += sumBlockSquares(blocks)
		} else {
			_, values := reader.readValues(buffer)
			squaredNorm += sumSquares(values)
		}
	}
	return squaredNorm
}

// AddUpdate adds weight times a plain or compact payload to sum. A negative weight subtracts.
// scaleExponent must be at most MaxScaleExponent.
func (f UpdateFormat) AddUpdate(sum Sum, payload []byte, scaleExponent uint8, weight int64) {
	f.AddParts(sum, [][]byte{payload}, scaleExponent, weight)
}

// AddParts is AddUpdate for a payload that is split at multiples of CompactBlockSize.
func (f UpdateFormat) AddParts(sum Sum, parts [][]byte, scaleExponent uint8, weight int64) {
	for index, values := range f.iterateValues(parts) {
		f.addValues(sum, index, values, scaleExponent, weight)
	}
}

func (f UpdateFormat) addValues(sum Sum, index int, values []byte, scaleExponent uint8, weight int64) {
	if index < f.ParameterCount {
		weight <<= f.MaxScaleExponent - scaleExponent
	}
	sum[index:][:len(values)/quantizedSize].AddUpdate(values, weight)
}

// MergeShare adds sign times the sum in an aggregator's reply to sum. An aggregator of cluster
// version 1 does not pack its sum, and has the scale exponent 0 in every round.
func (f UpdateFormat) MergeShare(sum Sum, share *fedfencev1.CollectResponse, sign int64) error {
	if share.GetScaleExponent() > uint32(f.MaxScaleExponent) {
		return fmt.Errorf("sum has the scale exponent %d, expected at most %d", share.GetScaleExponent(), f.MaxScaleExponent)
	}
	factor := sign << (uint32(f.MaxScaleExponent) - share.GetScaleExponent())
	if len(share.GetPackedSum()) > 0 {
		return sum.AddPacked(share.GetPackedSum(), factor)
	}
	return sum.addEncoding(share.GetSum(), factor)
}
