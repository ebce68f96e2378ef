# Devices never left an aggregator that could not select them

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** With one aggregator cut off from its peers, every round had 13 of 24 devices.
- **Cause:** A session returned `unavailable` as an outcome with status 200, and devices change servers only after a refused request.
- **Fix:** A session whose outcomes are all `unavailable` is refused with status 503. Beside another outcome it stays an outcome, so that one broken study delays no other; its retry is then refused.
- **Test:** `TestSessionIsRefusedIfOnlyAnotherAggregatorCanServeIt`, which fails without the fix.
- **Cost:** None known.
