# The Go client sends its outbox in sequence

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A revocation that got no answer kept the later ones from being sent.
- **Cause:** `Observe` promises to run on the calling goroutine, so the calls ran there.
- **Fix:** Each entry has a goroutine, which passes its attempts to the caller's.
- **Test:** `TestResentRevocationsDoNotWaitForEachOther`.
- **Cost:** None.
