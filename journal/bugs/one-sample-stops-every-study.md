# One unusable sample stops every study of a device

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a laboratory value `< 5`, a wrong unit, a year of birth or one damaged ECG refused the whole import.
- **Cause:** an error of a sample was an error of the file.
- **Fix:** the store keeps the latest defect of each code, and refuses only the terms that may read that day. Skipping the sample would bias a mean or a minimum silently.
- **Test:** `TestUnusableSampleBlocksOnlyTheStudiesThatMayReadIt`.
