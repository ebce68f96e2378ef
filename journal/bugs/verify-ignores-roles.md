# `verify` accepts commands from a role that may not send them

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** A signed export in which a researcher approved or reinstated their own study, replaced a patient's key or revoked a credential verified. A running ledger refuses these calls, so only a defective or dishonest one writes such a record.
- **Cause:** `applyEntry` in `internal/audit` compares a credential's role with its command only for exclusions.
- **Test:** `test/knownbugs/verify_ignores_roles.py`, an expected failure.
