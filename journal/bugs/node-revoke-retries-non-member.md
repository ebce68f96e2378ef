# `node revoke` waited 10 to 20 s needlessly

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** Revoking a replica took 10.6 s instead of 0.7 s. For a removed one it took 20.2 s, of which 10 s preceded the revocation.
- **Cause:** A regression of [the repeated removal](stall-fails-removal.md). `Replica.RemoveMember` refuses a non-member with `invalid_argument`, and the command repeated that refusal too.
- **Fix:** A failed removal is complete if the ledger no longer lists the member. The same revocations took 0.2 and 0.1 s, in one run.
- **Test:** `TestRemovalOfANonMemberIsNotRepeated`.
- **Cost:** One more read for each refusal.
