# An open tab ignores a revocation that another stored only in `localStorage`

- **Status:** fixed
- **Found by:** a model that tested the fixes of the portal independently.
- **Symptom:** After the revoking tab was closed, the other sent nothing until a reload.
- **Cause:** The copies were read only when the page loaded.
- **Fix:** They are read at each `storage` event and each change of the state.
- **Test:** `TestOpenTabSendsRevocationThatAnotherTabStoredOnlyInLocalStorage`, which fails without the fix.
- **Cost:** None.
