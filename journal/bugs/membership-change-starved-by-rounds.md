# Round commands starve `node revoke` and other membership changes

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** with 40 short rounds and 100 ms per fsync, `node revoke` timed out after 30 s. It was never released.
- **Cause:** the first fix of [revoked-credential-delayed-body](revoked-credential-delayed-body.md) waited until no command of the highest priority was unapplied, and round commands share that priority.
- **Fix:** the change waits only for revocations of credentials.
- **Test:** `TestRoundCommandsDoNotStarveAMembershipChange`, which fails without the fix.
- **Cost:** none.
