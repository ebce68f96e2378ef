# Listing many large queries exceeded the response limit

- **Status:** fixed
- **Found by:** the independent tester that followed up leads, a model.
- **Symptom:** After about 600 large queries, `statement --study` and `study results` failed.
- **Cause:** A page of rounds was bounded only by count.
- **Fix:** With `allows_truncation`, a response ends after about 4 MiB and says so, and the Go client continues. It is optional because earlier clients take a short page for the last.
- **Test:** `TestRoundsWithLargeQueriesAreListedInBoundedResponses` failed without the server's part of the fix.
- **Cost:** Two new fields. Clients of earlier releases keep the error.
