# The portal deletes the copy of a revocation that no server has received

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** After the browser had replaced a corrupt IndexedDB database, the open page stopped sending a revocation, deleted its `localStorage` copy, and lost the key.
- **Cause:** Absence from the record counted as an answer, and an empty record replaced the state in memory.
- **Fix:** A revocation is sent from memory, after at most 500 ms of waiting for IndexedDB, until this tab has an answer or the record lists its nonce as settled. Only then is the copy deleted.
  The page recognizes a recreated record by its `recordId`, and stores its state again. It does not if `localStorage` was cleared too, because the patient then wants the key gone.
  A first attempt did not wait at all, and read the copies only after the first view. A browser that quit at the first request then reopened with "Taking part" for a moment.
- **Test:** `TestKeyAndRevocationOutlastLostDatabase`, `TestClearedSiteDataLosesKeyButNotRevocation`, `TestRevocationIsSentWhileStorageHangs` and `TestFirstViewShowsRevocationThatOnlyLocalStorageHas`. All fail without the fix.
- **Cost:** The record gains `recordId` and `settledNonces`, and `localStorage` gains `storageId`.
