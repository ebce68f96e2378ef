# Slow `ListStudies` readers held all public read slots

- **Status:** fixed
- **Found by:** the independent tester of the area "leads", a model.
- **Symptom:** Half of the audits got status 503.
- **Cause:** A call kept its slot while it waited for memory, and all public reads shared the slots.
- **Fix:** Audits and lists have separate lanes, and a call gives up its slot while it waits for memory or for its client (03b5111).
- **Test:** `TestSlowReadersOfTheCatalogDoNotBlockOthers` and `TestFullPoolDelaysNoOtherLaneOrRole`. The case passes.
  The second test fails if all reads share a lane. Both pass if a waiting call keeps its slot, so `TestCallThatWaitsForMemoryHoldsNoSlot` and `TestCallHoldsNoSlotWhileItWritesItsResponse` were added. Each fails without its release of the slot.
- **Cost:** Under contention, a public response that takes more than 1 s may lose its connection.
