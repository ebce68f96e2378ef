# `study list` without a credential ignored the stored servers

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** After all replicas had moved in turn, it reached none, although `status` had stored their addresses.
- **Cause:** Only commands with a credential used [the staff's list](patient-commands-forget-server-list.md).
- **Fix:** Every command uses it, except those that act as a patient. Their file has its own list, which an older one of the staff would override.
- **Test:** `TestClientsFollowServersThatMoveInTurn`.
- **Cost:** None.
