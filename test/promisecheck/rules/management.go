package rules

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// approveConfig makes the pending configuration that of later rounds.
func (c *checker) approveConfig(record *v1.Record, s *study) {
	if s.PendingConfig == nil {
		return
	}
	reviewed, next := record.GetCommand().GetReview().GetConfig(), proto.CloneOf(s.GetPendingConfig())
	next.MaxScaleExponent = reviewed.GetMaxScaleExponent() // The ledger sets it.
	c.expectCondition("review/approves-pending-config", proto.Equal(reviewed, next),
		"position %d approves %v, but %v is pending", record.GetPosition(), reviewed, next)
	if s.GetConfig().GetTargetClippedShare() > 0 && next.GetTargetClippedShare() > 0 && record.GetFormatVersion() >= disclosureClusterVersion {
		next.ClipNorm = s.GetConfig().GetClipNorm()
	}
	s.Config = next
	c.report.Counts["log/amended-configurations"]++
}

func countMaxContributors(config *v1.RoundConfig) int {
	return (101*int(config.GetCohortSize()) + 99) / 100
}

// isPayable reports whether the rest of the budget in config pays for contributorCount updates under terms.
func (s *study) isPayable(config *v1.RoundConfig, terms *v1.Terms, contributorCount int) bool {
	total := s.compensationPaid[terms.GetScope().GetCurrency()] + uint64(contributorCount)*terms.GetScope().GetCompensation()
	return total <= config.GetCompensationBudget()
}

func (c *checker) payContributors(s *study, round *v1.Round, contributorCount int) {
	config, scope := s.getRoundConfig(round.GetNumber()), round.GetTerms().GetScope()
	c.expectCondition("compensation/within-budget", s.isPayable(config, round.GetTerms(), contributorCount),
		"position %d pays %d contributors after %v, with the budget %d",
		round.GetEndPosition(), contributorCount, s.compensationPaid, config.GetCompensationBudget())
	s.compensationPaid[scope.GetCurrency()] += uint64(contributorCount) * scope.GetCompensation()
	if !s.isPayable(s.GetConfig(), round.GetTerms(), countMaxContributors(s.GetConfig())) {
		c.report.Counts["log/exhausted-compensation-budgets"]++
	}
}

// applyRollback adds a version without contributions, so the audit rules detect any payment, charge or refund.
func (c *checker) applyRollback(record *v1.Record, s *study) {
	rollback, head, state := record.GetCommand().GetRollback(), s.versions[len(s.versions)-1], s.getReviewState(notEnded)
	source := getElement(s.versions, rollback.GetSourceVersion())
	c.expectCondition("rollback/extends-chain",
		source != nil && bytes.Equal(rollback.GetModelHash(), source.GetModelHash()) && record.GetVersion() == head.GetNumber()+1,
		"%v does not append the model of its source to version %d", record, head.GetNumber())
	c.expectCondition("review/no-rollback", state.isRunning(), "position %d rolls back a suspended study", record.GetPosition())
	c.abortOpenRound(record, s)
	s.versions = append(s.versions, &v1.Version{
		StudyId: s.GetId(), Number: head.GetNumber() + 1, SourceVersion: new(rollback.GetSourceVersion()),
		TermsVersion: state.message.GetVersion(), ModelHash: source.GetModelHash(), ParentModelHash: head.GetModelHash(),
		PinnedPosition: record.GetPosition(), PublishTimeMs: record.GetTimeMs(),
	})
}

func (c *checker) applyExclusion(record *v1.Record, s *study) {
	for _, index := range record.GetCommand().GetExcludeMandates().GetIndexes() {
		m := getElement(s.mandates, uint64(index))
		if m == nil || m.patient.exclusions[s.GetId()] != nil {
			continue
		}
		m.patient.exclusions[s.GetId()] = &v1.Exclusion{Position: record.GetPosition(), TimeMs: record.GetTimeMs()}
		if active := m.patient.active[s.GetId()]; active != nil {
			c.updateCoverage(s, active, record.GetPosition())
		}
	}
}

// getExclusion returns nil unless study had excluded the patient at position.
func (p *patient) getExclusion(study uint32, position uint64) *v1.Exclusion {
	if exclusion := p.exclusions[study]; exclusion.GetPosition() <= position {
		return exclusion
	}
	return nil
}

// commandKey identifies a kind of researcher's call for one study.
type commandKey struct {
	operation string
	study     uint32
}

func getCommandKey(record *v1.Record) commandKey {
	switch kind := record.GetCommand().GetKind().(type) {
	case *v1.Command_Rollback:
		return commandKey{"RollBackStudy", kind.Rollback.GetStudyId()}
	case *v1.Command_ExcludeMandates:
		return commandKey{"ExcludeMandates", kind.ExcludeMandates.GetStudyId()}
	case *v1.Command_RequestQuery:
		return commandKey{"RequestQuery", kind.RequestQuery.GetStudyId()}
	}
	return commandKey{}
}

// checkCommands requires exactly one record for each rollback, exclusion and query, however often it was retried.
func (c *checker) checkCommands() {
	acknowledged := map[uint64]bool{}
	for _, command := range c.Commands {
		c.countCall(command.Operation, command.Call)
		acknowledged[command.Position] = true
		isLogged := getCommandKey(c.getRecord(command.Position)) == commandKey{command.Operation, command.Study}
		if c.expectCondition("commands/durable", command.Outcome == trace.Succeeded && isLogged, "%+v failed, or is not in the log", command) {
			c.checkWriteOrder(command.Position, command.FirstSend)
		}
	}
	for _, record := range c.Log {
		if c.studies[getCommandKey(record.Record).study] != nil {
			c.expectCondition("commands/applied-once", acknowledged[record.GetPosition()], "%v has no call of its own", record)
		}
	}
}
