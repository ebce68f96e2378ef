# A replica that is built with cgo keeps gaining memory

- **Status:** fixed
- **Found by:** a model that repeated the [earlier measurement](../measurements/growth.md#memory) for longer.
- **Symptom:** In `many_versions.json`, lengthened to 1,500 s, the three replicas' anonymous memory was 80 to 91 MiB at 60 s, 132 to 139 at 721 s, and 171 to 191 at 1,503 s, after 108,106 versions. The machine was overloaded, and the run missed its expectations and had short cohorts.
- **Cause:** With cgo, Pebble allocates cache blocks with `calloc`. glibc gives each thread an arena, which stays at its peak size after a compaction frees the blocks. From 60 s to 570 s of that workload, one replica grew from 89 to 140 MiB, and its Go runtime by 9 MiB. Its block cache held under 7 MB in each sample up to 450 s, when about 30 arenas held 0.8 to 1.8 MiB each.
  So the expected limit is the number of arenas times the cache's peak. No run reached a limit.
- **Fix:** The deletion of a table schedules `malloc_trim`, which takes at most 0.5% of the time. `MALLOC_ARENA_MAX=1` also ended the growth, but it [costs about 40% of the rate of parallel audits](../measurements/growth.md#memory). `MALLOC_TRIM_THRESHOLD_=131072` did not.
- **Test:** `TestFreedCacheBlocksDoNotStayResident`. Twelve threads fill a cache of 14 MiB in turn. Memory grew by 158 MiB before, and now by 11 to 30 MiB. The long workload was not repeated.
- **Cost:** In a C program with 400 MiB in 16 arenas, a tenth of it freed, a trim took 12 to 15 ms of CPU time. So it locks each arena for about 1 ms, which delays a cache miss of that arena's threads. The release archives are built without cgo.
