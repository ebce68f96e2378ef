# An ECG gets the label of an earlier one, or one in another language

- **Status:** fixed
- **Found by:** a tester (a model).
- **Symptom:** a recording without a classification was labelled `atrial_fibrillation` like the one before it. A German or Vietnamese export, or one inconclusive result, refused all records as an undeclared class.
- **Cause:** `latest` took any earlier classification in its window, and the importer kept the translated text.
- **Fix:** a classification must overlap its recording. The importer maps the stems of the two conclusive results, and omits any other. The stems are model-written, and no translated export was available to check them.
- **Test:** `TestRecordingWithoutAClassificationHasNoLabel`, `TestECGClassificationIsTheSameInEachLanguage`.
