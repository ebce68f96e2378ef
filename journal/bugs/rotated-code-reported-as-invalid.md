# An enrollment code that a new ledger secret cancelled was reported as invalid

- **Status:** fixed
- **Found by:** a review by a model.
- **Symptom:** The rejection was `bad_signature`, not `code_cancelled`.
- **Cause:** Only the MAC distinguished a code from a mistyped one, and nodes discard the previous secret. The Python library also lacked the name of that reason.
- **Fix:** From cluster version 3, four unused bits of a code hold the secret's generation modulo 16. A code whose MAC fails, and which names an earlier generation, is reported as cancelled.
- **Test:** `TestStoppedReplicaAdoptsTheSecretAndEarlierCodesEnd` now expects that reason, and failed without the fix.
- **Cost:** After a rotation, a code of another cluster, or one whose first digit is mistyped, can be reported as cancelled too.
