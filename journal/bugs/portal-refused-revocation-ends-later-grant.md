# The portal resends a revocation that was reported as refused, and ends a later grant

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the page of 116244a reported a revocation as refused. The patient revoked elsewhere and granted again. The new page then resent it, which ended the new mandate.
- **Cause:** the fix of [portal-downgrade-before-registration](portal-downgrade-before-registration.md) signed such a revocation again, whatever had happened since.
- **Fix:** the page decides once, per study, with its first fresh audit. If the study has a revocation that the browser had not seen before the refusal, the mandate after it is the later decision, and the refusal stays on screen. Any other mandate is revoked. That includes one that was granted elsewhere without a revocation before it: the old page stored no time, so their order is in doubt. If a page of 1f132b5 has refreshed the stored audit since, every revocation of the study counts as unseen.
- **Test:** `TestRefusedRevocationOfVersion1EndsNoGrantThatFollowsLaterRevocation`. Its three cases with a later grant fail without the fix. The libraries had [a related bug](rejected-revocation-resent-after-lock.md).
- **Cost:** such a revocation waits for one audit.
