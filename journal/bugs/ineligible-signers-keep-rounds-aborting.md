# A study with criteria keeps aborting rounds after its budgets are spent

- **Status:** a documented limit
- **Found by:** a reviewer, a model.
- **Symptom:** Once its eligible patients have spent their budgets, the study opens and aborts rounds until its owner pauses it.
- **Cause:** The ledger cannot tell an ineligible patient from an absent one. It also never stops a private study with criteria for spent budgets, because only eligible patients spend them, and the stop would disclose that.
- **Fix:** None is known that discloses nothing, so the diagnostic `round_aborted` tells the owner how many rounds in a row were aborted. [One attempt](../measurements/remaining-faults.md) stalled returning phones, and disclosed that a later signer had contributed. An ineligible device never names the study, so the servers have the same inputs as if an eligible one were offline. Any rule that stops the rounds thus also stops them for an absent patient, and a resumption at that patient's check-in would show the researcher that a remaining signer is eligible.
- **Test:** `TestSecretThresholdSurvivesANewCoordinatorAndARotation` checks the count.
- **Cost:** Each such round costs two records, and no budget or payment.
