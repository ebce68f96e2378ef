# A learner passed /readyz

- **Status:** fixed
- **Found by:** a model, from the code.
- **Symptom:** A rolling restart that waited for `/readyz` could stop a voter while another replica was still a learner, which left no majority until that voter returned.
- **Cause:** The check asked only whether the replica serves and has a leader.
- **Fix:** It fails for a non-voter that is not a gateway. `fedfence up` still starts with a learner, because one that cannot be promoted must not keep the cluster down. Only `safe-to-stop` checks the history.
- **Test:** `TestOnlyVotersAndGatewaysAreReady`.
- **Cost:** A load balancer that uses `/readyz` sends a learner no reads.
