# A removed column is read if no participant used the earlier grant

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** A grant, the removal of a column and a second grant all preceded the first run, or an upgrade from 1f132b5. `fit` was then called, and its update accepted.
- **Cause:** [The first fix](regrant-trains-removed-column.md) recorded columns only when a participant adopted a mandate.
- **Fix:** Go and Python also record them when they sign a grant, with those of the stored mandate that it supersedes. A linked device signs nothing, and needed [another fix](linked-device-trains-removed-column.md).
- **Test:** `TestRemovedColumnOfAnUnusedGrantIsNotRead`, which failed without the fix, and `test_removed_column_of_an_unused_grant_is_not_read`.
- **Cost:** Each grant from an identity file also writes `FILE.columns`.
- **Later:** the stored columns and their Go tests were [replaced](../decisions/readers-without-columns.md).
