# A retried publication gave no turn to a contributor

- **Status:** fixed
- **Found by:** a model that read the code after one violation of `appointments/turn-counts` on a machine with a load average of 570. That trace was lost, so this is a cause that fits, and not a proven one.
- **Symptom:** a version includes a patient whose turn count does not rise, so the patient gains one turn. Manifests, audits and payments are right.
- **Cause:** a publication computed its `TurnUpdate` once, in its first attempt. If a slow aggregator's last copies or tally reach its mirror only after that, a retry adopts and includes the updates.
- **Fix:** a retry computes the `TurnUpdate` again if the set of selected mandates has changed.
- **Test:** `TestRetryGivesATurnToAnUpdateThatItAdopts`.
- **Cost:** one union and one comparison of bitmaps for each attempt.
