# One device's slow uploads stopped another study

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** Unfinished uploads of nine ended rounds filled the upload budget.
- **Cause:** An upload was screened only at its start, and the limit of four counted by ticket.
- **Fix:** While an upload waits for memory, the holders are screened again, and those with a final refusal are evicted. The limit counts by mandate and round, so more device keys add nothing. [Several mandates](slow-uploads-of-several-mandates.md) could still fill the budget while their rounds were open.
- **Test:** `TestSlowUploadYieldsItsMemoryOnceItsRoundHasEnded`, which fails without the fix.
- **Cost:** One ticket check per holder and 100 ms while the budget is full.
- **The case's set-up:** `/v2/check-in` is gone. A copy with a client of `/v3/session` passes. The tests above replace the case, as checked by another tester, a model.
