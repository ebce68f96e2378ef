package tensor

import (
	"errors"
	"fmt"
	"math/bits"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// InitialVersion is version 0 of a study.
type InitialVersion struct {
	File           []byte
	ParameterCount int
	// Config is the requested configuration with max_scale_exponent and statistic_count set.
	Config *fedfencev1.RoundConfig
}

// PrepareStudy validates a researcher's model and returns version 0 of a study. It records
// the tensors' kinds, drops any optimizer state, and for FedAdam appends a state of zeros. It
// widens 16-bit floats, in which a round's change would often round to nothing.
// A file that needs none of that is kept byte for byte.
func PrepareStudy(file []byte, config *fedfencev1.RoundConfig) (*InitialVersion, error) {
	content, _, err := splitFile(file)
	if err != nil {
		return nil, err
	}
	state, err := content.cutOptimizerState()
	if err != nil {
		return nil, err
	}
	if err := errors.Join(content.completeKinds(), content.validateDownloadMetadata()); err != nil {
		return nil, err
	}
	_, count := content.listSegments()
	if err := checkCoordinateCount(count); err != nil {
		return nil, err
	}
	isChanged := state != nil || config.GetFedAdam() != nil || content.metadata[KindsMetadataKey] != ""
	for i := range content.tensors {
		isChanged = isChanged || isHalf(content.tensors[i].dataType)
		content.tensors[i].widenHalf()
	}
	if config.GetFedAdam() != nil {
		content.appendZeroOptimizerState()
	}
	if isChanged {
		if file = content.encodeFile(); len(file) > MaxModelSize {
			return nil, fmt.Errorf("model has %d bytes with 16-bit floats as F32 and with any state of %s, above the limit of %d", len(file), FedAdamName, MaxModelSize)
		}
	}
	model, err := ParseLayout(file)
	if err != nil {
		return nil, err
	}
	statisticCount := model.countValues(kind.isStatistic)
	if limit := (maxValueCount - count) / digitCount; statisticCount > limit {
		return nil, fmt.Errorf("model has %d values in statistics and counters, above the limit of %d for its size: %s", statisticCount, limit, constantsAdvice)
	}
	complete := new(fedfencev1.RoundConfig)
	proto.Merge(complete, config)
	complete.MaxScaleExponent, complete.StatisticCount = ChooseMaxScaleExponent(config), uint32(statisticCount)
	return &InitialVersion{File: file, ParameterCount: count, Config: complete}, nil
}

// ChooseMaxScaleExponent returns the largest exponent at which an update's multiplier
// fits the vector kernel's int32, and four cohorts fit in a Sum.
func ChooseMaxScaleExponent(config *fedfencev1.RoundConfig) uint32 {
	return uint32(max(1, 31-bits.Len32(max(config.GetMaxWeight(), 1))-max(0, bits.Len32(config.GetCohortSize())-15)))
}
