# A second person's FHIR Observations are published

- **Status:** fixed, but some linked records of one person are refused
- **Found by:** An independent tester, a model, [against pandas](../measurements/reference-samples-and-graphs.md).
- **Symptom:** Observations of `Patient/p2` beside `Patient/p1`, in another file, or with a subject that is an identifier, entered a query.
- **Cause:** Subjects were compared only within a file, only as references, and never with the Patient.
- **Fix:** Every subject must be a Patient resource of the import, by ID, URL or identifier. Without any Patient, all must be equal. An Apple export's clinical records name the patient once per provider, so only each file is checked there.
- **Test:** `TestObservationsOfASecondPatientAreRefused`.
- **Cost:** One person's files from two providers need both Patient resources. Two people who each have a Patient, in separate files, differ only by their dates of birth: nothing else in FHIR separates them from one person at two providers.
- **Regression:** A second tester had five valid exports of one patient refused: a laboratory's reference beside a known identifier, a contained Patient, a merged record, a shared identifier, and a device as subject. The test now has each.
  The correction merged Patients that share any identifier or link, and the tester then published a twin's readings through a family's insurance number. A name now leads to all Patients that have it, and a file's resources must have one in common.
  A third tester published a contained twin's readings, and those of `Patient/1042` beside the record number 1042. Different values in one identifier system now separate two Patients, and an identifier never equals an ID.
  One person's records that are linked by `seealso`, or merged more than once, are refused if one file has several of their Patients: `TestKnownBugRecordThatWasMergedTwiceIsRefused`.
