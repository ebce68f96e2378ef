# A stopped learner stopped ledger time beside a single voter

- **Status:** fixed
- **Found by:** the tester of the ledger fixes, a model, from the code.
- **Symptom:** The clock was unconfirmed, which stops rounds, although a majority of the voters ran. Three voters and a learner, with one of each down, did the same.
- **Cause:** The [clock quorum](clock-quorum-accepts-half.md) had become a strict majority of voters and learners.
- **Fix:** Exactly half suffice if they all agree, include a majority of the voters, and no other clock is reachable.
- **Test:** `TestStoppedLearnerDoesNotStopLedgerTime` failed without the fix.
- **Cost:** A majority of equally wrong voters sets the time while all other members are down, as without the learner.
