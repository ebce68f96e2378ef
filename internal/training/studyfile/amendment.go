package studyfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"strconv"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/training/train"
)

// BuildAmendment returns the request that gives study the file's terms and configuration. It refuses a file
// whose model differs from initialModel, the study's version 0, in more than its learning rate. The file may omit the key model.
func (f *File) BuildAmendment(study *fedfencev1.Study, initialModel []byte) (*fedfencev1.AmendTermsRequest, error) {
	if err := f.checkPrivacyKind(study); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	signed, err := client.ParseStudyTerms(study)
	if err != nil {
		return nil, err
	}
	approved := consent.GetApprovedConfig(study)
	request, err := f.buildRequest(&amendedStudy{initialModel, approved, cmp.Or(study.GetTerms().GetMinContributorCount(), approved.GetMinContributorCount()), signed})
	if err = cmp.Or(err, f.checkPausedKey(study)); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	learningRate, err := compareModels(request.GetInitialModel(), initialModel)
	if err != nil {
		return nil, fmt.Errorf("%s: model cannot be amended, but %w: create a new study, or omit the key model to keep the study's", f.path, err)
	}
	if reflect.ValueOf(f.definition.Model).IsZero() {
		learningRate = approved.GetDeviceLearningRate()
	}
	terms, config := request.GetTerms(), request.GetConfig()
	terms.Version = study.GetTerms().GetVersion() + 1
	config.DeviceLearningRate = cmp.Or(config.GetDeviceLearningRate(), learningRate)
	config.CompensationBudget = cmp.Or(config.GetCompensationBudget(), approved.GetCompensationBudget())
	if consent.KeepsClipNorm(approved, config) {
		config.ClipNorm = approved.GetClipNorm() // The file has only the initial value.
	}
	return &fedfencev1.AmendTermsRequest{StudyId: study.GetId(), Terms: terms, Config: config}, nil
}

func (f *File) checkPrivacyKind(study *fedfencev1.Study) error {
	switch isPrivate := study.GetTerms().GetPrivacy() != nil; {
	case isPrivate && f.definition.Terms.Privacy.isNone:
		return errors.New("terms.privacy is none, but a private study stays private: create a new study")
	case !isPrivate && !f.definition.Terms.Privacy.isNone:
		return errors.New("the study's versions have no noise, so it cannot become private: write 'privacy: none' under terms, or create a new study")
	}
	return nil
}

func (f *File) checkPausedKey(study *fedfencev1.Study) error {
	if isPaused := f.definition.Paused; isPaused != nil && *isPaused != (study.GetState() == fedfencev1.StudyState_STUDY_STATE_PAUSED) {
		return fmt.Errorf("paused is %t, which is not the study's state: remove the key, or run 'fedfence study pause' or 'resume'", *isPaused)
	}
	return nil
}

// compareModels compares content, because the release that created the study may have encoded it otherwise.
// It returns the learning rate of a built-in model in actualFile if that differs, and otherwise 0.
func compareModels(actualFile, expectedFile []byte) (learningRate float64, err error) {
	actual, actualSpec, actualErr := parseModel(actualFile)
	expected, expectedSpec, expectedErr := parseModel(expectedFile)
	if err := errors.Join(actualErr, expectedErr); err != nil {
		return 0, err
	}
	if actualSpec != nil && expectedSpec != nil {
		if actualSpec.LearningRate != expectedSpec.LearningRate {
			// Through its shortest decimal form, the float32 0.1 becomes 0.1 and not 0.10000000149.
			learningRate, err = strconv.ParseFloat(fmt.Sprint(actualSpec.LearningRate), 64)
		}
		actualSpec.Version, actualSpec.LearningRate = expectedSpec.Version, expectedSpec.LearningRate
		// Earlier releases did not store these.
		actualSpec.MaxInputNorm, actualSpec.NormalizesResiduals = expectedSpec.MaxInputNorm, expectedSpec.NormalizesResiduals
		actualSpec.CommonMissingValues = expectedSpec.CommonMissingValues
		actualSpec.LabelMagnitude, actualSpec.ExactColumns = expectedSpec.LabelMagnitude, expectedSpec.ExactColumns
		ignoreRounding(&actualSpec.Label, expectedSpec.Label)
		for i := range min(len(actualSpec.Features), len(expectedSpec.Features)) {
			ignoreRounding(&actualSpec.Features[i], expectedSpec.Features[i])
		}
	}
	switch {
	case !reflect.DeepEqual(actualSpec, expectedSpec):
		return 0, errors.New("its columns, their statistics or its hyperparameters differ from those of version 0")
	case !reflect.DeepEqual(actual.Tensors, expected.Tensors) || !slices.Equal(actual.Parameters, expected.Parameters):
		return 0, errors.New("its tensors differ from those of version 0")
	case actualSpec == nil && !maps.Equal(actual.Metadata, expected.Metadata):
		return 0, errors.New("its metadata differs from that of version 0")
	}
	return learningRate, err
}

// ignoreRounding gives actual the statistics of expected if it can be their rounding. Earlier releases stored exact ones.
func ignoreRounding(actual *train.Column, expected train.Column) {
	if math.Abs(float64(actual.Mean-expected.Mean)) <= float64(actual.Scale)/2 {
		actual.Mean, actual.Scale = expected.Mean, expected.Scale
	}
}
