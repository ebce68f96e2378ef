# Search hides matches

- **Status:** fixed
- **Found by:** a model that used the pages as a new patient and researcher.
- **Symptom:** `covid19` did not find "COVID-19", and matches in the other list were not mentioned.
- **Cause:** the search compared punctuation, in one list.
- **Fix:** it ignores punctuation, and counts the other list's matches.
- **Test:** `TestSearchIgnoresPunctuationAndCoversBothLists`, seen to fail in Chromium with the fix removed.
- **Cost:** none.
