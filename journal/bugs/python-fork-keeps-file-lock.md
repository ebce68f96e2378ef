# A Python device stops training once `fit` forks worker processes

- **Status:** fixed
- **Found by:** a tester, which is a model.
- **Symptom:** A `ParticipantGroup` served 3 private studies, and `fit` created a `multiprocessing.Pool`. Each device made 1 or 2 contributions in 50 s instead of 38.
- **Cause:** The workers inherited descriptors that another study's thread had open. One kept a file lock, which the library released only by closing. Another was a pipe, for whose end `subprocess.Popen` waited when it started the watchdog.
- **Fix:** `lock_file` unlocks explicitly. The watchdog starts with `os.posix_spawnp`, which uses no such pipe.
- **Test:** `test_lock_ends_with_its_block` and `test_private_round_does_not_wait_for_a_worker`, which failed without the fix.
- **Cost:** The watchdog must [close the descriptors that it inherits](watchdog-holds-inherited-lock.md).
