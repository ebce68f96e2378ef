# On a link that carries its training, a private study never passes its standardization

- **Status:** open
- **Found by:** An independent tester, a model, on real processes.
- **Symptom:** With 8,707 parameters, a cohort of 200, rounds of 5 s and a link of 6 Mbit/s, 29 of 29 rounds aborted, and `study show` blamed offline or ineligible devices. With `standardize: false`, every round published.
  With `min_contributors` of 20 or 50, the query published from 15 to 32 of 212 records, and fixed the study's scales. One run gave a mean age of 69 ± 51 for 55.
- **Cause:** By the code, a query's download has the exact weights, and private training's has 4 to 8 bits of each. A query's cohort is [not reduced](stale-cohort-limit-truncates-query.md), and the initial query repeats after every abort.
- **Fix:** None was tried. A built-in model's standardization needs no weights, so its download could round them.
- **Test:** `TestKnownBugQueryDownloadsFourTimesAsMuchAsPrivateTraining`, an expected failure, which shows the cause.
