package studyfile

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

// BuildAmendment returns the next version of the terms of study, whose version 0 is initialModel. It refuses
// a file that differs from the study in anything but its terms. The file may omit the key model.
func (f *File) BuildAmendment(study *fedfencev1.Study, initialModel []byte) (*fedfencev1.Terms, error) {
	if err := f.checkPrivacyKind(study); err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	request, err := f.buildRequest(initialModel, study.GetConfig().GetFedAdam())
	if err == nil {
		err = f.checkUnchangedKeys(request, study, initialModel)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.path, err)
	}
	request.Terms.Version = study.GetTerms().GetVersion() + 1
	return request.Terms, nil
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

func (f *File) checkUnchangedKeys(request *fedfencev1.CreateStudyRequest, study *fedfencev1.Study, initialModel []byte) error {
	if err := compareModels(request.GetInitialModel(), initialModel); err != nil {
		return fmt.Errorf("model cannot be amended, but %w: create a new study, or omit the key model to keep the study's", err)
	}
	if isPaused := f.definition.Paused; isPaused != nil && *isPaused != (study.GetState() == fedfencev1.StudyState_STUDY_STATE_PAUSED) {
		return fmt.Errorf("paused is %t, which is not the study's state: remove the key, or run 'fedfence study pause' or 'resume'", *isPaused)
	}
	actual, expected := request.GetConfig(), study.GetConfig()
	if changed := selectKeys(map[string]bool{
		"schedule.round_duration": actual.GetDurationMs() != expected.GetDurationMs(),
		"schedule.version_limit":  actual.GetVersionLimit() != expected.GetVersionLimit(),
		"cohort_size":             actual.GetCohortSize() != expected.GetCohortSize(),
		"clip_norm":               actual.GetClipNorm() != expected.GetClipNorm(),
		"max_weight":              actual.GetMaxWeight() != expected.GetMaxWeight(),
		"server_optimizer":        !proto.Equal(actual.GetFedAdam(), expected.GetFedAdam()),
	}); len(changed) > 0 {
		return fmt.Errorf("only terms, title and min_contributors can be amended, but these keys differ from 'fedfence study show %s': %s",
			study.GetName(), strings.Join(changed, ", "))
	}
	return nil
}

// compareModels compares content, because the release that created the study may have encoded it otherwise.
func compareModels(actualFile, expectedFile []byte) error {
	actual, actualSpec, actualErr := parseModel(actualFile)
	expected, expectedSpec, expectedErr := parseModel(expectedFile)
	if err := errors.Join(actualErr, expectedErr); err != nil {
		return err
	}
	if actualSpec != nil && expectedSpec != nil {
		actualSpec.Version = expectedSpec.Version
	}
	switch {
	case !reflect.DeepEqual(actualSpec, expectedSpec):
		return errors.New("its columns, their statistics or its hyperparameters differ from those of version 0")
	case !reflect.DeepEqual(actual.Tensors, expected.Tensors) || !slices.Equal(actual.Parameters, expected.Parameters):
		return errors.New("its tensors differ from those of version 0")
	case actualSpec == nil && !maps.Equal(actual.Metadata, expected.Metadata):
		return errors.New("its metadata differs from that of version 0")
	}
	return nil
}
