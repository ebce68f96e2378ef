# An enrollment code that a new ledger secret cancelled is reported as invalid

- **Status:** open
- **Found by:** a review by a model.
- **Symptom:** The rejection is `bad_signature`, not `code_cancelled`.
- **Cause:** Only the MAC distinguishes a code from a mistyped one, and nodes discard the previous secret.
- **Fix:** The message now names this cause among the three possible ones, and the remedy. An exact reason needs the secret's generation in the code, or replicas that keep a secret which may be stolen. Neither was built.
- **Test:** Reproduced with processes: `patient invite`, `node rotate-secret ledger`, then redeem the code. `test/knownbugs/rotated_code_reported_as_invalid.py` shows it.
- **Cost:** None.
