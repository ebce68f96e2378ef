# The command line blamed a missing majority for a bucket outage or a quota

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** a read of an evicted model during a bucket outage ended with "A majority of the ledger replicas must be running". So did a registrar's command beyond its limit of rejections.
- **Cause:** the command line added that hint to every `unavailable` answer, and replicas reported an unreachable bucket as an internal failure.
- **Fix:** the hint is omitted if a replica reports another cause, and replicas name the object store. A stalled bucket gives only timeouts, like a missing majority, so the hint names both.
- **Test:** `TestMajorityHintIsOmittedIfAReplicaReportsAnotherCause` fails without the fix.
- **Cost:** the choice of the hint depends on the text of the replicas' errors.
