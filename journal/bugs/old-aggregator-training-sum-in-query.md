# A query published the training updates of an aggregator of the first release

- **Status:** fixed
- **Found by:** An independent tester, a model.
- **Symptom:** An evaluation of 600 records reported about 10^12.
- **Cause:** That release ignores a round's query, and the coordinator checked only the length of its sum.
- **Fix:** In a query round, the coordinator ignores a share without a process ID. Every release that knows queries sends one. A new field that names the query would also have excluded 1f132b5 during a rolling upgrade.
- **Test:** `TestQueryOmitsTheShareOfAReleaseWithoutQueries`, which fails without the fix.
- **Cost:** The devices that such an aggregator selects are missing from the query.
