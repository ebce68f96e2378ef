# A restarted replica resubmitted a failed key replacement, which undid a later one

- **Status:** fixed, before any release
- **Found by:** the tester of the [previous fix](resubmission-omits-registrar-commands.md), a model.
- **Symptom:** A `patient rotate-key` timed out with its entry only in the leader's log. After a second one was acknowledged, the old leader restarted and resubmitted the first. The acknowledged key no longer worked.
- **Cause:** That fix also saved the key replacements of uncommitted entries, which have no key generation.
- **Fix:** Only committed replacements are resubmitted. A generation from the local ledger would protect the later replacement, but a failed one could still install a key that nobody kept, after a plain outage.
- **Test:** `TestStartSavesTheRevocationsOfUncommittedEntries` failed without the fix.
- **Cost:** After a rollback without an archive, a replacement in the other holder's very last entries stays lost.
