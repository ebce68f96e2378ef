# In an upgrade from 116244a, the last old aggregator never finishes its drain

- **Status:** open. Its case fails on cluster version 4, and no fix was tried
- **Found by:** An independent tester, a model.
- **Symptom:** With an active study whose owner's credential was revoked, it still ran 60 s after SIGTERM. It held no update, and the others served.
- **Cause:** An upgraded aggregator does not coordinate such a study. The old one does not know that rule, and waits for a successor.
- **Test:** None yet.
