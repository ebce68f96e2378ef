# `--discard` did not fence a cluster in its own archive

- **Status:** fixed
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** A truthfully discarded cluster started later, and served with a mandate that its replacement had revoked.
- **Cause:** An archive without log objects was skipped, and that is the archive of every cluster that never started.
- **Fix:** Every reachable [linked archive](../decisions/complete-restore.md#other-restores-of-the-same-history) of a replaced cluster gets the fence. The command reads it again afterwards, in case that cluster had started meanwhile.
- **Test:** `TestDiscardNeedsTheArchiveOfTheSuccessorAndFencesIt`.
- **Cost:** That location gets three small objects.
