# The portal resends a revocation that was reported as refused, and ends a later grant

- **Status:** open
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the page of 116244a reported a revocation as refused. The patient revoked elsewhere and granted again. The new page then resent it, which ended the new mandate.
- **Cause:** the fix of [portal-downgrade-before-registration](portal-downgrade-before-registration.md) signs such a revocation again, whatever its age.
- **Fix:** none was attempted. That fix stays, because a lost revocation is worse. The page could resend only if a fresh audit still has the same mandate.
- **Test:** `test/knownbugs/portal_refused_revocation_ends_later_grant.py` shows it.
- **Cost:** none.
