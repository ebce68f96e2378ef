# A replica that is built with cgo keeps gaining memory

- **Status:** open
- **Found by:** a model that repeated the [earlier measurement](../growth.md#memory) for longer.
- **Symptom:** In `many_versions.json`, lengthened to 1,500 s, the three replicas' anonymous memory was 80 to 91 MiB at 60 s, 132 to 139 at 721 s, and 171 to 191 at 1,503 s, after 108,106 versions. The machine was overloaded, and the run missed its expectations and had short cohorts.
- **Cause:** With cgo, Pebble allocates cache blocks with `calloc`. glibc gives each thread an arena, which stays at its peak size after a compaction frees the blocks. From 60 s to 570 s of that workload, one replica grew from 89 to 140 MiB, and its Go runtime by 9 MiB. Its block cache held under 7 MB in each sample up to 450 s, when about 30 arenas held 0.8 to 1.8 MiB each.
  So the expected limit is the number of arenas times the cache's peak. No run reached a limit.
- **Fix:** None. The release archives are built without cgo, and an earlier such build was flat. In the test, `MALLOC_ARENA_MAX=1` reduced the growth from 158 MiB to 1 MiB, but it [costs about 40% of the rate of parallel audits](../growth.md#memory). `MALLOC_TRIM_THRESHOLD_=131072` left 152 MiB.
  `malloc_trim` after each scan left 14 MiB. It was not adopted, because it locks each arena, and its effect on the latency of revocations with a full cache was not measured.
- **Test:** `test/knownbugs/replica_memory_grows_with_cgo.py` runs `TestKnownBugFreedCacheBlocksStayResident`, in 6 s. Twelve threads fill a cache of 14 MiB in turn, in one process with the ledger's database. With one thread, the growth is 1 MiB.
- **Cost:** None.
