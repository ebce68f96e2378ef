# A query waited without explanation after `study resume --at`

- **Status:** fixed
- **Found by:** A tester, a model.
- **Symptom:** `study statistics` printed "Waiting for the next round of study heart, which lasts 3s", although no round opened for an hour.
- **Cause:** The command checked the reasons for which no round opens, but not the start time.
- **Fix:** It names that time, and keeps waiting.
- **Test:** `TestWaitingQueryNamesTheStudysStartTime`.
