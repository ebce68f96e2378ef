# While contributions are unreadable, the portal cannot use a recovery code

- **Status:** fixed
- **Found by:** a model that tested the clients independently, and read the portal's code.
- **Symptom:** while audits with contributions failed, as with an unreachable bucket, a recovery code could not open the record, and so could not revoke.
- **Cause:** every audit request of the page asked for contributions.
- **Fix:** recovery asks for none. A refresh falls back to the consent history, says that contributions cannot be read, and asks for them again in the background.
- **Test:** `TestRecoveryCodeRevokesWhileContributionsAreUnreadable`, which fails without the fix. Its proxy fails the requests; it has no bucket.
- **Cost:** during an outage, a refresh makes up to two requests. If the page first sees a restore in this state, it does not count the lost contributions of surviving mandates.
