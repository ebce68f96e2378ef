# `patient revoke --timeout 1s` was silent for 57 s

- **Status:** fixed
- **Found by:** an independent tester, a model.
- **Symptom:** With replicas that accept connections and answer no handshake, the command outlasted its timeout by 56 s.
- **Cause:** The timeout ends a command at a failed attempt, and a consent write waited at least 56 s for a handshake.
- **Fix:** `Options.WriteWaitTimeout`, which every command sets to `--timeout`, bounds those waits. Python and the phone library already have deadlines.
- **Test:** `TestAttemptAtASilentReplicaFailsAtTheWriteWaitTimeout`, which fails without the fix.
- **Cost:** None. An attempt still gets 3.5 s.
