// Package rules checks a trace against the documented promises. It replays the
// exported log through its own model of the ledger, which was written from the
// documentation, and compares every recorded reply with that model.
package rules

import (
	"fmt"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// Documented limits.
const (
	maxClockOffset   = 250 * time.Millisecond
	freshnessTimeout = 2 * time.Second
)

const maxExampleCount = 5

// Rule is the result of one rule over a trace.
type Rule struct {
	CheckCount     int      `json:"check_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// Report is the verdict on a trace.
type Report struct {
	// Rules is keyed by rule name, which begins with the promise.
	Rules map[string]*Rule `json:"rules"`
	// Counts describes the operations, faults and ledger events of the run.
	Counts         map[string]int `json:"counts"`
	ViolationCount int            `json:"violation_count"`
}

type checker struct {
	*trace.Trace
	ledger
	report *Report
	// observations are sorted by time, with nondecreasing positions.
	observations []observation
}

// CheckTrace returns the verdict on t.
func CheckTrace(t *trace.Trace) *Report {
	c := &checker{Trace: t, report: &Report{Rules: map[string]*Rule{}, Counts: map[string]int{}}}
	c.replayLog()
	c.collectObservations()
	c.checkWrites()
	c.checkCommands()
	c.checkLedgerTime()
	c.checkAudits()
	c.checkProofs()
	c.checkReads()
	c.checkDevices()
	c.checkAppointments()
	c.checkAggregates()
	c.checkAcceptedUpdates()
	c.checkCosignatures()
	c.checkAvailability()
	c.checkProgress()
	c.checkReplicas()
	for _, call := range t.ForbiddenCalls {
		c.countCall("forbidden", call)
		c.expectCondition("access/role", call.Outcome != trace.Succeeded, "forbidden call succeeded: %+v", call)
	}
	for _, call := range t.RevokedCalls {
		c.countCall("revoked", call)
		c.expectCondition("credentials/revoked-is-refused", call.Outcome != trace.Succeeded, "call with a revoked credential succeeded: %+v", call)
	}
	for _, check := range t.StopChecks {
		c.expectCondition("operations/safe-to-stop", !check.IsSafe || 2*check.RemainingCount > check.ReplicaCount, "a stop that leaves no majority was called safe: %+v", check)
	}
	c.report.Counts["max-recorder-stall-ms"] = int(t.MaxStall.Milliseconds())
	return c.report
}

// expectCondition counts a check of the named rule, and returns condition.
func (c *checker) expectCondition(name string, condition bool, format string, arguments ...any) bool {
	rule := c.report.Rules[name]
	if rule == nil {
		rule = &Rule{}
		c.report.Rules[name] = rule
	}
	rule.CheckCount++
	if !condition {
		rule.ViolationCount++
		c.report.ViolationCount++
		if len(rule.Examples) < maxExampleCount {
			rule.Examples = append(rule.Examples, fmt.Sprintf("%.900s", fmt.Sprintf(format, arguments...)))
		}
	}
	return condition
}

func (c *checker) countCall(name string, call trace.Call) {
	c.report.Counts["calls/"+name+"/"+[]string{"unknown", "succeeded", "refused"}[call.Outcome]]++
}
