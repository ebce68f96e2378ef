package query

import (
	"encoding/json"

	"github.com/vuong-health-commons/fedfence/model/tensor"
)

// ConvertPersistentResult returns the model that devices receive for a version's file. Its persistent statistics give the same
// standardization, but have no bins or categories, whose counts can describe one patient. They are of KindStatistics,
// because a device of 1f132b5 cannot train with another kind. Any other file is returned as it is.
func ConvertPersistentResult(file []byte) []byte {
	metadata, _ := tensor.ReadMetadata(file) // parseResult refuses the absent key.
	definition, result, err := parseResult(metadata[tensor.PersistentResultKey])
	statistics, isStatistics := definition.(*Statistics)
	if err != nil || !isStatistics {
		return file
	}
	encoded, err := statistics.encodeBasicResult(result)
	if err != nil {
		return file
	}
	converted, err := tensor.UpdateMetadata(file, map[string]string{tensor.PersistentResultKey: string(encoded)})
	if err != nil {
		return file
	}
	return converted
}

// encodeBasicResult replaces each column's exact moments with normalized ones in a range so narrow that they lose no digits.
// It returns nil if no column is numeric. Under a RecordLimit, fewer columns change computeScale, on which no standardization depends.
func (s *Statistics) encodeBasicResult(result tensor.QueryResult) (_ []byte, err error) {
	decoded := decodeSums(s, result)
	byColumn, basic := s.computeStandardization(decoded[0], decoded[1:]), Statistics{RecordLimit: s.RecordLimit}
	recordCount, remaining := result.Sums[0], result.Sums[1:]
	result.Kind, result.Sums = KindStatistics, []tensor.FixedWidthFloat{recordCount}
	for _, column := range s.Columns {
		sums, exact := remaining[:column.countValues()], byColumn[column.Name]
		remaining = remaining[s.countColumnValues(column):]
		if !column.isNumeric() {
			continue
		}
		count, narrow := recordCount-sums[missingIndex], Range{exact.Mean - exact.Scale, exact.Mean + exact.Scale}
		if s.hasExactMoments(column) && count > 0 && narrow.Validate() == nil {
			// The bounds are rounded, so these are only close to 0 and 1.
			mean, scale := narrow.normalizeValue(exact.Mean, RecordLimit{}), exact.Scale/narrow.getRadius()
			sums = []tensor.FixedWidthFloat{
				missingIndex:      sums[missingIndex],
				firstMomentIndex:  count * tensor.FixedWidthFloat(mean),
				secondMomentIndex: count * tensor.FixedWidthFloat(2*(scale*scale+mean*mean)-1),
			}
			column.Range = narrow
		}
		basic.Columns = append(basic.Columns, Column{Name: column.Name, Range: column.Range})
		result.Sums = append(result.Sums, sums[:firstBinIndex]...)
	}
	if len(basic.Columns) == 0 {
		return nil, nil
	}
	if result.Definition, err = json.Marshal(basic); err != nil {
		return nil, err
	}
	return json.Marshal(result)
}
