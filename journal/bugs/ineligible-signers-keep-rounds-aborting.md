# A study with many ineligible signers keeps aborting rounds

- **Status:** open
- **Found by:** a reviewer, a model.
- **Symptom:** Once its eligible patients have spent their budgets, the study opens and aborts rounds until its owner pauses it.
- **Cause:** The ledger cannot tell an ineligible patient from an absent one.
- **Fix:** None. [One attempt](../remaining-faults.md) stalled returning phones, and disclosed that a later signer had contributed.
- **Test:** None.
- **Cost:** Each such round costs two records, and no budget or payment.
