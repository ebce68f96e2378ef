# During an upgrade, the owner's statement understates each mandate

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** 20 or 35 for mandates that had earned 60. The rest was in a line without an index.
- **Cause:** only upgraded replicas withhold a manifest, and the statement chose the kind of line for each version.
- **Fix:** once any manifest is withheld, the statement has only totals. A version whose count is withheld is an error, even if another replica described the study without that flag.
- **Test:** `TestStatementWithAWithheldManifestHasOnlyTotals`, which fails without the fix. The withheld count has no test, because it needs replicas of both releases.
- **Cost:** none.
