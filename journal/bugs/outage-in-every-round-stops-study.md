# An outage in every round stopped a study with mostly absent devices

- **Status:** fixed
- **Found by:** a reviewer of [the lead bound](../decisions/lead-bound.md), a model.
- **Symptom:** With 900 of 1,000 devices gone and an outage of 2.5% of each round, simulated rounds selected nobody.
- **Cause:** Each outage excused the absent devices anew. They held the level, so all others stayed beyond the bound.
- **Fix:** After four short rounds that refused most punctual devices, outages excuse nobody until they end. Ignoring them for only one round left empty rounds.
- **Test:** `TestOutageInEveryRoundDoesNotStopAMostlyAbsentStudy`. Without the fix, its rounds selected nobody.
- **Cost:** The absent devices fall behind, as they do without outages.
