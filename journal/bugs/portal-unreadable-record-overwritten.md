# Changes made while IndexedDB is unreadable delete another patient's key

- **Status:** fixed
- **Found by:** a model that tested the portal independently.
- **Symptom:** A second patient used the browser while its record was unreadable. When the storage recovered, their key removal and their outcomes were applied to the owner's record.
- **Cause:** Unsaved changes were replayed on whichever record appeared.
- **Fix:** Every change applies only to the patient and key generation for which it was made. A change of owner closes the open dialog. The second patient's pending revocation is still sent, under a notice that names no study.
- **Test:** `TestChangesOfAnotherPatientAreNotAppliedToUnreadableRecord`, which fails without the fix.
- **Cost:** None.
