# A write waits for 112 s after its hedge has ended

- **Status:** fixed
- **Found by:** a tester, a model.
- **Symptom:** A replica held a revocation without an answer. If the hedge was declined or lost its race more than 1.5 s into the write, the Go client tried no other replica until the first attempt's timeout of 112 s.
- **Cause:** An attempt signals once that it is slow. With three voters the open hedge left no room for a third attempt then, and its end counted as no failure, so nothing started one. Python computes the next start from the open attempts, and is not affected.
- **Fix:** If an attempt has been slow, another starts 0.75 s after a hedge ends without a request.
- **Test:** `TestWriteReplacesAHedgeThatEndsAfterTheFirstAttemptIsSlow`.
