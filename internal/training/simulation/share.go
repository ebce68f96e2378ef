package simulation

import (
	"cmp"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/model/query"
	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// share holds the uploads of a round in place of its aggregators. A device's index is that of its mandate.
type share struct {
	format  tensor.UpdateFormat
	indexes []uint32
	// uploads has one element for each of indexes. Those that are not accepted have no payload.
	uploads          []Upload
	clipped          *roaring.Bitmap
	statisticChanges []*fedfencev1.StatisticChange
	recordCounts     map[uint32]float32
}

// acceptUploads measures each upload of the study's last round, and counts the absent and the failed ones in result.
func acceptUploads(study *fedfencev1.Study, parent []byte, indexes []uint32, uploads []Upload, result *Round) (*share, error) {
	format, pending := tensor.NewRoundFormat(study), study.GetLastRound().GetQuery()
	s := &share{format: format, indexes: indexes, uploads: uploads, clipped: roaring.New(), recordCounts: map[uint32]float32{}}
	model, err := tensor.ParseLayout(parent)
	if err != nil {
		return nil, err
	}
	scales, answerChecker := model.ListStatisticScales(), query.NewAnswerChecker(pending, format)
	for i, upload := range uploads {
		if upload.Failure != "" {
			result.FailureCount, result.FirstFailure = result.FailureCount+1, cmp.Or(result.FirstFailure, upload.Failure)
		}
		if len(upload.Payload) == 0 {
			result.DroppedCount++
			continue
		}
		index, parts := indexes[i], [][]byte{upload.Payload}
		if !format.IsValidPayloadSize(len(upload.Payload)) || upload.ScaleExponent > format.MaxScaleExponent || upload.Weight < 1 || upload.Weight > format.MaxWeight {
			return nil, fmt.Errorf("device %d uploaded %d bytes with the scale exponent %d and the weight %d, expected %d bytes, at most %d, and 1 to %d",
				index, len(upload.Payload), upload.ScaleExponent, upload.Weight, format.GetPayloadSize(), format.MaxScaleExponent, format.MaxWeight)
		}
		isValid, isClipped := format.MeasureNorm(parts, upload.ScaleExponent)
		if !isValid {
			return nil, fmt.Errorf("device %d uploaded an update above clip_norm %g", index, format.ClipNorm)
		}
		if isClipped {
			s.clipped.Add(index)
		}
		if answerChecker != nil {
			if count := answerChecker.MeasureAnswer(parts); count != 0 {
				s.recordCounts[index] = count
			}
		} else if format.StatisticCount > 0 && pending == nil {
			magnitude := float32(format.MeasureStatistics(parts, scales))
			s.statisticChanges = append(s.statisticChanges, &fedfencev1.StatisticChange{MandateIndex: index, Weight: upload.Weight, Magnitude: magnitude})
		}
	}
	return s, nil
}

// collectShare is a coordinator.ShareCollector.
func (s *share) collectShare(omitted *roaring.Bitmap, weightCap uint32) *fedfencev1.CollectResponse {
	sum, contributors, indicators := s.format.NewSum(), make([]uint32, 0, len(s.uploads)), new(tensor.IndicatorSums)
	response := &fedfencev1.CollectResponse{
		ProcessId: 1, ScaleExponent: uint32(s.format.MaxScaleExponent), Clipped: consent.MarshalBitmap(s.clipped),
		StatisticChanges: s.statisticChanges, RecordCounts: s.recordCounts, WeightCounts: map[uint32]uint32{},
		IndicatorShift: &indicators.Shift, IndicatorMagnitude: &indicators.Magnitude,
	}
	for i, upload := range s.uploads {
		if len(upload.Payload) == 0 || omitted.Contains(s.indexes[i]) {
			continue
		}
		weight := min(upload.Weight, cmp.Or(weightCap, upload.Weight))
		if contributors = append(contributors, s.indexes[i]); s.format.MaxWeight > 1 {
			response.WeightCounts[upload.Weight]++
		}
		response.TotalWeight += uint64(weight)
		s.format.AddUpdate(sum, upload.Payload, upload.ScaleExponent, int64(weight))
		s.format.AddIndicator(indicators, s.format.ReadIndicator([][]byte{upload.Payload}))
	}
	response.Contributors, response.Sum = consent.MarshalBitmap(roaring.BitmapOf(contributors...)), sum.AppendEncoding(nil)
	return response
}
