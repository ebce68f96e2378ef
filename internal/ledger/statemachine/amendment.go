package statemachine

import (
	"cmp"
	"errors"

	"github.com/RoaringBitmap/roaring/v2"

	fedfencev1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/internal/consent"
	"github.com/vuong-health-commons/fedfence/internal/ledger/schema"
	"github.com/vuong-health-commons/fedfence/model/tensor"
	"github.com/vuong-health-commons/fedfence/protocol"
)

func (c *command) parseAmendment(amend *fedfencev1.AmendTerms) (err error) {
	if amend.GetTerms() != nil || amend.GetConfig() == nil {
		c.terms, err = parseTerms(amend.GetTerms())
	}
	return err
}

func (r rules) checkAmendTerms(c *command, amend *fedfencev1.AmendTerms) *fedfencev1.Rejection {
	if rejection := r.checkOwner(c.Actor, amend.StudyId); rejection != nil {
		return rejection
	}
	study := r.getStudy(amend.StudyId)
	switch expected := study.Terms.Version + 1; {
	case amend.Terms == nil && !consent.IsPublic(study):
		return newRejection(reasonInvalidArgument, "terms are unset, but study %d has no approved terms to keep", study.Id)
	case amend.Terms == nil:
	case amend.Terms.Version != expected:
		return newRejection(reasonInvalidArgument, "terms.version is %d, expected %d: read the current terms and amend those",
			amend.Terms.Version, expected)
	case c.terms == nil:
		return r.checkDocument(c)
	}
	if err := validateAmendment(study, amend, c.terms); err != nil {
		return newRejection(reasonInvalidArgument, "%v", err)
	}
	// See tensor.UpdateFormat.RevealsClipping.
	countsClipping := study.Config.MaxScaleExponent > 0 || consent.GetPrivacy(cmp.Or(amend.Terms, study.Terms)).IsPrivate()
	if target := amend.Config.GetTargetClippedShare(); target > 0 && !countsClipping && r.ClusterVersion >= QuotaClusterVersion {
		return newRejection(reasonInvalidArgument, "target_clipped_share is %g, expected 0: study %d is from cluster version 1, and does not count clipped updates", target, study.Id)
	}
	if consent.IsPublic(study) {
		return nil
	}
	return r.checkUnapprovedQuota(c.Actor, len(amend.Terms.GetDocument())-getTermsBytes(study), 0)
}

// validateAmendment checks the terms and the configuration that an approval would combine. terms is nil if the amendment has none.
func validateAmendment(study *fedfencev1.Study, amend *fedfencev1.AmendTerms, terms *protocol.Terms) error {
	config, current := buildAmendedConfig(study, amend), parseStoredTerms(study.Terms)
	if (config.FedAdam == nil) != (study.Config.FedAdam == nil) {
		return errors.New("an amendment cannot set or unset fed_adam, because the optimizer's state is part of the model: create a new study")
	}
	return cmp.Or(validateStudyTerms(cmp.Or(terms, current), current, config), validateRoundConfig(config),
		validateBudget(config, cmp.Or(amend.Terms, study.Terms)))
}

// buildAmendedConfig returns the study's configuration after the amendment, with the fields that the ledger sets.
func buildAmendedConfig(study *fedfencev1.Study, amend *fedfencev1.AmendTerms) *fedfencev1.RoundConfig {
	approved := consent.GetApprovedConfig(study)
	config := addConfigDefaults(cmp.Or(amend.Config, approved))
	config.MinContributorCount = cmp.Or(amend.Terms, study.Terms).MinContributorCount
	config.CompensationBudget = cmp.Or(config.CompensationBudget, approved.CompensationBudget)
	config.StatisticCount, config.MaxScaleExponent = approved.StatisticCount, approved.MaxScaleExponent
	// A larger cohort needs coarser steps, or its sums could overflow. The exponent 0 of cluster version 1 fits every cohort.
	if amend.Config != nil && approved.MaxScaleExponent != 0 {
		config.MaxScaleExponent = tensor.ChooseMaxScaleExponent(config)
	}
	return config
}

// amendStudy makes terms without a document current at once, as the initial cluster version does.
func (t *transaction) amendStudy(study *fedfencev1.Study, amend *fedfencev1.AmendTerms) {
	if amend.Terms != nil && len(amend.Terms.Document) == 0 {
		t.setTerms(study, amend.Terms)
		return
	}
	if study.ReviewState == reviewRejected {
		study.ReviewState = reviewPending
	}
	submitForReview(study, amend)
}

// submitForReview replaces what awaits review. It adds the unchanged configuration if its budget is
// above the default and not approved in the terms' currency, so that the approval must name it.
func submitForReview(study *fedfencev1.Study, amend *fedfencev1.AmendTerms) {
	study.PendingTerms, study.PendingConfig = amend.Terms, buildAmendedConfig(study, amend)
	isBudgetApproved := consent.IsPublic(study) && cmp.Or(amend.Terms, study.Terms).Scope.Currency == study.Terms.Scope.Currency
	if amend.Config == nil && (isBudgetApproved || study.PendingConfig.CompensationBudget <= consent.DefaultCompensationBudget) {
		study.PendingConfig = nil
	}
}

// CountAmendmentImpact returns the counts of an AmendTermsResponse at timeMs, for valid terms next.
func (l *Ledger) CountAmendmentImpact(studyID uint32, next *fedfencev1.Terms, timeMs int64) (*fedfencev1.AmendTermsResponse, error) {
	return readStore(l, func(s *store) (*fedfencev1.AmendTermsResponse, error) {
		previous, covering := new(fedfencev1.Terms), roaring.New()
		err := schema.ReadRow(s.db, schema.GetTermsKey(studyID, next.Version-1), func(value []byte) error { return schema.ParseMessage(schema.TermsTable, value, previous) })
		if errors.Is(err, schema.ErrNotFound) {
			return new(fedfencev1.AmendTermsResponse), nil // The study has never had terms in effect.
		}
		if err != nil {
			return nil, err
		}
		round, timeMs := consent.NewFutureRound(previous), max(timeMs, s.head.Load().TimeMs)
		// Scanning the in-memory index instead would block ApplyEntry.
		err = schema.ScanMandates(s.db, schema.MandateRowTable.NewKey().AddUint32(studyID), func(_, index uint32, mandate consent.Mandate) error {
			if mandate.CoversRound(round, timeMs) {
				covering.Add(index)
			}
			return nil
		})
		s.tableMutex.RLock()
		covering.AndNot(s.mandates[studyID-1].deferred.intersectMandates(covering))
		exhaustedCount := s.mandates[studyID-1].findExhausted(covering, consent.GetPrivacy(next)).GetCardinality()
		s.tableMutex.RUnlock()
		countUncovered := func(isEditorial bool) uint32 {
			if protocol.KeepsConsent(parseStoredTerms(previous), parseStoredTerms(next), isEditorial) {
				return uint32(exhaustedCount)
			}
			return uint32(covering.GetCardinality())
		}
		return &fedfencev1.AmendTermsResponse{
			CoveringCount: uint32(covering.GetCardinality()), UncoveredCount: countUncovered(false), EditorialUncoveredCount: countUncovered(true),
		}, err
	})
}
