# Exact counts show whether a patient has any record, in a private study without criteria

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** Six patients signed one at a time, three of them with an empty diary. The researcher's contributor counts were 3, 4, 4, 4, 5, 5, 6, which identifies all six.
- **Cause:** `Participant.decideEligibility` lets a device without criteria wait for its first record, and `consent.RevealsEligibility` withholds counts only under criteria. Withholding them in every private study would also close the three Python disclosures that rest on exact counts.
- **Test:** `TestKnownBugDeviceWithoutRecordsIsAbsentFromAPrivateStudy`, an expected failure, which covers the device's absence and not the counts.
