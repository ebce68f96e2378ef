# With the storage quota exceeded, another tab keeps a removed key and signs with it

- **Status:** fixed
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the patient removed the key in one tab and kept consent. Another open tab kept the key, and granted a study. Such a tab also kept the key after a replacement or another patient's login, and kept resending a revocation that another tab's acknowledged one had covered.
- **Cause:** a broadcast only told the other tabs to read the record, which a tab whose storage has failed does not do.
- **Fix:** broadcasts now name the removed key, and carry the ledger's answer to each revocation. A tab that can read but not write also checks the record's owner every second, which covers tabs of earlier releases. The removal is not queued as an unsaved change, which would delete the key of a later login. Closures and grants reach such a tab as they reach another browser, in its next audit.
- **Test:** the three tests in `test/browser/portal_tabs_test.go`, which fail without the fix.
- **Cost:** one more read per second while the storage fails.
