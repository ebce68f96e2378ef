package rules

import (
	"crypto/sha256"
	"strings"
	"time"

	"github.com/vuong-health-commons/fedfence/test/promisecheck/trace"
)

// checkCosignatures complements checkProofs, which ties each checkpoint to the final log.
func (c *checker) checkCosignatures() {
	if c.Witness == nil {
		return
	}
	sendTimes := map[uint64]time.Duration{}
	for _, write := range c.Writes {
		if position := c.writeRecords[sha256.Sum256(write.Payload)].GetPosition(); sendTimes[position] == 0 || write.FirstSend < sendTimes[position] {
			sendTimes[position] = write.FirstSend
		}
	}
	rootsBySize := map[string]string{}
	for _, proof := range c.Proofs {
		_, checkpoint, _ := strings.Cut(proof.File, "\n\n")
		isCosigned := c.Witness.CheckCosignatures(checkpoint).IsCosigned
		if proof.IsFinal {
			c.expectCondition("witness/confirms-after-faults", isCosigned, "position %d stayed unconfirmed: %+v", proof.Position, proof.Call)
		}
		if lines := strings.Split(checkpoint, "\n"); isCosigned {
			c.report.Counts["receipts/cosigned"]++
			earlier, isKnown := rootsBySize[lines[1]]
			rootsBySize[lines[1]] = lines[2]
			c.expectCondition("witness/one-history", !isKnown || earlier == lines[2], "tree size %s was cosigned with the roots %s and %s", lines[1], earlier, lines[2])
		}
		for _, fault := range c.Faults {
			if fault.NoWitnessMajority && proof.Outcome == trace.Succeeded && fault.Begin < sendTimes[proof.Position] && proof.Reply < fault.End {
				c.expectCondition("witness/no-confirmation-without-majority", !isCosigned, "position %d was confirmed during %+v", proof.Position, fault)
			}
		}
	}
}
