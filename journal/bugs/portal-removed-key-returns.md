# With the storage quota exceeded, a removed key returns

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** The page showed the enrollment form, and the next visitor had the patient's key.
- **Cause:** A removal needed a write, which failed.
- **Fix:** The page then deletes the record, which needs no quota. Until that succeeds, it says that the key is still stored. A replaced key is treated alike.
- **Test:** `TestRemovedKeyIsDeletedWhileQuotaIsExceeded`, which fails without the fix.
- **Cost:** None.
