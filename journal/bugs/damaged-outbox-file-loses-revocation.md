# A damaged file of the outbox loses its revocation

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A truncated pending file stopped training, but nothing sent its revocation. An empty answered file was ignored, so no restored cluster would have received it.
- **Cause:** The file was the only copy.
- **Fix:** `copies/` has each entry again, and is read only in place of a damaged file, so an earlier release that deletes a pending file leaves nothing to resend. A damaged answered file without a copy is reported like a pending one.
- **Test:** `TestPendingRevocations/*/truncated_file`, `empty_answered_file`, and `test_copy_replaces_a_damaged_file`.
- **Cost:** One more synced file for each revocation and each answer.
