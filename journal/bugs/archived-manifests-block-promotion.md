# With a lost segment of versions and manifests in an archive tier, a wiped replica stayed a learner

- **Status:** fixed
- **Found by:** a tester (a model) of [the fix for such a segment's models](lost-version-segment-loses-model-copies.md), of which it was a regression.
- **Symptom:** The replica did not vote until the objects had left the archive tier.
- **Cause:** A promotion waited for a complete file check, which now reads those manifests.
- **Fix:** A promotion needs a check of all files that can be listed. It never waited for older models.
- **Test:** `TestManifestsInAnArchiveTierDoNotBlockAPromotion` failed without the fix. In the tester's script the replica is promoted.
- **Cost:** `status` still fails until the manifests are readable, because the replica cannot tell which models it lacks. That script therefore still ends with a failure.
