# Anonymous `ListStudies` calls exhausted memory

- **Status:** fixed
- **Found by:** an earlier report or review.
- **Symptom:** 400 calls for 200 studies of 32 KB raised a replica's memory beyond the case's limit of 400 MB. It now grows by 136 MB.
- **Cause:** The list had no pages, and was charged to the budget only after it was built.
- **Fix:** Pages, and memory that is reserved before encoding (03b5111). That commit refused unpaged lists above 4 MiB, which failed the case and broke earlier clients at that size. The limit is now 16 MiB, which fits the lane's memory.
- **Test:** `TestStudiesArePagedAndAWholeListIsNeverTruncated`, `TestSlowReadersOfTheCatalogDoNotBlockOthers` and `TestPublicReadHoldsNoResponseWhileItWaitsForMemory`.
  The first fails without pages, and the last if a waiting read keeps its response.
- **Cost:** Above 16 MiB a client must ask for pages.
