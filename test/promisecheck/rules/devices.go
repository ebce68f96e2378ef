package rules

import (
	"bytes"
	"slices"

	v1 "github.com/vuong-health-commons/fedfence/api/fedfence/v1"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

func (c *checker) checkDevices() {
	for _, checkIn := range c.CheckIns {
		c.countCall(map[bool]string{false: "CheckIn", true: "session-CheckIn"}[checkIn.IsInSession], checkIn.Call)
		if checkIn.Outcome != trace.Succeeded {
			continue
		}
		s, task := c.studies[checkIn.Study], checkIn.Task
		round := getElement(s.rounds, task.Round-1)
		scope := round.GetTerms().GetScope()
		c.expectCondition("device/assignment", bytes.Equal(task.ParentModelHash[:], round.GetParentModelHash()) && task.ParentVersion == round.GetParentVersion() &&
			task.TermsVersion == round.GetTerms().GetVersion() && task.CloseTimeMs == round.GetCloseTimeMs() &&
			task.Scope.Purpose == scope.GetPurpose() && slices.Equal(task.Scope.Fields, scope.GetFields()) &&
			task.Scope.Compensation == scope.GetCompensation() && task.Scope.Currency == scope.GetCurrency(),
			"%+v assigned %+v, but the log has round %v", checkIn.Call, task, round)
		c.checkAssignedConfig(checkIn, round, s.getRoundConfig(task.Round))
		hasTermsHash := bytes.Equal(task.TermsHash[:], round.GetTerms().GetHash())
		c.expectCondition("P7/assignment-names-terms", hasTermsHash && task.Charge == round.GetTerms().GetPrivacy().GetCharge() &&
			(task.Charge == 0 || task.MaxWeight == 1 && task.MaxScaleExponent == 0), "%+v assigned %+v, but the round has the terms %v", checkIn.Call, task, round.GetTerms())
		c.checkAdmission(checkIn.Call, s, task.Round, checkIn.Mandate, checkIn.Key)
	}
	for _, upload := range c.Uploads {
		if upload.Defect != "" {
			c.countCall("invalid-Upload", upload.Call)
			c.expectCondition("device/invalid-refused", upload.Outcome != trace.Succeeded, "upload with defect %q was accepted: %+v", upload.Defect, upload.Call)
			continue
		}
		c.countCall("Upload", upload.Call)
		if upload.Outcome == trace.Succeeded {
			c.checkAdmission(upload.Call, c.studies[upload.Study], upload.Round, upload.Mandate, upload.Key)
		}
	}
}

// checkAssignedConfig requires the round's query, or else the configuration with which the round opened.
func (c *checker) checkAssignedConfig(checkIn trace.CheckIn, round *v1.Round, config *v1.RoundConfig) {
	task, query := checkIn.Task, round.GetQuery()
	isEqual := task.ClipNorm == config.GetClipNorm() && task.MaxWeight == config.GetMaxWeight() &&
		task.LearningRate == config.GetDeviceLearningRate()
	if query != nil {
		isEqual = task.ParameterCount == query.GetValueCount() && bytes.Equal(task.QueryDefinition, query.GetDefinition()) && task.MaxWeight == 1
	}
	c.expectCondition("device/configuration", isEqual && task.QueryKind == query.GetKind(),
		"%+v assigned %+v, expected the query %v or the configuration %v", checkIn.Call, task, query, config)
}

// checkAdmission tests a call that an aggregator accepted. Its view includes
// the open position, and all that was committed freshnessTimeout before the call.
func (c *checker) checkAdmission(call trace.Call, s *study, roundNumber uint64, index uint32, key protocol.PublicKey) {
	round, m := getElement(s.rounds, roundNumber-1), getElement(s.mandates, uint64(index))
	if c.expectCondition("device/admission", m != nil && m.coversRound(round, round.GetOpenPosition(), round.GetOpenTimeMs()) && round.GetOpenPosition() < m.uncoveredPosition &&
		m.namesKey(key),
		"%+v admitted mandate %d to round %v, which it does not cover with this key: %+v", call, index, round, m) {
		known := c.getKnownPosition(call.LastSend - freshnessTimeout)
		c.expectCondition("P4/fresh-view", known < m.endPosition && m.patient.getExclusion(m.Study, known) == nil,
			"%+v admitted mandate %d of study %d over %v after its end or exclusion was known", call, index, s.GetId(), freshnessTimeout)
	}
}
