package setup

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
)

func TestStudyThatDiffersFromTheRequestIsAnError(t *testing.T) {
	request := &fedfencev1.CreateStudyRequest{
		Terms: &fedfencev1.Terms{Document: []byte("terms")}, Config: &fedfencev1.RoundConfig{CohortSize: 400, DurationMs: 4000},
	}
	correct := &fedfencev1.Study{PendingTerms: request.GetTerms(), Config: request.GetConfig(), ParameterCount: 10}
	require.NoError(t, checkCreatedStudy(correct, request, 10))
	for message, change := range map[string]func(*fedfencev1.Study){
		"cohort_size 200":   func(s *fedfencev1.Study) { s.Config.CohortSize = 200 },
		"duration_ms 3000":  func(s *fedfencev1.Study) { s.Config.DurationMs = 3000 },
		"parameter_count 5": func(s *fedfencev1.Study) { s.ParameterCount = 5 },
		"terms document":    func(s *fedfencev1.Study) { s.PendingTerms.Document = nil },
	} {
		changed := proto.CloneOf(correct)
		change(changed)
		require.ErrorContains(t, checkCreatedStudy(changed, request, 10), message)
	}
}
