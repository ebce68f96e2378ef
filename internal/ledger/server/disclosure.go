package server

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/disclosure"
	"github.com/vuong-health-commons/fedfence/internal/ledger/statemachine"
)

// filterResponse passes a response about studies through package disclosure, and replaces its fields.
// It modifies no nested message, which the ledger may share.
func (s *server) filterResponse(ctx context.Context, response any) error {
	message := response.(proto.Message)
	if !disclosure.IsClassified(message.ProtoReflect().Descriptor()) {
		return nil
	}
	filtered, err := disclosure.FilterMessage(s.newFilter(ctx), message)
	proto.Reset(message)
	for field, value := range filtered.ProtoReflect().Range {
		message.ProtoReflect().Set(field, value)
	}
	return err
}

func (s *server) newFilter(ctx context.Context) disclosure.Filter {
	return disclosure.Filter{Caller: getCaller(ctx), FindStudy: s.classifyStudy}
}

// termsKey identifies a study's terms and all earlier ones.
type termsKey struct {
	studyID          uint32
	approvalPosition uint64
}

// estimatesPrivateCounts reports whether the next round of every private study has estimates_count.
func (s *server) estimatesPrivateCounts() bool {
	return s.ledger.GetState().ClusterVersion >= statemachine.ArchiveClusterVersion
}

// classifyStudy implements disclosure.Filter.FindStudy. A study whose rounds have had no estimates keeps its exact counts until its
// next round, unless it has had criteria. Earlier terms count, because budgets that were spent under their criteria affect every later count.
func (s *server) classifyStudy(id uint32) (*fedfencev1.Study, bool, error) {
	study, err := s.ledger.GetStudy(id)
	if err != nil || !consent.GetPrivacy(study.GetTerms()).IsPrivate() {
		return study, false, err
	}
	if last := study.GetLastRound(); last.GetEstimatesCount() || last == nil && s.estimatesPrivateCounts() {
		return study, true, nil
	}
	key := termsKey{id, study.GetTerms().GetApprovalPosition()}
	if cached, found := s.revealsEligibility.Load(key); found {
		return study, cached.(bool), nil
	}
	reveals := consent.RevealsEligibility(study.GetTerms())
	for version := uint32(1); !reveals && version < study.GetTerms().GetVersion(); version += maxTermsListCount {
		page, err := s.ledger.ListTerms(id, version, maxTermsListCount)
		if err != nil {
			return nil, false, err
		}
		reveals = slices.ContainsFunc(page, consent.RevealsEligibility)
	}
	s.revealsEligibility.Store(key, reveals)
	return study, reveals, nil
}
