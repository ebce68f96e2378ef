# A second approval in one round retires mandates at once

- **Status:** fixed
- **Found by:** a reviewer, a model, as the remainder of [another bug](lower-budget-empties-open-round.md).
- **Symptom:** One approval leaves patients without budget, and a second one lowers the charge. The open round then excludes their updates.
- **Cause:** Deferred retirements were derived from the current terms, so they had to apply before a lower charge could cancel them.
- **Fix:** From cluster version 3, such an approval stores the mandates that it would revive. They cover the open round, and its publication or the next `OpenRound` retires them. Meanwhile audits and counts report that they need a signature.
- **Test:** `TestLowerChargeNeitherRevivesAMandateNorExcludesItFromTheOpenRound`, which failed without the fix, and includes restarts and a replay. It replaces a variant that asserted the bug. One script with real processes did not reproduce the bug.
- **Cost:** One permanent row of 17 bytes, and a map entry, for each such mandate.
