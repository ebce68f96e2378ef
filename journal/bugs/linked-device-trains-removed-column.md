# A linked device reads a removed column if no participant used the earlier mandate

- **Status:** fixed
- **Found by:** a review by a model.
- **Symptom:** A linked device fetched a mandate, an amendment removed a column, and the patient granted again before the first run. `ReadField` or `read_field`, which receive no columns, were then called.
- **Cause:** [The earlier fix](unadopted-grant-trains-removed-column.md) recorded columns when a device signs a grant, which a linked device never does.
- **Fix:** Go and Python record the columns of the stored mandates before and after each `SyncMandates` or `sync_mandates`. A revocation records those of the mandates that it discards after it is sent, which a second tester found missing. An upgrade from 1f132b5 [is a separate bug](upgraded-linked-device-trains-removed-column.md). A device cannot know a mandate that it never fetched, so its app must still check the terms of its first one.
- **Test:** `TestLinkedDeviceDoesNotReadARemovedColumnOfAnUnusedMandate` and `test_linked_device_does_not_read_a_removed_column_of_an_unused_mandate`, which failed without the fix.
- **Cost:** Every linked device has `FILE.columns`, and reads it for each mandate at each synchronization.
- **Later:** the stored columns and their Go tests were [replaced](../decisions/readers-without-columns.md).
