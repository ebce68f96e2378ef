# A replica that is built with cgo keeps gaining memory

- **Status:** open
- **Found by:** a model that repeated the [earlier measurement](../growth.md#memory) for longer.
- **Symptom:** In `many_versions.json`, lengthened to 1,500 s, the three replicas' anonymous memory was 80 to 91 MiB at 60 s, 132 to 139 at 721 s, and 171 to 191 at 1,503 s, after 108,106 versions. The machine was overloaded, and the run missed its expectations and had short cohorts.
- **Cause:** Unknown. The block cache may grow to 192 MiB, so this run alone shows no leak. But a build with a cache of 40 MiB grew alike, to between 140 and 155 MiB at 1,142 s. In another run of that build, one replica gained 16 MiB in 270 s while the memory that the Go runtime had from the system stayed at 101 MB. So the growth is outside the Go heap, probably in glibc's arenas. No run showed whether it ends.
- **Fix:** None. The release archives are built without cgo, and an earlier such build was flat.
- **Test:** None. A run takes 25 minutes.
- **Cost:** None.
