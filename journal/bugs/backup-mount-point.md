# A new volume was refused

- **Status:** fixed
- **Found by:** A review of public bug reports, by a model.
- **Symptom:** `init`, `backup` and `restore` refused a directory with only `lost+found`.
- **Cause:** They required an empty directory.
- **Fix:** 03b5111 added `durable.ListNames`, which omits it. The case passes.
- **Test:** `TestNewVolumesAreAccepted`.
  It fails if `ListNames` lists `lost+found`.
- **Cost:** None.
