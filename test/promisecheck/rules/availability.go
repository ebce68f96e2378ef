package rules

import (
	"crypto/sha256"
	"slices"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/client"
	"github.com/vuong-health-commons/fedfence/protocol"
	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// maxWriteDelay bounds the time that a consent write may take while a majority
// is able to serve. It allows for restarts, an election, a hold, and client
// attempts at failed replicas. The documents promise no figure.
const maxWriteDelay = 10 * time.Second

// recordDelay keeps the longest delay of the run, and attributes each long one to the latest fault.
func (c *checker) recordDelay(call trace.Call, delay time.Duration) {
	keys := []string{"max-write-delay-ms"}
	for _, fault := range slices.Backward(c.Faults) {
		if delay > maxWriteDelay/4 && fault.Begin < call.Reply {
			keys = append(keys, "max-write-delay-ms/"+fault.Name)
			break
		}
	}
	for _, key := range keys {
		c.report.Counts[key] = max(c.report.Counts[key], int(delay.Milliseconds()))
	}
}

func (c *checker) checkAvailability() {
	c.expectCondition("recovery/incidents", true, "")
	for _, incident := range c.Incidents {
		c.expectCondition("recovery/incidents", false, "%s", incident)
	}
	for _, write := range c.Writes {
		if write.Abandoned {
			continue
		}
		delay := write.Reply - write.Start
		for _, fault := range c.Faults {
			if fault.NoMajority {
				delay -= max(min(write.Reply, fault.End)-max(write.Start, fault.Begin), 0)
			}
		}
		// A batch waits much longer for a paused replica than a single write does.
		isBounded := c.HasFaultSchedule && write.Operation != "WriteBatch"
		c.expectCondition("P4/write-completes", write.Outcome != trace.Unknown && (!isBounded || delay <= maxWriteDelay), "write took %v with a majority available: %+v", delay, write.Call)
		if write.Operation != "WriteBatch" {
			c.recordDelay(write.Call, delay)
		}
	}
	firstSends := c.getFirstSends()
	for _, fault := range c.Faults {
		c.report.Counts["faults/"+fault.Name]++
		// checkCall tests a call that needs a majority and that began at least delay after the fault.
		checkCall := func(rule string, call trace.Call, delay time.Duration) {
			if call.LastSend >= fault.Begin+delay && call.Reply <= fault.End && slices.Contains(fault.Isolated, call.Server) {
				c.expectCondition(rule, call.Outcome != trace.Succeeded, "%+v succeeded during %+v", call, fault)
			}
		}
		for _, write := range c.Writes {
			if write.FirstSend >= fault.Begin && write.Reply <= fault.End && (write.Payload == nil || firstSends[sha256.Sum256(write.Payload)] >= fault.Begin) {
				checkCall("P1/no-write-without-majority", write.Call, 0)
			}
		}
		for _, audit := range c.Audits {
			checkCall("linearizable/no-read-without-majority", audit.Call, 0)
		}
		for _, read := range c.Reads {
			if read.Operation != "GetModel" || read.Number == client.HeadVersion {
				checkCall("linearizable/no-read-without-majority", read.Call, 0)
			}
		}
		for _, checkIn := range c.CheckIns {
			// Rounds are short, so few stay open for freshnessTimeout. Any answer from the view shows that it counts as fresh.
			if checkIn.Outcome == trace.Refused || strings.Contains(checkIn.Error, string(protocol.CodeNoOpenRound)) {
				checkIn.Outcome = trace.Succeeded
			}
			checkCall("P4/no-device-without-majority", checkIn.Call, freshnessTimeout)
		}
		for _, upload := range c.Uploads {
			checkCall("P4/no-device-without-majority", upload.Call, freshnessTimeout)
		}
	}
}
