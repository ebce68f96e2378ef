# Two amendments in one round do not set an adapted clip norm

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** both were approved with `clip_norm` 2, and the next round had 1000.
- **Cause:** the ledger compared the last approved configuration with that of the open round, and so missed the one between them.
- **Fix:** an approval compares with the previously approved configuration, as the reviewer's list of changes does. A publication adapts a waiting configuration only if that has the round's clip norm.
- **Test:** `TestTwoAmendmentsInOneRoundSetTheAdaptedClipNorm`, which fails without the fix. `promisecheck` now expects the same rule.
- **Cost:** none.
