# With the storage quota exceeded, another tab keeps a removed key and signs with it

- **Status:** open
- **Found by:** a tester of the fixes, a model.
- **Symptom:** the patient removed the key in one tab and kept consent. Another open tab kept the key, and granted a study.
- **Cause:** a tab whose storage has failed ignores the other tabs' broadcasts.
- **Fix:** none was attempted. The removal already causes a `storage` event, which could clear that tab.
- **Test:** `test/knownbugs/portal_removed_key_stays_in_other_tab.py` shows it.
- **Cost:** none.
